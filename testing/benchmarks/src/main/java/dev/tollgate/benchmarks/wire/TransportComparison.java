package dev.tollgate.benchmarks.wire;

import com.sun.management.OperatingSystemMXBean;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.ports.Ports;
import dev.tollgate.server.routing.Envelope;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * The mesh against gRPC, on loopback and without TLS: the CPU time of both ends for a message and its echo, how soon a
 * silent cut is noticed, and whether a new connection carries a message while the way back is cut.
 */
public final class TransportComparison {
    private static final int ROUNDS = 5;
    private static final long PATIENCE_S = 30;
    private static final Envelope PROBE = new Envelope.Tell(new Message.Probe("eu-replica-1", 1, 1, List.of("ams")));

    private TransportComparison() {}

    public static void main(String[] args) throws Exception {
        List<Envelope> submits = new ArrayList<>();
        for (Admitted admitted : Admitted.of("day")) {
            submits.add(new Envelope.Ask(
                    0, submits.size(), new Request.Submit(admitted.query(), 10_000), null, null, FeatureLevel.LATEST));
        }
        Map<String, Line.Maker> makers = new LinkedHashMap<>();
        makers.put("mesh", Line::mesh);
        makers.put("gRPC", (listen, dial, server, back) -> new GrpcLine(false, listen, dial, server, back));
        makers.put("gRPC in runs", (listen, dial, server, back) -> new GrpcLine(true, listen, dial, server, back));
        // Compiling counts as the process's CPU time, and would all fall on whichever went first.
        for (Line.Maker maker : makers.values()) {
            cpuMicros(maker, submits, 100, 50_000);
            cpuMicros(maker, List.of(PROBE), 1, 5000);
        }
        System.out.printf(
                "%-13s %13s %13s %15s %13s %s%n",
                "", "lone probe us", "1000 probes", "1000 submits", "cut seen ms", "crosses one way");
        for (Map.Entry<String, Line.Maker> maker : makers.entrySet()) {
            System.out.printf(
                    "%-13s %13.1f %13.1f %15.1f %13d %s%n",
                    maker.getKey(),
                    cpuMicros(maker.getValue(), List.of(PROBE), 1, 5000),
                    cpuMicros(maker.getValue(), List.of(PROBE), 1000, 200_000),
                    cpuMicros(maker.getValue(), submits, 1000, 200_000),
                    millisToSeeACut(maker.getValue()),
                    crossesOneWay(maker.getValue()));
        }
        System.exit(0);
    }

    /** The best of several rounds, with that many messages under way. */
    private static double cpuMicros(Line.Maker maker, List<Envelope> messages, int window, int count) throws Exception {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        Semaphore free = new Semaphore(window);
        long best = Long.MAX_VALUE;
        int port = Ports.free();
        try (Line line = maker.open(port, port, message -> {}, message -> free.release())) {
            for (int round = 0; round < ROUNDS; round++) {
                long start = system.getProcessCpuTime();
                for (int sent = 0; sent < count; sent++) {
                    free.acquire();
                    line.send(messages.get(sent % messages.size()));
                }
                free.acquire(window);
                free.release(window);
                best = Math.min(best, system.getProcessCpuTime() - start);
            }
        }
        return best / 1e3 / count;
    }

    private static long millisToSeeACut(Line.Maker maker) throws Exception {
        CountDownLatch echoed = new CountDownLatch(1);
        int port = Ports.free();
        try (Wire wire = new Wire(port);
                Line line = maker.open(port, wire.port(), message -> {}, message -> echoed.countDown())) {
            line.send(PROBE);
            echoed.await();
            Thread.sleep(200);
            wire.carriesOut = false;
            wire.carriesBack = false;
            long start = System.nanoTime();
            while (!line.doubtful() && System.nanoTime() - start < TimeUnit.SECONDS.toNanos(PATIENCE_S)) {
                line.send(PROBE);
                Thread.sleep(20);
            }
            return (System.nanoTime() - start) / 1_000_000;
        }
    }

    private static boolean crossesOneWay(Line.Maker maker) throws Exception {
        CountDownLatch arrived = new CountDownLatch(1);
        int port = Ports.free();
        try (Wire wire = new Wire(port)) {
            wire.carriesBack = false;
            try (Line line = maker.open(port, wire.port(), message -> arrived.countDown(), message -> {})) {
                line.send(PROBE);
                return arrived.await(5, TimeUnit.SECONDS);
            }
        }
    }
}
