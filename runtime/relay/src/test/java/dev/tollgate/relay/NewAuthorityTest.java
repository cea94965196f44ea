package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tollgate.transport.ExposedFolder;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class NewAuthorityTest {
    private static final int BYTES = 200_000_000;

    @Test
    void aReadOutlastsTheReplacementOfTheAuthority(@TempDir Path root, @TempDir Path next) throws Exception {
        Path data = Files.createDirectory(root.resolve("data"));
        try (RandomAccessFile file = new RandomAccessFile(data.resolve("file").toFile(), "rw")) {
            file.setLength(BYTES);
        }
        try (ThreeRelays rig = new ThreeRelays(
                root, List.of(new ExposedFolder("d", "a", data.toString(), null, null)), 64, way -> way, 0.0)) {
            rig.admit(
                    "q", 25_000, 300, "ac"); // The read takes a minute, far longer than a relay needs to see new files.
            InputStream read = rig.open("c", "q/inputs/0/files/d/file");

            ThreeRelays.security(next);
            for (String name : List.of("authority.pem", "node.pem", "node.key")) {
                Files.writeString(root.resolve(name), Files.readString(next.resolve(name)));
            }

            assertThatCode(() -> read.skipNBytes(BYTES)).doesNotThrowAnyException();
        }
    }
}
