package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PausesTest {
    @Test
    void aPauseIsSeenByWhoeverAsksFirstAndIsThenForgotten() {
        Pauses pauses = new Pauses(0);
        assertThat(LongStream.of(100, 900, 8000, 8500, 9400, 10_100).mapToObj(pauses::hasJustEnded))
                .containsExactly(false, false, true, true, true, false);
    }
}
