package dev.tollgate.relay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import dev.tollgate.transport.Address;
import dev.tollgate.transport.ExposedFolder;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What becomes of a reservation whose bytes bypass the relays, on a link that spare reads fill, over the kernel's TCP. It changes
 * the routes, so it runs only in a network namespace of its own: see docs/relay.md.
 */
@Timeout(120)
class BypassBenchmark {
    private static final double RATE = 5e6;
    private static final double BYPASS_RATE = 0.5 * RATE;
    private static final double FLOOR = 0.2 * RATE;
    private static final double ROUND_TRIP_S = 0.04;
    private static final int SPARE_READS = 8;
    private static final int SECONDS = 20;

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private Process link;

    @ParameterizedTest
    @CsvSource({"reno, 200, 0.93", "bbr, 200, 0.93", "reno, 30, 0.93", "bbr, 30, 0.93", "reno, 30, 0.4", "bbr, 30, 0.4"
    })
    void shares(String congestionControl, int bufferMs, double spareUpTo, @TempDir Path root) throws Exception {
        try (ThreeRelays rig = relays(root, congestionControl, spareUpTo);
                ServerSocket sender = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            limit(
                    bufferMs / 1e3,
                    ROUND_TRIP_S,
                    0,
                    Address.parse(rig.at("a").bulk()).port(),
                    sender.getLocalPort());
            LongAdder spare = new LongAdder();
            LongAdder floor = new LongAdder();
            read(rig, floor, spare);
            Thread.sleep(3000);
            spare.reset();
            Thread.sleep(5000);
            double alone = spare.sumThenReset() / 5.0;
            floor.reset();
            measure(
                    sender,
                    congestionControl + ", a buffer of " + bufferMs + " ms, spare up to " + spareUpTo,
                    alone,
                    spare,
                    floor);
        }
    }

    /** With no direct flow. Under BBR, since random loss by itself slows Reno. */
    @ParameterizedTest
    @CsvSource({"0.3, 0", "0.3, 0.001", "0.3, 0.01", "0.04, 0.01"})
    void aLongOrLossyLink(double roundTripS, double loss, @TempDir Path root) throws Exception {
        try (ThreeRelays rig = relays(root, "bbr", 1)) {
            int port = Address.parse(rig.at("a").bulk()).port();
            limit(0.2, roundTripS, loss, port, 1);
            LongAdder spare = new LongAdder();
            LongAdder floor = new LongAdder();
            read(rig, floor, spare);
            Thread.sleep(5000);
            spare.reset();
            floor.reset();
            Thread.sleep(1000 * SECONDS);
            System.out.printf(
                    Locale.ROOT,
                    "%.0f ms, %.1f%% lost: the floor gets %.0f%%, and spare %.0f%% of the link.%n",
                    1000 * roundTripS,
                    100 * loss,
                    100 * floor.sum() / FLOOR / SECONDS,
                    100 * spare.sum() / RATE / SECONDS);
        }
    }

    @AfterEach
    void stop() throws InterruptedException {
        threads.shutdownNow();
        if (link != null) {
            link.destroyForcibly().waitFor();
        }
    }

    private static ThreeRelays relays(Path root, String congestionControl, double spareUpTo) throws Exception {
        assertThat(run("ip -o link show up").lines())
                .as("Run it under unshare -n.")
                .singleElement(STRING)
                .contains(" lo: ", "mtu 1500");
        Files.writeString(Path.of("/proc/sys/net/ipv4/tcp_congestion_control"), congestionControl);
        Path data = Files.createDirectory(root.resolve("data"));
        try (RandomAccessFile file = new RandomAccessFile(data.resolve("file").toFile(), "rw")) {
            file.setLength(1L << 30);
        }
        return new ThreeRelays(root, List.of(new ExposedFolder("d", "a", data.toString(), null, null)), 64, spareUpTo);
    }

    private void read(ThreeRelays rig, LongAdder floor, LongAdder spare) throws Exception {
        rig.setGbps(10, 10, RATE * 8 / 1e9);
        rig.admitOnSpare("spare", 1000, 0, "ac");
        rig.admit("floor", (long) (FLOOR / 125), 600, "ac");
        for (int read = 0; read <= SPARE_READS; read++) {
            count(rig.open("c", (read == 0 ? "floor" : "spare") + "/inputs/0/files/d/file"), read == 0 ? floor : spare);
        }
    }

    private void measure(ServerSocket sender, String name, double alone, LongAdder spare, LongAdder floor)
            throws Exception {
        try (Socket receiving = new Socket(sender.getInetAddress(), sender.getLocalPort());
                Socket sending = sender.accept()) {
            LongAdder bypass = new LongAdder();
            count(receiving.getInputStream(), bypass);
            long start = System.nanoTime();
            var unused = threads.submit(() -> sendAtItsRate(sending.getOutputStream(), start));
            double elapsedS = 0;
            double behindS = 0;
            while (elapsedS < SECONDS) {
                Thread.sleep(20);
                elapsedS = (System.nanoTime() - start) / 1e9;
                behindS = Math.max(behindS, elapsedS - bypass.sum() / BYPASS_RATE);
            }
            System.out.printf(
                    Locale.ROOT,
                    "%s: the bypass gets %.0f%% of its rate, and is at most %.1f s behind. The floor gets %.0f%%."
                            + " Spare falls from %.0f%% of the link to %.0f%%.%n",
                    name,
                    100 * bypass.sum() / elapsedS / BYPASS_RATE,
                    behindS,
                    100 * floor.sum() / elapsedS / FLOOR,
                    100 * alone / RATE,
                    100 * spare.sum() / elapsedS / RATE);
        }
    }

    private static Void sendAtItsRate(OutputStream out, long start) throws IOException, InterruptedException {
        byte[] chunk = new byte[16 << 10];
        for (long sent = 0; ; sent += chunk.length) {
            Thread.sleep((long) Math.max(0, 1000 * sent / BYPASS_RATE - (System.nanoTime() - start) / 1e6));
            out.write(chunk);
        }
    }

    private void count(InputStream body, LongAdder bytes) {
        var unused = threads.submit(() -> {
            byte[] buffer = new byte[64 << 10];
            for (int got = body.read(buffer); got >= 0; got = body.read(buffer)) {
                bytes.add(got);
            }
            return bytes;
        });
    }

    private void limit(double bufferS, double roundTripS, double loss, int relayPort, int bypassPort)
            throws IOException {
        link = new ProcessBuilder(Stream.of(
                                "python3",
                                "src/test/python/slow_link.py",
                                RATE,
                                bufferS,
                                roundTripS,
                                loss,
                                relayPort,
                                bypassPort)
                        .map(String::valueOf)
                        .toList())
                .redirectErrorStream(true)
                .start();
        assertThat(link.inputReader(UTF_8).readLine()).isEqualTo("ready");
    }

    private static String run(String command) throws Exception {
        Process process = new ProcessBuilder(command.split(" ", -1))
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(command + ": " + output).isZero();
        return output;
    }
}
