package dev.tollgate.sparktrial;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reads the emulated WAN's counters while a statement runs. */
final class LinkMeter {
    /** A relay's burst and a socket's buffer may arrive at once. */
    private static final long BURST_BYTES = 256 << 10;

    /** The counters stood so at some moment between the two times. */
    record Sample(long askedNanos, Map<String, Long> bytes, long answeredNanos) {}

    private final List<Sample> samples = new ArrayList<>();

    /** Samples from before the statement is sent until after it has ended. */
    Analyst.Reply watch(Estate estate, Supplier<CompletableFuture<Analyst.Reply>> send) throws Exception {
        sample(estate);
        CompletableFuture<Analyst.Reply> running = send.get();
        do {
            Thread.sleep(50);
            sample(estate);
        } while (!running.isDone());
        sample(estate);
        return running.join();
    }

    private void sample(Estate estate) throws IOException {
        samples.add(new Sample(System.nanoTime(), estate.carried(), System.nanoTime()));
    }

    Map<String, Long> total() {
        Map<String, Long> total = new TreeMap<>(samples.get(samples.size() - 1).bytes());
        samples.get(0).bytes().forEach((link, before) -> total.merge(link, -before, Long::sum));
        total.values().removeIf(bytes -> bytes == 0);
        return total;
    }

    /** No less than the time from that link's first byte to its last. */
    double busySeconds(String link) {
        int first = 0;
        int last = samples.size() - 1;
        while (first < last && isStill(link, first)) {
            first++;
        }
        while (first < last && isStill(link, last - 1)) {
            last--;
        }
        return (samples.get(last).answeredNanos() - samples.get(first).askedNanos()) / 1e9;
    }

    private boolean isStill(String link, int sample) {
        return samples.get(sample)
                .bytes()
                .get(link)
                .equals(samples.get(sample + 1).bytes().get(link));
    }

    /** The links that carried more than those rates allow, between any two samples. */
    Set<String> above(Map<String, Long> kbps) {
        Set<String> links = new TreeSet<>();
        for (int i = 0; i < samples.size(); i++) {
            Sample from = samples.get(i);
            for (Sample to : samples.subList(i + 1, samples.size())) {
                double seconds = (to.answeredNanos() - from.askedNanos()) / 1e9;
                to.bytes().forEach((link, bytes) -> {
                    if (bytes - from.bytes().get(link) > kbps.getOrDefault(link, 0L) * 125 * seconds + BURST_BYTES) {
                        links.add(link);
                    }
                });
            }
        }
        return links;
    }
}
