package dev.tollgate.replica.raft.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PaceTest {
    private static final int LOOKS_PER_MINUTE = 240;

    private final Pace pace = new Pace();
    private long nowMs;

    @Test
    void aThrottledLeaderIsSlowOnlyOnceItHasLedForAWhile() {
        look(100, 50, false);
        look(Pace.LOOKS - 1, 50, true);
        assertThat(pace.leadsSlowly()).isFalse();
        look(1, 50, true);
        assertThat(pace.leadsSlowly()).isTrue();
    }

    @Test
    void oneLongPauseMakesNobodySlow() {
        look(100, 0, true);
        look(1, 60_000, true);
        assertThat(pace.leadsSlowly()).isFalse();
        assertThat(pace.isBrisk()).isTrue();
    }

    @Test
    void replicasThatAreEquallyBusyNeverChangeTheirLeader() {
        Random random = new Random(1);
        List<Pace> cell = List.of(pace, new Pace(), new Pace());
        for (int percentLate = 0; percentLate <= 100; percentLate += 5) {
            for (int look = 0; look < 600 * LOOKS_PER_MINUTE; look++) {
                for (Pace replica : cell) {
                    replica.look(random.nextInt(100) < percentLate ? Pace.LATE_MS : 0, false, replica == pace, 0);
                }
                assertThat(pace.leadsSlowly()
                                && cell.get(1).isBrisk()
                                && cell.get(2).isBrisk())
                        .isFalse();
            }
        }
    }

    @Test
    void eachRestIsLongerAndNoneEndsWhileTheReplicaIsSlow() {
        for (int minutes : new int[] {2, 4, 8, 16, 32, 64, 64}) {
            pace.rest(nowMs);
            look(minutes * LOOKS_PER_MINUTE - 1, 0, false);
            assertThat(pace.isResting()).isTrue();
            look(1, 0, false);
            assertThat(pace.isResting()).isFalse();
        }
        pace.rest(nowMs);
        look(100 * LOOKS_PER_MINUTE, 50, false);
        assertThat(pace.isResting()).isTrue();
    }

    @Test
    void aHandoverThatFailsIsTriedAgainLessAndLessOften() {
        look(Pace.LOOKS, 50, true);
        for (int spells : new int[] {2, 4, 8, 16, 32, 32}) {
            pace.rest(nowMs);
            look(spells * Pace.LOOKS - 1, 50, true);
            assertThat(pace.leadsSlowly()).isFalse();
            look(1, 50, true);
            assertThat(pace.leadsSlowly()).isTrue();
        }
    }

    private void look(int times, long lateMs, boolean leads) {
        for (int look = 0; look < times; look++) {
            nowMs += 250 + lateMs;
            pace.look(lateMs, false, leads, nowMs);
        }
    }
}
