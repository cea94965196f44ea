package dev.tollgate.spark.run;

import dev.tollgate.client.TollgateException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.jspecify.annotations.Nullable;

/**
 * Ends a wait once Tollgate has been out of reach for the client's patience. The calls themselves could take minutes to tell:
 * each has a patience of its own, and a query's begins only when its wait for room is over.
 */
final class Contact {
    private final Thread waiter = Thread.currentThread();
    private final Supplier<CompletableFuture<?>> probe;
    private final Duration period;
    private @Nullable TollgateException lost;
    private boolean over;

    private Contact(Supplier<CompletableFuture<?>> probe, Duration period) {
        this.probe = probe;
        this.period = period;
    }

    /** Makes a quick call after each period. If one gets no answer, it interrupts the wait and throws that call's fault. */
    static <T> T during(Supplier<CompletableFuture<?>> probe, Duration period, Supplier<T> wait) {
        Contact contact = new Contact(probe, period);
        contact.probeLater();
        try {
            return wait.get();
        } finally {
            contact.close();
        }
    }

    private void probeLater() {
        CompletableFuture.delayedExecutor(period.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
                .execute(this::probe);
    }

    private synchronized void probe() {
        if (!over) {
            var unused = probe.get().whenComplete((answer, fault) -> hear(fault));
        }
    }

    private synchronized void hear(@Nullable Throwable fault) {
        TollgateException failed = ExceptionUtils.throwableOfType(fault, TollgateException.class);
        if (failed == null || failed.status() != 0) {
            probeLater();
        } else if (!over) {
            lost = failed;
            waiter.interrupt();
        }
    }

    private synchronized void close() {
        over = true;
        if (lost != null) {
            Thread.interrupted();
            throw lost;
        }
    }
}
