package dev.tollgate.server.usage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RestsTest {
    private static final long SECOND = 1_000_000_000;

    @Test
    void itRestsLongerOnlyWhileTheCellLogsFasterThanItCouldFollow() {
        Rests rests = new Rests(0);
        long seq = 50_000_000;
        assertThat(rests.nanosAfter(100, seq, 0))
                .as("a long history is no traffic")
                .isEqualTo(300);
        assertThat(rests.nanosAfter(100, seq + Rests.BUSY_EVENTS, 2 * SECOND)).isEqualTo(300);
        assertThat(rests.nanosAfter(100, seq + 3 * Rests.BUSY_EVENTS, 3 * SECOND))
                .isEqualTo(1900);
        assertThat(rests.nanosAfter(100, seq + 3 * Rests.BUSY_EVENTS, 4 * SECOND))
                .isEqualTo(300);
    }
}
