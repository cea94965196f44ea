package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tollgate.transport.Address;
import dev.tollgate.transport.ConfigFile;
import dev.tollgate.transport.ExposedFolder;
import dev.tollgate.transport.Tls;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The authority is replaced while a reader pauses. The file is far larger than the route's buffers, so the relays must ask for the
 * rest. The query declares just the file.
 */
@Timeout(120)
class ResumedContentsTest {
    private static final String FILE = "q/inputs/0/files/d/file";
    private static final int BYTES = 64_000_000;
    private static final int FIRST_BYTES = 100_003;

    private final byte[] data = new byte[BYTES];

    @TempDir
    Path root;

    private ThreeRelays rig;

    @BeforeEach
    void start() throws Exception {
        new Random(1).nextBytes(data);
        Path folder = Files.createDirectory(root.resolve("data"));
        Files.write(folder.resolve("file"), data);
        rig = new ThreeRelays(root, List.of(new ExposedFolder("d", "a", folder.toString(), null, null)), 64);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @ParameterizedTest
    @CsvSource({
        "ac, , 0, 64000000",
        "abc, bytes=1234567-63000000, 1234567, 63000001",
        "abc, bytes=-60000001, 3999999, 64000000"
    })
    void aResumedReadBringsExactlyTheBytesThatWereAskedFor(String route, String range, int from, int to)
            throws Exception {
        rig.admit("q", BYTES / 1e9, 400_000, 600, route);
        try (InputStream read = range == null ? rig.open("c", FILE) : rig.open("c", FILE, "Range", range)) {
            ByteArrayOutputStream got = new ByteArrayOutputStream(to - from);
            got.write(read.readNBytes(FIRST_BYTES));

            replaceAuthority();
            read.transferTo(got);

            assertThat(Arrays.mismatch(got.toByteArray(), 0, got.size(), data, from, to))
                    .as("the first byte that differs")
                    .isEqualTo(-1);
        }
    }

    @Test
    void aReadIsNotResumedInAnotherVersion() throws Exception {
        rig.admit("q", BYTES / 1e9, 400_000, 600, "abc");
        try (InputStream read = rig.open("c", FILE)) {
            ByteArrayOutputStream got = new ByteArrayOutputStream();
            got.write(read.readNBytes(FIRST_BYTES));
            Path file = root.resolve("data/file");
            Path other = Files.write(root.resolve("other"), new byte[BYTES]);
            Files.setLastModifiedTime(other, Files.getLastModifiedTime(file));
            Files.move(other, file, StandardCopyOption.REPLACE_EXISTING);

            replaceAuthority();

            assertThatIOException().isThrownBy(() -> read.transferTo(got));
            assertThat(Arrays.mismatch(got.toByteArray(), data)).isEqualTo(got.size());
        }
    }

    /** As the manual says, the old authority goes only once every relay has a new certificate. */
    private void replaceAuthority() throws Exception {
        Tls old = new Tls(ConfigFile.read(root.resolve("a.json")).security());
        old.close(); // It no longer follows the files.
        Path next = Files.createDirectory(root.resolve("next"));
        try (Tls fresh = new Tls(ThreeRelays.security(next))) {
            String authority = Files.readString(next.resolve("authority.pem"));
            Files.writeString(root.resolve("authority.pem"), authority, StandardOpenOption.APPEND);
            for (String name : List.of("node.pem", "node.key")) {
                Files.writeString(root.resolve(name), Files.readString(next.resolve(name)));
            }
            awaitAtEachRelay(fresh, fresh, true);
            Files.writeString(root.resolve("authority.pem"), authority);
            awaitAtEachRelay(old, fresh, false);
        }
    }

    private void awaitAtEachRelay(Tls shown, Tls trusted, boolean answered) throws Exception {
        for (String site : rig.relays.keySet()) {
            while (answers(Address.parse(rig.at(site).bulk()), shown, trusted) != answered) {
                Thread.sleep(50);
            }
        }
    }

    private static boolean answers(Address relay, Tls shown, Tls trusted) throws Exception {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(new KeyManager[] {shown.keyManager()}, new TrustManager[] {trusted.trustManager()}, null);
        try (Socket socket = context.getSocketFactory().createSocket(relay.host(), relay.port())) {
            socket.getOutputStream().write(ThreeRelays.raw("/"));
            return socket.getInputStream().read() >= 0;
        } catch (IOException refused) {
            return false;
        }
    }
}
