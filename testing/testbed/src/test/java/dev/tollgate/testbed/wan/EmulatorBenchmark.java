package dev.tollgate.testbed.wan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.testbed.wan.Gate.Kind;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Measures the emulator. It runs only when it is named with -Dtest. */
class EmulatorBenchmark {
    private static final int ROUTE_MS = 20;
    private static final int PINGS = 300;

    @Test
    void measure() throws Exception {
        try (Triangle wan = new Triangle()) {
            Socket socket = wan.connect(Kind.ROUTED);
            printError("idle", socket, ROUTE_MS);
            for (int round = 0; round < 3; round++) {
                printBurst(socket);
            }
            printRate(wan, Kind.ROUTED, 1, 400_000_000);
            CompletableFuture<Void> bulk = CompletableFuture.runAsync(() -> printRate(wan, Kind.BULK, 20, 1_000_000));
            printError("beside a full bulk lane", wan.connect(Kind.PINNED), 60);
            bulk.get();
        }
    }

    private static void printError(String title, Socket socket, int nominalMs) throws IOException {
        Triangle.pingMs(socket);
        double[] errors = new double[PINGS];
        for (int i = 0; i < PINGS; i++) {
            errors[i] = Triangle.pingMs(socket) - nominalMs;
        }
        Arrays.sort(errors);
        System.out.printf(
                "round trip %s: late by %.2f ms (least), %.2f (p50), %.2f (p99)%n",
                title, errors[0], errors[PINGS / 2], errors[PINGS * 99 / 100]);
    }

    private static void printBurst(Socket socket) throws IOException {
        long start = System.nanoTime();
        for (int i = 0; i < 5000; i++) {
            socket.getOutputStream().write(new byte[1000]);
        }
        assertThat(socket.getInputStream().readNBytes(5_000_000)).hasSize(5_000_000);
        System.out.printf("5,000 writes of 1 KB, there and back: %.0f ms%n", (System.nanoTime() - start) / 1e6);
    }

    private static void printRate(Triangle wan, Kind kind, int connections, int bytes) {
        byte[] sent = new byte[bytes];
        long start = System.nanoTime();
        List<CompletableFuture<byte[]>> echoes = new ArrayList<>();
        for (int i = 0; i < connections; i++) {
            try {
                echoes.add(Triangle.echo(wan.connect(kind), sent));
            } catch (IOException fault) {
                throw new AssertionError(fault);
            }
        }
        echoes.forEach(echo -> assertThat(echo.join()).hasSize(bytes));
        double rate = 1e3 * connections * bytes / (System.nanoTime() - start);
        System.out.printf("%s, %d connections: %.3f MB/s each way%n", kind, connections, rate);
    }
}
