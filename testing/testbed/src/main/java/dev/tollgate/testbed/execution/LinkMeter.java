package dev.tollgate.testbed.execution;

import dev.tollgate.testbed.load.ExecutionReport.LinkBytes;
import dev.tollgate.testbed.wan.LinkTraffic;
import dev.tollgate.testbed.wan.WanControl;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the emulator's own count of the bytes on each link. With no emulator it has nothing to say. */
final class LinkMeter implements AutoCloseable {
    private static final long PERIOD_S = 5;

    private final @Nullable WanControl wan;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final Map<String, Long> counters = new HashMap<>();
    private final Map<String, Long> carried = new TreeMap<>();
    private final Map<String, Double> peakPercents = new HashMap<>();
    private long askedAtNanos;

    LinkMeter(@Nullable WanControl wan) {
        this.wan = wan;
        read();
        var unused = thread.scheduleWithFixedDelay(this::read, PERIOD_S, PERIOD_S, TimeUnit.SECONDS);
    }

    synchronized void read() {
        long askingNanos = System.nanoTime();
        try {
            List<LinkTraffic> links = wan == null ? List.of() : wan.traffic();
            double seconds = Math.max(PERIOD_S, (System.nanoTime() - askedAtNanos) / 1e9);
            links.forEach(link -> count(link, seconds));
            askedAtNanos = askingNanos;
        } catch (IOException emulatorDown) {
            // The next reading covers this period too.
        } catch (InterruptedException closing) {
            Thread.currentThread().interrupt();
        }
    }

    synchronized List<LinkBytes> against(Map<String, Double> plannedBytes) {
        Stream<String> used = carried.keySet().stream().filter(link -> carried.getOrDefault(link, 0L) > 0);
        return Stream.concat(plannedBytes.keySet().stream(), used)
                .distinct()
                .sorted()
                .map(link -> new LinkBytes(
                        link,
                        Math.round(plannedBytes.getOrDefault(link, 0.0)),
                        carried.get(link),
                        peakPercents.get(link)))
                .toList();
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private void count(LinkTraffic link, double seconds) {
        Long before = counters.put(link.name(), link.bulkBytes());
        if (before != null && link.bulkBytesPerS() > 0) {
            long bytes = Math.max(0, link.bulkBytes() - before);
            carried.merge(link.name(), bytes, Long::sum);
            peakPercents.merge(link.name(), 100 * bytes / seconds / link.bulkBytesPerS(), Math::max);
        }
    }
}
