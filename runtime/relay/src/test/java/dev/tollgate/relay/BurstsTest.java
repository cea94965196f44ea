package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.transport.ExposedFolder;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BurstsTest {
    private static final int KBPS = 1600;

    /** All that is sent into a cut comes out at once when it heals. */
    @ParameterizedTest
    @CsvSource({"0, 1600, 10000000", "1, 1600, 4000", "1, 1, 1600"})
    @Timeout(120)
    void littleIsSentIntoACut(double spareUpTo, long floorKbps, long linkKbps, @TempDir Path root) throws Exception {
        Path data = Files.createDirectory(root.resolve("data"));
        Files.write(data.resolve("file"), new byte[5_000_000]);
        List<ExposedFolder> folders = List.of(new ExposedFolder("d", "a", data.toString(), null, null));
        try (Wire wire = new Wire();
                ThreeRelays rig = new ThreeRelays(root, folders, 16, wire::leadTo, spareUpTo)) {
            rig.setKbps(linkKbps);
            rig.admit("q", floorKbps, 600, "abc");
            try (InputStream unused = rig.open("c", "q/inputs/0/files/d/file")) {
                Thread.sleep(5000); // The cut itself.
                assertThat(wire.sentBytes()).isLessThan(4 * 65_536);
            }
        }
    }

    /** The first read's connection stays open, and no receipt for most of its bytes ever comes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(120)
    void aDeadConnectionHoldsUpNoOtherRead(boolean onSpare, @TempDir Path root) throws Exception {
        Path data = Files.createDirectory(root.resolve("data"));
        byte[] bytes = new byte[150_000];
        new Random(1).nextBytes(bytes);
        Files.write(data.resolve("file"), bytes);
        List<ExposedFolder> folders = List.of(new ExposedFolder("d", "a", data.toString(), null, null));
        try (Wire wire = new Wire();
                ThreeRelays rig = new ThreeRelays(root, folders, 16, wire::leadTo, onSpare ? 1.0 : 0.0)) {
            rig.setKbps(KBPS);
            if (onSpare) {
                rig.admitOnSpare("q", 1, 1, "abc");
            } else {
                rig.admit("q", KBPS, 600, "abc");
            }
            try (InputStream unused = rig.open("c", "q/inputs/0/files/d/file")) {
                while (wire.sentBytes() < 65_536) {
                    Thread.sleep(10);
                }
                wire.heal();
                assertThat(rig.get("c", "q/inputs/0/files/d/file").body()).isEqualTo(bytes);
            }
        }
    }
}
