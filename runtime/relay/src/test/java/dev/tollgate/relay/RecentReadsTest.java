package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentReadsTest {
    private final RecentReads reads = new RecentReads();
    private final RecentReads.Sent first = new RecentReads.Sent("file".hashCode(), 7, new ByteRange(0, 100), 100, true);

    @Test
    void whatIsExcusedWhileAReadIsOpenIsNotGivenBackAgainAtItsEnd() {
        reads.add(first);

        assertThat(reads.excuse("file", "bytes=1-", 7, 1000)).isEqualTo(99);
        assertThat(reads.end(first, 95)).isZero();
    }

    @Test
    void afterAReadsEndOnlyWhatItSentIsExcused() {
        reads.add(first);
        assertThat(reads.resumedBy("file", "bytes=1-")).isNotNull();

        assertThat(reads.end(first, 95)).isEqualTo(95);
        assertThat(reads.excuse("file", "bytes=1-", 8, 1000)).isZero();
        assertThat(reads.excuse("file", "bytes=1-", 7, 1000)).isEqualTo(4);
    }
}
