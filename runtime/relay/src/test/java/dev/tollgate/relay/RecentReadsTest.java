package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The file has 100 bytes. */
class RecentReadsTest {
    private static final long ALLOWANCE = 125;

    private final RecentReads reads = new RecentReads(new EndedReads(1 << 20));
    private long charged;

    @Test
    void whatIsExcusedWhileAReadIsOpenIsNotGivenBackAgainAtItsEnd() {
        RecentReads.Sent first = read(0, 7);
        read(1, 7);

        assertThat(charged).isEqualTo(100);
        assertThat(reads.end(first, 95)).isZero();
    }

    @Test
    void afterAReadsEndOnlyWhatItSentIsExcused() {
        assertThat(reads.end(read(0, 7), 95)).isEqualTo(95);
        read(1, 8);
        assertThat(charged).isEqualTo(100 + 99);
        read(1, 7);
        assertThat(charged).isEqualTo(100 + 99 + 95);
    }

    /** Each broken read has sent 3 bytes more than its reader got. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void aReaderThatResumesTwicePaysOnceHoweverLateTheFirstBreakIsSeen(int seenAtStep) {
        RecentReads.Sent first = read(0, 7);
        RecentReads.Sent latest = first;
        for (int step = 0; step < 4; step++) {
            charged -= step == seenAtStep ? reads.end(first, 87) : 0;
            if (step == 1) {
                charged -= reads.end(latest, 77);
            } else if (step < 3) {
                latest = read(step == 0 ? 10 : 20, 7);
            }
            assertThat(charged).isBetween(0L, 100L);
        }
        assertThat(charged).isEqualTo(100);
    }

    @Test
    void aChainOfAbandonedReadsMakesNoByteFree() {
        RecentReads.Sent first = read(0, 7);
        RecentReads.Sent second = read(60, 7);
        RecentReads.Sent third = read(61, 7);
        charged -= reads.end(second, 39) + reads.end(third, 0) + reads.end(first, 99);

        assertThat(charged).isEqualTo(1 + 1 + 39);
    }

    @Test
    void aReadThatStaysOpenExcusesOnlyOneAllowance() {
        read(0, 7);
        for (int copy = 0; copy < 10; copy++) {
            RecentReads.Sent abandoned = read(49, 7);
            RecentReads.Sent whole = read(50, 7);
            charged -= reads.end(abandoned, 51) + reads.end(whole, 0);
        }

        assertThat(charged).isGreaterThanOrEqualTo(100 + 10 * 50 - ALLOWANCE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReaderThatReadsFarAheadPaysOnceForAllThatItResumes(boolean haveEnded) {
        for (int file = 0; file < 500; file++) {
            RecentReads.Sent ahead = read(reads, "file" + file, 0, 7, 500 * ALLOWANCE);
            charged -= haveEnded ? reads.end(ahead, 0) : 0;
        }
        for (int file = 0; file < 500; file++) {
            RecentReads.Sent rest = read(reads, "file" + file, 10, 7, 500 * ALLOWANCE);
            charged -= reads.end(rest, 0);
        }

        assertThat(charged).isEqualTo(500 * 100);
    }

    @Test
    void whenMemoryIsFullTheOldestEndedReadsGoButNoQuerysLastOnes() {
        EndedReads ended = new EndedReads(100 * EndedReads.HEAP_BYTES_PER_READ);
        RecentReads quiet = new RecentReads(ended);
        RecentReads busy = new RecentReads(ended);
        quiet.end(read(quiet, "own", 0, 7, ALLOWANCE), 0);
        for (int file = 0; file < 200; file++) {
            busy.end(read(busy, "file" + file, 0, 7, ALLOWANCE), 0);
        }

        assertThat(busy.excusable("file99", "bytes=10-", ALLOWANCE)).isZero();
        assertThat(busy.excusable("file100", "bytes=10-", ALLOWANCE)).isEqualTo(90);
        assertThat(quiet.excusable("own", "bytes=10-", ALLOWANCE)).isEqualTo(90);
        assertThat(quiet.excusable("file100", "bytes=10-", ALLOWANCE))
                .as("another query's read")
                .isZero();
    }

    private RecentReads.Sent read(long from, int version) {
        return read(reads, "file", from, version, ALLOWANCE);
    }

    private RecentReads.Sent read(RecentReads query, String file, long from, int version, long allowance) {
        return query.begin(
                file,
                "bytes=" + from + "-",
                version,
                new ByteRange(from, 100 - from),
                allowance,
                bytes -> charged += bytes);
    }
}
