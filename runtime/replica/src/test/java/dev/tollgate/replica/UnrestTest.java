package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnrestTest {
    private final Unrest unrest = new Unrest();
    private long nowMs;

    @Test
    void anElectionElsewhereIsUnrestUntilWellAfterItsEnd() {
        assertThat(calmAfterHearing(2000, 1, 2)).isTrue();

        assertThat(calmAfterHearing(500, 1)).isFalse();
        assertThat(calmAfterHearing(2000, 1)).isFalse();
        assertThat(calmAfterHearing(Unrest.MEMORY_MS - 500, 1, 2)).isFalse();
        assertThat(calmAfterHearing(1000, 1, 2)).isTrue();
    }

    @Test
    void aCellThatStaysAwayIsNoUnrest() {
        calmAfterHearing(2000, 1, 2);

        assertThat(calmAfterHearing(Unrest.MEMORY_MS + 500, 1)).isTrue();
    }

    @Test
    void aLoneCellIsCalm() {
        assertThat(calmAfterHearing(0)).isTrue();
    }

    private boolean calmAfterHearing(long millis, int... cells) {
        for (long end = nowMs + millis; nowMs < end; nowMs += 100) {
            IntStream.of(cells).forEach(cell -> unrest.heard(cell, nowMs));
        }
        return unrest.calm(nowMs);
    }
}
