package dev.tollgate.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutsizedTest {
    @Test
    void aRunThatNoFrameHoldsIsCompressedAndIsUnpackedOnlyWithinABound() {
        byte[] frame = runOf(new byte[65 << 20]);

        assertThat(frame.length).isLessThan(1 << 20);
        assertThat(Binary.decode(Outsized.unpack(frame, 66 << 20), byte[].class).length)
                .isEqualTo(65 << 20);
        assertThatThrownBy(() -> Outsized.unpack(frame, 1 << 20)).hasMessageContaining("larger heap");
    }

    @Test
    void anOrdinaryRunStaysAsTheLastReleaseReadsIt() {
        assertThat(Binary.decode(runOf(new byte[1 << 20]), byte[].class).length).isEqualTo(1 << 20);
    }

    private static byte[] runOf(byte[] value) {
        return Binary.encodeRun(new ArrayDeque<>(List.of(value))::poll, 1);
    }
}
