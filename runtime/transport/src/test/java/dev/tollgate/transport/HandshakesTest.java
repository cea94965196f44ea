package dev.tollgate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakesTest {
    @Test
    void socketsThatABusyLoopHasYetToCloseStillCount() {
        List<Integer> closing = new ArrayList<>();
        Handshakes<Integer> handshakes = new Handshakes<>(closing::add);

        long taken = IntStream.range(0, 6000).filter(handshakes::admit).count();

        assertThat(taken).isBetween(Handshakes.LIMIT + 1L, 2L * Handshakes.LIMIT);
        closing.forEach(handshakes::ended);
        assertThat(handshakes.admit(-1)).isTrue();
    }
}
