package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.transport.Address;
import dev.tollgate.transport.ExposedFolder;
import dev.tollgate.transport.Monotonic;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Bytes that wait in a sender's socket have been paced already, and cross the link at once when their readers resume. */
@EnabledOnOs(OS.LINUX)
@Timeout(180)
class StalledBurstsTest {
    private static final String FILE = "/inputs/0/files/d/file";
    private static final int RANGE_BYTES = 32 << 20;

    /** The floor's window is larger than a read's own room at the receiver, and than its socket's. */
    @Test
    void readsThatStallOneAfterAnotherLeaveNothingWithTheSender(@TempDir Path root) throws Exception {
        Path data = Files.createDirectory(root.resolve("data"));
        try (RandomAccessFile file = new RandomAccessFile(data.resolve("file").toFile(), "rw")) {
            file.setLength(1 << 30);
        }
        List<ExposedFolder> folders = List.of(new ExposedFolder("d", "a", data.toString(), null, null));
        List<Socket> readers = new ArrayList<>();
        try (ThreeRelays rig = new ThreeRelays(root, folders, 128, way -> way, 0.0)) {
            rig.admit("q", 2_000_000, 600, "ac");
            rig.admit("other", 2_000_000, 600, "ac");
            for (int read = 0; read < 3; read++) {
                readers.add(rig.dial("c"));
                assertThat(ThreeRelays.ask(readers.get(read), "q" + FILE)).isEqualTo(200);
                awaitStall(rig);
            }

            int port = Address.parse(rig.at("a").bulk()).port();
            // The last acknowledgement may be on its way, but stalled bytes stay for good.
            long untilMs = Monotonic.millis() + 30_000;
            while (unsentBytes(port) > 0) {
                assertThat(Monotonic.millis()).as("bytes wait with the sender").isLessThan(untilMs);
                Thread.sleep(10);
            }
        } finally {
            for (Socket reader : readers) {
                reader.close();
            }
        }
    }

    /** The reads have stalled once they send nothing while another query, with the same floor, gets a large range. */
    private static void awaitStall(ThreeRelays rig) throws Exception {
        long before;
        do {
            before = sentBytes(rig);
            try (InputStream range = rig.open("c", "other" + FILE, "Range", "bytes=0-" + (RANGE_BYTES - 1))) {
                assertThat(range.transferTo(OutputStream.nullOutputStream())).isEqualTo(RANGE_BYTES);
            }
        } while (sentBytes(rig) != before + RANGE_BYTES);
    }

    private static long sentBytes(ThreeRelays rig) throws Exception {
        HttpRequest request = rig.request("a", "")
                .uri(URI.create("https://" + rig.at("a").http() + "/metrics"))
                .build();
        return rig.http
                .send(request, BodyHandlers.ofLines())
                .body()
                .filter(line -> line.startsWith("tollgate_relay_sent_bytes_total"))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }

    /** In the open sockets that were accepted at that port, by the kernel's count. */
    private static long unsentBytes(int port) throws IOException {
        long bytes = 0;
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            for (String row : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
                String[] fields = row.strip().split(" +", -1);
                if (fields[1].endsWith(":%04X".formatted(port)) && fields[3].equals("01")) {
                    bytes += Long.parseLong(fields[4].substring(0, 8), 16);
                }
            }
        }
        return bytes;
    }
}
