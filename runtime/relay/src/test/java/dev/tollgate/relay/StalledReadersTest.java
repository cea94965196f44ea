package dev.tollgate.relay;

import static dev.tollgate.relay.ThreeRelays.FAST_KBPS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tollgate.transport.ExposedFolder;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Readers that ask for a large file, and take none of it. */
@Timeout(60)
class StalledReadersTest {
    private static final int SLOTS = 16;

    private final List<Socket> stalled = new ArrayList<>();
    private ThreeRelays rig;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        Path data = Files.createDirectory(root.resolve("data"));
        Files.writeString(data.resolve("small"), "small");
        try (RandomAccessFile large = new RandomAccessFile(data.resolve("large").toFile(), "rw")) {
            large.setLength(1 << 30);
        }
        rig = new ThreeRelays(root, List.of(new ExposedFolder("d", "a", data.toString(), null, null)), SLOTS);
        rig.admit("greedy:q", FAST_KBPS, 600, "abc");
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : stalled) {
            socket.close();
        }
        rig.close();
    }

    @Test
    void eachHoldsLessMemoryThanARelaySetsAsideForIt() throws Exception {
        long before = heapInUse();
        fill();
        assertThat(heapInUse() - before).isLessThan(3L * SLOTS * Relay.HEAP_BYTES_PER_READ / 2);
    }

    @ParameterizedTest
    @CsvSource({"polite:q, abc, c", "polite:q, ab, b", "polite:q, ac, c", "greedy:other, abc, c"})
    void theyShutOutNoOtherQuery(String id, String route, String site) throws Exception {
        fill();
        assertThat(stall("greedy:q")).isEqualTo(429);
        rig.admit(id, FAST_KBPS, 60, route);
        assertThat(rig.get(site, id + "/inputs/0/files/d/small").statusCode()).isEqualTo(200);
    }

    /** Were the slots still taken, the next query would get only half of them. */
    @Test
    void slotsEndWithTheLease() throws Exception {
        fill();
        rig.complete("greedy:q");
        rig.admit("next:q", FAST_KBPS, 60, "abc");
        for (int open = 0; open < SLOTS; ) {
            if (stall("next:q") == 200) {
                open++;
            } else {
                Thread.sleep(100);
            }
        }
        assertThat(stall("next:q")).isEqualTo(429);
    }

    @Test
    void oneThatSendsRequestsAndTakesNoAnswersIsDropped() throws Exception {
        Socket socket = rig.dial("c");
        stalled.add(socket);
        byte[] request = ThreeRelays.raw("/nowhere");
        assertThatIOException().isThrownBy(() -> {
            for (int sent = 0; sent < 1_000_000; sent++) {
                socket.getOutputStream().write(request);
            }
        });
    }

    /** The requests go in one TLS record, so the relay decodes them all before it can stop reading. */
    @Test
    void oneThatQueuesRequestsBehindAStalledReadIsDropped() throws Exception {
        assertThat(stall("greedy:q")).isEqualTo(200);
        byte[] requests =
                new String(ThreeRelays.raw("/live"), UTF_8).repeat(200).getBytes(UTF_8);
        assertThatIOException().isThrownBy(() -> {
            for (int sent = 0; sent < 1_000_000; sent += 200) {
                stalled.get(0).getOutputStream().write(requests);
            }
        });
    }

    /** Returns once every buffer on the route is full. */
    private void fill() throws Exception {
        for (int read = 0; read < SLOTS; read++) {
            assertThat(stall("greedy:q")).isEqualTo(200);
        }
        String before = "";
        for (String now = traffic(); !now.equals(before); now = traffic()) {
            before = now;
            Thread.sleep(300);
        }
    }

    private String traffic() throws Exception {
        return new String(rig.get("c", "greedy:q/traffic").body(), UTF_8);
    }

    private int stall(String id) throws IOException {
        Socket socket = rig.dial("c");
        stalled.add(socket);
        return ThreeRelays.ask(socket, id + "/inputs/0/files/d/large");
    }

    private static long heapInUse() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
