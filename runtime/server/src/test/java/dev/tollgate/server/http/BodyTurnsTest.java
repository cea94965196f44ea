package dev.tollgate.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BodyTurnsTest {
    private static final long MILLISECOND = 1_000_000;

    private final Queue<Runnable> afterSockets = new ArrayDeque<>();
    private final List<String> read = new ArrayList<>();
    private long nanos;
    private final BodyTurns turns = new BodyTurns(() -> nanos, afterSockets::add);

    @Test
    void aLoopThatKeepsUpQueuesNothing() {
        for (int body = 0; body < 100; body++) {
            offer(false, "calm");
            assertThat(read).hasSize(body + 1);
            if (!afterSockets.isEmpty()) {
                afterSockets.remove().run();
            }
        }
    }

    @Test
    void aRenewalWaitsForNoBatchOfQueries() {
        IntStream.range(0, 1000).forEach(tenant -> offer(false, "flood" + tenant));
        offer(true, "holder");

        assertThat(read).hasSize(5).endsWith("holder");
    }

    @Test
    void callersTakeTurnsAndAllAreReadInTheEnd() {
        IntStream.range(0, 100).forEach(body -> offer(true, "flood"));
        offer(true, "holder");
        afterSockets.remove().run();
        assertThat(read).hasSize(8).contains("holder");

        while (!afterSockets.isEmpty()) {
            afterSockets.remove().run();
        }
        assertThat(read).hasSize(101);
    }

    @Test
    void onlyACallerWhoseQueueIsOldAndLongIsRefused() {
        IntStream.range(0, 2 * BodyTurns.ALWAYS_QUEUED).forEach(body -> offer(false, "flood"));
        offer(false, "light");
        nanos += BodyTurns.LONGEST_WAIT_NANOS + 1;

        assertThat(offer(false, "flood")).isFalse();
        assertThat(offer(false, "light")).isTrue();
    }

    private boolean offer(boolean aboutLeases, String caller) {
        return turns.offer(aboutLeases, caller, waitedMs -> {
            nanos += MILLISECOND;
            read.add(caller);
        });
    }
}
