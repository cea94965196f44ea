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
    /** The requests for data travel against its direction. */
    static final int REQUEST_BYTES = 8000;

    /** A relay's burst and a socket's buffer may arrive at once. */
    private static final long BURST_BYTES = 256 << 10;

    /** The counters stood so at some moment between the two times. */
    record Sample(long askedNanos, Map<String, Long> bytes, long answeredNanos) {
        long since(Sample earlier, String link) {
            return bytes.get(link) - earlier.bytes.get(link);
        }
    }

    private final List<Sample> samples = new ArrayList<>();

    /** Sends the statement, and samples until it has ended. */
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

    /**
     * The links that were ever ahead of that rate, counting from the start of their transfers. From a later start, bytes that
     * had waited in a buffer would look too fast.
     */
    Set<String> above(double gbps) {
        Set<String> links = new TreeSet<>();
        for (String link : total().keySet()) {
            Sample start = samples.get(0);
            for (Sample sample : samples) {
                if (sample.since(samples.get(0), link) <= REQUEST_BYTES) {
                    start = sample;
                }
                double seconds = (sample.answeredNanos() - start.askedNanos()) / 1e9;
                if (sample.since(start, link) > gbps * 1e9 / 8 * seconds + BURST_BYTES) {
                    links.add(link);
                }
            }
        }
        return links;
    }
}
