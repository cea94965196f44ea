package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tollgate.transport.ExposedFolder;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query declares just its file. Both links carry all of it, and the second loses it, before the read breaks. */
@Timeout(120)
class ResumedReadsTest {
    private static final byte[] DATA = new byte[1_000_000];
    private static final String FILE = "q/inputs/0/files/d/file";

    private final Wire wire = new Wire();
    private ThreeRelays rig;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        new Random(1).nextBytes(DATA);
        Path data = Files.createDirectory(root.resolve("data"));
        Files.write(data.resolve("file"), DATA);
        rig = new ThreeRelays(
                root, List.of(new ExposedFolder("d", "a", data.toString(), null, null)), 16, wire::leadTo);
        rig.admit("q", DATA.length / 1e9, ThreeRelays.FAST_KBPS, 600, "abc");
    }

    @AfterEach
    void stop() {
        rig.close();
        wire.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "c", "b b b", "b c b"})
    void itFinishesAfterTheseRelaysRestartAndGetsNoMore(String sites) throws Exception {
        for (String site : sites.split(" ", -1)) {
            try (InputStream read = openAndLoseAll()) {
                rig.restart(site);
                assertThatIOException().isThrownBy(read::readAllBytes);
            }
        }
        finish();
    }

    @Test
    void itFinishesAfterItsReaderGaveUpOnASilentRoute() throws Exception {
        try (InputStream unused = openAndLoseAll()) {
            Thread.sleep(3000); // The silence itself.
        }
        wire.heal();
        // A quarter of the file and 256 KiB are left, so this fits only once the relay has seen its reader leave.
        while (rig.get("c", FILE, "Range", "bytes=0-").statusCode() != 206) {
            Thread.sleep(100);
        }
        assertThat(rig.get("c", FILE, "Range", "bytes=0-").statusCode()).isEqualTo(402);
    }

    private InputStream openAndLoseAll() throws Exception {
        long before = wire.sentBytes();
        InputStream read = rig.open("c", FILE, "Range", "bytes=0-");
        while (wire.sentBytes() < before + DATA.length) {
            Thread.sleep(10);
        }
        return read;
    }

    private void finish() throws Exception {
        wire.heal();
        try (InputStream rest = rig.open("c", FILE, "Range", "bytes=0-")) {
            assertThat(rest.readAllBytes()).isEqualTo(DATA);
        }
        assertThat(rig.get("c", FILE, "Range", "bytes=0-").statusCode()).isEqualTo(402);
    }
}
