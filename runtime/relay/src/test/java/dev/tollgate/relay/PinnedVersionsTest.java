package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.relay.hop.ReadRefusal;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** There is memory for ten pins. */
class PinnedVersionsTest {
    private final PinnedVersions versions = new PinnedVersions(10 * PinnedVersions.HEAP_BYTES_PER_PIN);
    private final PinnedVersions.Pins own = new PinnedVersions.Pins();
    private final PinnedVersions.Pins other = new PinnedVersions.Pins();

    @Test
    void anotherQuerysFilesPushOutNoPinAndLeaveRoomForMore() {
        assertThat(keep(own, 0, "a")).isNull();

        assertThat(IntStream.range(0, 100).filter(file -> keep(other, file, "a") == null))
                .hasSize(5);
        assertThat(keep(own, 0, "b")).hasMessageContaining("has changed");
        assertThat(keep(own, 1, "a")).isNull();
        assertThat(keep(other, 99, "a")).hasMessageContaining("Send If-Match");
    }

    @Test
    void anEndedQueryGivesUpItsPinsAndGetsNoNewOnesIfItGoesOn() {
        IntStream.range(0, 5).forEach(file -> assertThat(keep(other, file, "a")).isNull());
        versions.end(other);

        IntStream.range(0, 5).forEach(file -> assertThat(keep(own, file, "a")).isNull());
        versions.resume(other);
        assertThat(keep(other, 0, "b")).isNotNull();
    }

    private ReadRefusal keep(PinnedVersions.Pins pins, int file, String mark) {
        return versions.fileOf(pins, "q", "0", "/d/" + file).keep("\"1-2-" + mark + "\"");
    }
}
