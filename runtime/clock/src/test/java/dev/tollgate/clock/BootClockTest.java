package dev.tollgate.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BootClockTest {
    private static final long MS = 1_000_000;

    private long awake = 7_777_777;
    private long suspended;
    private long dateSetBy;
    private long nextUptimeTakes;
    private int looks;
    private final BootClock clock = new BootClock(() -> awake, this::date, this::uptime);
    private final long start = clock.read();

    @Test
    void theFirstReadingAfterASuspendCountsIt() {
        suspended += 3_600_000 * MS;
        assertThat(elapsedMs()).isBetween(3_600_000L, 3_600_030L);
    }

    @Test
    void settingTheDateDoesNotMoveTheClock() {
        dateSetBy = 86_400_000 * MS;
        assertThat(elapsedMs()).isZero();
        dateSetBy = -86_400_000 * MS;
        assertThat(elapsedMs()).isZero();
    }

    @Test
    void aSuspendThatTheDateHidesIsCountedWithinATenthOfASecond() {
        suspended += 60_000 * MS;
        dateSetBy = -suspended;
        awake += 100 * MS;
        assertThat(elapsedMs()).isBetween(60_100L, 60_130L);
    }

    @Test
    void aThreadThatIsPausedWhileItReadsTheUptimeSeesNoSuspend() {
        awake += 1000 * MS;
        nextUptimeTakes = 5000 * MS;
        assertThat(elapsedMs()).isEqualTo(6000);
    }

    @Test
    void withoutAnUptimeASuspendCountsEvenAfterTheDateWasSetBack() {
        BootClock byDate = new BootClock(() -> awake, this::date, this::date);
        long from = byDate.read();
        dateSetBy = -86_400_000 * MS;
        assertThat(byDate.read()).isEqualTo(from);
        suspended += 60_000 * MS;
        assertThat(byDate.read() - from).isBetween(60_000 * MS, 60_030 * MS);
    }

    @Test
    void theClockIsNeverBehindTrueTimeAndAheadOnlyByRounding() {
        Random dice = new Random(1);
        long from = awake;
        int suspends = 0;
        for (int step = 0; step < 20_000; step++) {
            awake += dice.nextLong(50 * MS);
            if (dice.nextInt(500) == 0) {
                suspended += dice.nextLong(31 * MS, 100_000 * MS);
                suspends++;
            }
            assertThat(clock.read() - start - (awake - from + suspended)).isBetween(0L, suspends * 30L * MS);
        }
    }

    @Test
    void mostReadingsCostNoSystemCall() {
        for (int reading = 0; reading < 1000; reading++) {
            awake += MS;
            clock.read();
        }
        assertThat(looks).isLessThan(12);
    }

    @Test
    void theUptimeIsTheFirstFigureOfItsFileAsItIsNow(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("uptime"), "317.49 8678.25\n");
        Uptime uptime = new Uptime(file.toString());
        assertThat(uptime.getAsLong()).isEqualTo(317_490 * MS);
        Files.writeString(file, "31536000.01 9.00\n");
        assertThat(uptime.getAsLong() / MS).isEqualTo(31_536_000_010L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "317.49", "soon 8678.25"})
    void aClockWhoseUptimeBecomesUnreadableRunsOnAndCountsSuspends(String text, @TempDir Path folder)
            throws IOException {
        Path file = Files.writeString(folder.resolve("uptime"), "317.49 8678.25\n");
        BootClock byFile = new BootClock(() -> awake, this::date, new Uptime(file.toString()));
        long from = byFile.read();
        Files.writeString(file, text);
        awake += 1000 * MS;
        assertThat(byFile.read() - from).isEqualTo(1000 * MS);
        suspended += 60_000 * MS;
        assertThat(byFile.read() - from).isBetween(61_000 * MS, 61_030 * MS);
    }

    @ParameterizedTest
    @CsvSource({"1000, 0", "1000, 370", "100, 0", "5000, 0"})
    void aCoarseUptimeGainsNoTimeAndLosesNoSuspend(long stepMs, long offsetMs) {
        BootClock coarse =
                new BootClock(() -> awake, this::date, () -> (uptime() / MS / stepMs * stepMs + offsetMs) * MS);
        long error = coarse.read() - awake;
        Random dice = new Random(2);
        int suspends = 0;
        for (int step = 0; step < 20_000; step++) {
            awake += dice.nextLong(50 * MS);
            if (dice.nextInt(2000) == 0) {
                suspended += dice.nextLong(31 * MS, 10_000 * MS);
                suspends++;
            }
            assertThat(coarse.read() - awake - suspended - error).isBetween(0L, suspends * 30L * MS);
        }
    }

    private long elapsedMs() {
        return (clock.read() - start) / MS;
    }

    private long date() {
        return (1_800_000_000_000L * MS + awake + suspended + dateSetBy) / MS * MS;
    }

    private long uptime() {
        looks++;
        awake += nextUptimeTakes;
        nextUptimeTakes = 0;
        return (awake + suspended) / (10 * MS) * (10 * MS);
    }
}
