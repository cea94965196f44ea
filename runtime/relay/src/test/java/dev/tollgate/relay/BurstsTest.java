package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.relay.link.ReceiveWindow;
import dev.tollgate.transport.ExposedFolder;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Bytes that pile up on a link would later cross it at once. Each limit is on bytes, and a busy machine only sends fewer. */
@Timeout(120)
class BurstsTest {
    private static final int BYTES_PER_S = 1_000_000;
    private static final String HUGE = "q/inputs/0/files/d/huge";

    private final Wire wire = new Wire();
    private ThreeRelays rig;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        Path data = Files.createDirectory(root.resolve("data"));
        try (RandomAccessFile huge = new RandomAccessFile(data.resolve("huge").toFile(), "rw")) {
            huge.setLength(1 << 30);
        }
        rig = new ThreeRelays(
                root, List.of(new ExposedFolder("d", "a", data.toString(), null, null)), 16, null, wire::leadTo);
    }

    @AfterEach
    void stop() {
        rig.close();
        wire.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"DATA_ONLY", "BOTH_WAYS"})
    void littleIsSentIntoACutAndTheReadGoesOnAfterIt(Wire.Cut cut) throws Exception {
        rig.setGbps(0.008, 0.008, 0.008);
        rig.admit("q", 8000, 600, "ac");
        try (InputStream read = rig.open("c", HUGE)) {
            read.skipNBytes(BYTES_PER_S);
            FutureTask<byte[]> rest = new FutureTask<>(() -> read.readNBytes(BYTES_PER_S * 3 / 2));
            new Thread(rest).start();
            wire.set(cut);
            long before = wire.sentBytes();
            Thread.sleep(1500);
            assertThat(wire.sentBytes() - before).isLessThan(BYTES_PER_S * 2 / 3);
            wire.set(Wire.Cut.NONE);
            assertThat(rest.get()).hasSize(BYTES_PER_S * 3 / 2);
        }
    }

    /** The second link gives the read nothing, so it is stalled from its first byte. */
    @Test
    void aStalledReadIsSentNoMoreThanTheNextRelayHolds() throws Exception {
        rig.setGbps(10, 0, 0);
        rig.admitOnSpare("q", 10, 1, "abc");
        try (InputStream read = rig.open("c", HUGE)) {
            while (wire.sentBytes() < ReceiveWindow.ROOM_BYTES) {
                Thread.sleep(10);
            }
            Thread.sleep(500);
            assertThat(wire.sentBytes()).isLessThan(ReceiveWindow.ROOM_BYTES * 5 / 4);
            rig.setGbps(10, 10, 0);
            read.skipNBytes(20 * ReceiveWindow.ROOM_BYTES);
        }
    }
}
