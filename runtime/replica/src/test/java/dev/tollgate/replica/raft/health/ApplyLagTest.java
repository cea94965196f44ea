package dev.tollgate.replica.raft.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.store.Position;
import org.junit.jupiter.api.Test;

class ApplyLagTest {
    private final ApplyLag lag = new ApplyLag();

    @Test
    void aReplicaThatStartsIsBehindUntilItHasAppliedTheLogThatItHad() {
        lag.look(null, 10, new Position(1, 10), 0);
        assertThat(lag.isBehind()).isTrue();
        assertThat(lag.obstacle()).contains("hear from a leader");

        lag.look(new Position(1, 900), 900, new Position(1, 11), 100);
        assertThat(lag.isBehind()).isTrue();
        assertThat(lag.obstacle()).contains("still applying its log, up to entry 900");

        lag.look(new Position(1, 905), 904, new Position(1, 900), 200);
        assertThat(lag.isBehind()).isFalse();
        assertThat(lag.obstacle()).isNull();
    }

    @Test
    void aTailThatANewLeaderCutsOffNeedNotBeApplied() {
        lag.look(new Position(1, 900), 10, new Position(1, 10), 0);
        lag.look(new Position(2, 11), 11, new Position(2, 11), 100);

        assertThat(lag.obstacle()).isNull();
    }

    @Test
    void aLedgerThatIsAlwaysAFewEntriesShortKeepsUp() {
        for (int look = 0; look < 100; look++) {
            lag.look(new Position(1, 500L * look), 500L * look + 500, new Position(1, 500L * look), 100L * look);
            assertThat(lag.isBehind()).isFalse();
        }
    }

    @Test
    void aLedgerThatAppliesTooSlowlyIsFirstUnfitToLeadAndThenNotReady() {
        long nowMs = 0;
        for (; !lag.isBehind() || nowMs == 0; nowMs += 100) {
            applyAtHalfTheRate(nowMs);
        }
        assertThat(nowMs).isBetween(2 * ApplyLag.FIT_TO_LEAD_MS, 3 * ApplyLag.FIT_TO_LEAD_MS);
        assertThat(lag.obstacle()).isNull();
        for (; nowMs < 3 * ApplyLag.READY_MS; nowMs += 100) {
            applyAtHalfTheRate(nowMs);
        }
        assertThat(lag.obstacle()).isEqualTo("its ledger is 2 s behind its log");

        lag.look(new Position(1, nowMs), nowMs, new Position(1, nowMs), nowMs);
        assertThat(lag.isBehind()).isFalse();
    }

    private void applyAtHalfTheRate(long nowMs) {
        lag.look(new Position(1, nowMs), nowMs, new Position(1, nowMs / 2), nowMs);
    }
}
