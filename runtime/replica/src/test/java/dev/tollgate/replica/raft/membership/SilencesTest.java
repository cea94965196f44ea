package dev.tollgate.replica.raft.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SilencesTest {
    private final Silences silences = new Silences(0);
    private long nowMs;

    @Test
    void aSilenceCountsFromItsFirstSignAndEndsWithAnyAnswer() {
        look(301, 1000, false, true);
        assertThat(silences.of("a")).hasSeconds(300);

        look(1, 1000, true, true);
        look(2, 1000, false, true);
        assertThat(silences.of("a")).hasSeconds(1);
    }

    @Test
    void aReplicaThatWasCutOffOrPausedDoesNotTakeTheOthersForLongDead() {
        look(600, 1000, false, false);
        look(1, 600_000, false, true);

        assertThat(silences.of("a")).hasSeconds(2);
    }

    private void look(int times, long everyMs, boolean answers, boolean hasLeader) {
        for (int look = 0; look < times; look++) {
            nowMs += everyMs;
            silences.look(List.of("a"), name -> answers, hasLeader, nowMs);
        }
    }
}
