package dev.tollgate.transport;

import io.vertx.core.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Tells another thread that work is queued for it. A thread that is woken for the first item of a batch keeps pace with
 * the producer, falls asleep and is woken again, at a system call each time. So a producer may put its wake-ups off to
 * the end of its batch. Any thread may call it.
 */
public final class WakeUp {
    private static final ThreadLocal<PutOff> PUT_OFF = ThreadLocal.withInitial(PutOff::new);

    private static final class PutOff {
        final List<WakeUp> wakeUps = new ArrayList<>();
        boolean gathering;
    }

    private final Runnable wake;

    /** The last list to have taken it. Threads race here, which can only put it in a list twice. */
    private @Nullable PutOff listedIn;

    public WakeUp(Runnable wake) {
        this.wake = wake;
    }

    /** Runs the task on the loop, once for all the requests that came before it started. */
    public static WakeUp of(Context loop, Runnable task) {
        AtomicBoolean due = new AtomicBoolean();
        return new WakeUp(() -> {
            if (!due.get() && due.compareAndSet(false, true)) {
                loop.runOnContext(ignored -> {
                    due.set(false);
                    task.run();
                });
            }
        });
    }

    /** Does the work, and only then the wake-ups that it requested. It must be short, and wait for no other thread. */
    public static void gathering(Runnable work) {
        PutOff own = PUT_OFF.get();
        if (own.gathering) {
            work.run();
            return;
        }
        own.gathering = true;
        try {
            work.run();
        } finally {
            own.gathering = false;
            own.wakeUps.forEach(wakeUp -> wakeUp.listedIn = null);
            try {
                own.wakeUps.forEach(wakeUp -> wakeUp.wake.run());
            } finally {
                own.wakeUps.clear();
            }
        }
    }

    public void request() {
        PutOff own = PUT_OFF.get();
        if (!own.gathering) {
            wake.run();
        } else if (listedIn != own) {
            listedIn = own;
            own.wakeUps.add(this);
        }
    }
}
