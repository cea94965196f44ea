package dev.tollgate.spark.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.model.QueryRecord;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.lang3.function.Failable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ContactTest {
    private static final Duration PERIOD = Duration.ofMillis(1);

    private final CompletableFuture<String> decision = new CompletableFuture<>();
    private final AtomicInteger probes = new AtomicInteger();

    @Test
    void aWaitEndsOnceAProbeGetsNoAnswer() {
        assertThatThrownBy(() -> Contact.during(
                        () -> probes.incrementAndGet() < 3
                                ? CompletableFuture.completedFuture(true)
                                : CompletableFuture.failedFuture(fault(0)),
                        PERIOD,
                        () -> BlockingClient.await(decision)))
                .hasMessage("status 0");
        assertThat(decision).isCancelled();
        assertThat(Thread.interrupted()).isFalse();
    }

    @Test
    void aWaitGoesOnWhileProbesAreAnsweredInAnyWay() {
        String answer = Contact.during(
                () -> {
                    if (probes.incrementAndGet() == 5) {
                        decision.complete("admitted");
                    }
                    return CompletableFuture.failedFuture(fault(403));
                },
                PERIOD,
                () -> BlockingClient.await(decision));
        assertThat(answer).isEqualTo("admitted");
    }

    /** Only the client makes these. */
    private static TollgateException fault(int status) {
        return Failable.get(() -> {
            var constructor =
                    TollgateException.class.getDeclaredConstructor(int.class, String.class, QueryRecord.class);
            constructor.setAccessible(true);
            return constructor.newInstance(status, "status " + status, null);
        });
    }
}
