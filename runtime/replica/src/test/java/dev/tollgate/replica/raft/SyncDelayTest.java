package dev.tollgate.replica.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SyncDelayTest {
    /** An entry comes at every step, and each sync takes all that came before it began. */
    @ParameterizedTest(name = "syncs of {0} ms")
    @CsvSource({"20, 0, 20", "60, 60, 120", "400, 400, 800", "1000000, 3000, 3000"})
    void anEntryWaitsForOneOrTwoSyncs(long syncMs, long leastMs, long mostMs) {
        SyncDelay delay = new SyncDelay();
        long synced = 0;
        long syncing = 0;
        for (long last = 1; last < 500; last++) {
            if (last * SyncDelay.STEP_MS % syncMs == 0) {
                synced = syncing;
                syncing = last;
            }
            delay.step(last, synced);
        }
        assertThat(delay.millis()).isBetween(leastMs, mostMs);
    }

    @ParameterizedTest(name = "a log that ends at {0}, synced to {1}")
    @CsvSource({"-1, -1", "0, 0", "7, 7", "7, 900"})
    void aLogWithNothingToSyncHasNoDelayEvenAfterATruncation(long last, long synced) {
        SyncDelay delay = new SyncDelay();
        delay.step(100, 100);
        for (int step = 0; step < 100; step++) {
            delay.step(last, synced);
        }
        assertThat(delay.millis()).isZero();
    }
}
