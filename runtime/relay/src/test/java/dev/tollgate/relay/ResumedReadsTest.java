package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tollgate.transport.ExposedFolder;
import java.io.InputStream;
import java.net.http.HttpResponse;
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

/** A query declares just its file. The first link carries all of it, and the second none, before the read breaks. */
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
                root, List.of(new ExposedFolder("d", "a", data.toString(), null, null)), 16, null, wire::leadTo);
        rig.setGbps(10, 0, 0);
        rig.admitOnSpare("q", DATA.length / 1e9, 1, "abc");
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
            Thread.sleep(3000);
        }
        finish();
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
        rig.setGbps(10, 10, 0);
        Thread.sleep(1000);
        HttpResponse<byte[]> rest = rig.get("c", FILE, "Range", "bytes=0-");
        assertThat(rest.statusCode()).isEqualTo(206);
        assertThat(rest.body()).isEqualTo(DATA);
        assertThat(rig.get("c", FILE, "Range", "bytes=0-").statusCode()).isEqualTo(402);
    }
}
