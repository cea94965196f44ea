package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.wan.WanControl;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Queries that read a file without end through a local cluster's relays, and the counts of their bytes and each link's. */
final class LinkLoad implements AutoCloseable {
    private static final long SAMPLE_MS = 50;

    /** The counts, by query or link, stood so at some moment between the two times. */
    private record Sample(double fromS, double untilS, Map<String, Long> bytes) {
        long of(String name) {
            return bytes.getOrDefault(name, 0L);
        }
    }

    private final LocalCluster cluster;
    private final HttpClient http = HttpClient.newHttpClient();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Map<String, AtomicLong> readBytes = new ConcurrentHashMap<>();
    private final List<Sample> samples = new CopyOnWriteArrayList<>();

    LinkLoad(LocalCluster cluster) throws IOException {
        this.cluster = cluster;
        WanControl wan = cluster.wan();
        var unused = threads.submit(() -> sampleForEver(wan));
    }

    static double nowS() {
        return System.nanoTime() / 1e9;
    }

    /** For a day, at a rate that is fully reserved. A higher value gives a lower rank. No route may pass b. */
    void admit(String id, String from, String to, double bytesPerS, double value) throws Exception {
        String query = """
                {"duration_s": 86400, "lease_s": 3600, "max_wait_s": 60, "value": %s, "compute_sites": ["%s"],
                 "inputs": [{"sites": ["%s"], "gb": %s, "cores": 1, "allowed_sites": ["a", "c", "d"]}]}""".formatted(value, to, from, bytesPerS * 86400 / 1e9);
        URI uri = URI.create(cluster.nodes().node(to + "-agent-1").url() + "/v1/queries/" + id + "?timeout_s=60");
        HttpRequest request = HttpRequest.newBuilder(uri)
                .PUT(HttpRequest.BodyPublishers.ofString(query))
                .header("Content-Type", "application/json")
                .build();
        assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
                .contains("\"admit\"");
    }

    /** A read that breaks is begun again. */
    void read(String id, String site) throws IOException {
        URI file = URI.create(
                cluster.nodes().node(site + "-relay-1").url() + "/v1/queries/" + id + "/inputs/0/files/t/file");
        AtomicLong count = readBytes.computeIfAbsent(id, absent -> new AtomicLong());
        var unused = threads.submit(() -> readForEver(file, count));
    }

    double bytesPerS(String name, double fromS, double untilS) {
        List<Sample> span = between(fromS, untilS);
        Sample last = span.get(span.size() - 1);
        return (last.of(name) - span.get(0).of(name)) / (last.untilS - span.get(0).untilS);
    }

    /** The most by which any stretch of that time had more than the rate allows, in seconds of the rate. */
    double mostAheadS(String name, double bytesPerS, double fromS, double untilS) {
        double least = Double.POSITIVE_INFINITY;
        double most = 0;
        for (Sample sample : between(fromS, untilS)) {
            most = Math.max(most, sample.of(name) / bytesPerS - sample.untilS - least);
            least = Math.min(least, sample.of(name) / bytesPerS - sample.fromS);
        }
        return most;
    }

    long readBytes(String id) {
        return readBytes.get(id).get();
    }

    private List<Sample> between(double fromS, double untilS) {
        List<Sample> span = samples.stream()
                .filter(sample -> sample.fromS >= fromS && sample.untilS <= untilS)
                .toList();
        assertThat(span).as("samples").hasSizeGreaterThan(1);
        return span;
    }

    private Void sampleForEver(WanControl wan) throws IOException, InterruptedException {
        while (true) {
            double fromS = nowS();
            Map<String, Long> bytes = new HashMap<>();
            readBytes.forEach((id, count) -> bytes.put(id, count.get()));
            wan.traffic().forEach(link -> bytes.put(link.name(), link.bulkBytes()));
            samples.add(new Sample(fromS, nowS(), bytes));
            Thread.sleep(SAMPLE_MS);
        }
    }

    private static Void readForEver(URI file, AtomicLong count) throws InterruptedException {
        byte[] buffer = new byte[64 << 10];
        while (true) {
            try (InputStream body = ((HttpURLConnection) file.toURL().openConnection()).getInputStream()) {
                for (int got = body.read(buffer);
                        got >= 0 && !Thread.currentThread().isInterrupted();
                        got = body.read(buffer)) {
                    count.addAndGet(got);
                }
            } catch (IOException broken) {
                // A relay on the route is down.
            }
            Thread.sleep(SAMPLE_MS);
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
