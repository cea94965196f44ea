package dev.tollgate.replica.archive;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PausesTest {
    private final Pauses pauses = new Pauses(0);

    @Test
    void aWokenReplicaIsInDoubtUntilALookThatBeganAfterItsPause() {
        assertThat(pauses.inDoubt(60_000)).isTrue();
        pauses.awake(60_000);
        pauses.looked(0);
        assertThat(pauses.inDoubt(60_001)).isTrue();

        pauses.looked(60_001);

        assertThat(pauses.inDoubt(60_002)).isFalse();
    }

    @Test
    void aStoreThatIsDownHoldsAReplicaBackOnlyForFiveSecondsAfterAPause() {
        for (long nowMs = 0; nowMs < 70_000; nowMs = nowMs == 30_000 ? 60_000 : nowMs + 100) {
            pauses.awake(nowMs);
            assertThat(pauses.inDoubt(nowMs)).isEqualTo(nowMs >= 60_000 && nowMs < 65_000);
        }
    }
}
