package dev.tollgate.benchmarks.ledger;

import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.ledger.usage.UsageRow;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.DiskHistory;
import dev.tollgate.replica.store.HistoryOwner;
import dev.tollgate.replica.store.Identity;
import dev.tollgate.server.usage.UsageIndex;
import dev.tollgate.server.usage.UsageRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.Stream;

/**
 * What the usage index costs, beside just decoding the history. A cell of 12 sites makes 5,000 decisions a second. Each query
 * runs at three sites for about a minute, and every third moves data. Its labels are drawn apart from each other, which is the
 * worst case. It needs Linux. Arguments: FOLDER THOUSANDS_OF_DECISIONS TENANTS LABELS, {@code even} or {@code uneven} tenants and values, and
 * the breakdowns to report.
 */
public final class UsageCost {
    private static final int PER_SECOND = 5000;
    private static final int SITES = 12;
    private static final int PAGE_ROWS = 10_000;
    private static final Instant START = Instant.parse("2026-03-01T00:00:00Z");
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private record Running(String id, long endMs) {}

    private final Random random = new Random(5);
    private final ThreadTimes threads = new ThreadTimes();
    private final int decisions;
    private final int tenants;
    private final int labels;
    private final boolean even;

    private UsageCost(String[] arguments) {
        decisions = 1000 * Integer.parseInt(arguments[1]);
        tenants = Integer.parseInt(arguments[2]);
        labels = Integer.parseInt(arguments[3]);
        even = arguments[4].equals("even");
    }

    public static void main(String[] arguments) throws IOException {
        new UsageCost(arguments).run(Path.of(arguments[0]), List.of(arguments).subList(5, arguments.length));
    }

    private void run(Path folder, List<String> breakdowns) throws IOException {
        ClusterConfig config = ClusterConfig.found(topology());
        DataFolder data = new DataFolder(folder, Identity.of(config, "all"));
        Path events = data.scratch().resolve("history");
        try (DiskHistory history = new DiskHistory(events, null, Throwable::printStackTrace);
                UsageIndex index = new UsageIndex(
                        folder.resolve("usage"),
                        history::events,
                        history::admission,
                        () -> Chronology.NONE,
                        UsageIndex.BLOCK_SIZE)) {
            history.useSegments(new HistoryOwner(data.identity().cluster(), "all", 1));
            write(history, config);
            decode(history);
            threads.each(decisions);
            decode(history);
            print("decoding", events);
            while (index.work(PATIENCE)) {
                System.out.printf("  %d MB%n", bytes(folder.resolve("usage")) >> 20);
            }
            print("summing", folder.resolve("usage"));
            for (String by : breakdowns) {
                report(index, Breakdown.named(by), 0, 1);
                double shift = 0.01 * breakdowns.indexOf(by); // The index would remember an edge.
                report(index, Breakdown.named(by), 0.23 + shift, 0.61 + shift);
            }
        }
    }

    private Topology topology() {
        List<Site> sites = new ArrayList<>();
        List<Link> links = new ArrayList<>();
        for (int site = 0; site < SITES; site++) {
            sites.add(new Site("s" + site, "r", 10_000, 64));
            links.add(new Link("s" + site, "s" + (site + 1) % SITES, 100, 0.02, 5));
        }
        List<TenantLimit> limits = new ArrayList<>();
        for (int tenant = 0; tenant < tenants; tenant++) {
            var limit = TenantLimit.named("t" + tenant);
            limits.add((tenant < 10 ? limit : limit.parent("t" + tenant / 10)).build());
        }
        return new Topology(sites, links).withTenants(limits);
    }

    private void write(DiskHistory history, ClusterConfig config) {
        PriorityQueue<Running> running = new PriorityQueue<>(Comparator.comparingLong(Running::endMs));
        long seq = 1;
        history.append(new Event.Amend(seq, START, config));
        for (int number = 0; number < decisions; number++) {
            long nowMs = number * 1000L / PER_SECOND;
            Instant now = START.plusMillis(nowMs);
            while (!running.isEmpty() && running.peek().endMs <= nowMs) {
                history.append(new Event.Release(++seq, now, running.remove().id, Lease.State.COMPLETED, null));
            }
            Event.Admit admit = admit(++seq, now, "q" + number);
            history.append(admit);
            running.add(new Running(admit.id(), nowMs + (long) (30_000 * Math.exp(random.nextGaussian()))));
            if (number % 50 == 0) {
                history.endBatch();
            }
        }
        history.endBatch();
    }

    private Event.Admit admit(long seq, Instant now, String id) {
        List<Input> inputs = new ArrayList<>();
        List<Placement.Part> parts = new ArrayList<>();
        Map<String, Long> millicores = new LinkedHashMap<>();
        Map<String, Long> kbps = new LinkedHashMap<>();
        double usd = 0;
        for (int input = 0; input < 3; input++) {
            int site = random.nextInt(SITES);
            double gb = random.nextInt(1, 10_000) / 100.0;
            int cores = random.nextInt(1, 32);
            List<String> route = List.of("s" + site);
            if (random.nextInt(9) == 0) {
                route = List.of("s" + site, "s" + (site + 1) % SITES);
                kbps.put(String.join(">", route), 1000L);
                usd += 0.02 * gb;
            }
            String runsAt = route.get(route.size() - 1);
            inputs.add(Input.of(List.of("s" + site), gb, cores));
            parts.add(new Placement.Part(input, 1, runsAt, route, List.of(runsAt)));
            millicores.merge(runsAt, 1000L * cores, Long::sum);
        }
        Map<String, String> all = new LinkedHashMap<>();
        Stream.of(
                        Map.entry("user", "user" + draw(20)),
                        Map.entry("job", "job" + draw(200)),
                        Map.entry("env", draw(2) == 0 ? "prod" : "dev"),
                        Map.entry("app", "app" + draw(5)),
                        Map.entry("run", Long.toHexString(random.nextLong())))
                .limit(labels)
                .forEach(label -> all.put(label.getKey(), label.getValue()));
        Query query = Query.of(id, 60, inputs).withTenant("t" + draw(tenants)).withLabels(all);
        Placement placement = new Placement(parts, new Placement.Reserved(millicores, kbps), usd);
        return new Event.Admit(seq, now, id, query, new Decision.Admission(id, placement, 0, 1));
    }

    /** Unevenly, each is as likely as one over its rank. */
    private int draw(int count) {
        return even ? random.nextInt(count) : (int) Math.pow(count + 1, random.nextDouble()) - 1;
    }

    private static void decode(DiskHistory history) {
        List<Event> page = history.events(0, 1000);
        while (!page.isEmpty()) {
            page = history.events(page.get(page.size() - 1).seq(), 1000);
        }
    }

    /** The digest is of the rows' exact figures, so that two builds can be compared. */
    private void report(UsageIndex index, Breakdown by, double fromShare, double toShare) {
        double wholeMs = 1000.0 * decisions / PER_SECOND;
        Instant from = START.plusMillis((long) (fromShare * wholeMs));
        Instant to = START.plusMillis((long) (toShare * wholeMs));
        long startNanos = System.nanoTime();
        long slowestNanos = 0;
        long rows = 0;
        int digest = 0;
        String cursor = null;
        for (boolean more = true; more; ) {
            long askedNanos = System.nanoTime();
            Usage.Page page = index.page(
                    new UsageRange(from, to, List.of(by.grouping()), PAGE_ROWS, cursor, by.labelKey()), PATIENCE);
            slowestNanos = Math.max(slowestNanos, System.nanoTime() - askedNanos);
            if (page != null) {
                rows += page.rows().size();
                digest += page.rows().stream().mapToInt(UsageRow::hashCode).sum();
                cursor = page.next();
                more = cursor != null;
            }
        }
        System.out.printf(
                "%-16s from %.2f to %.2f: %9d rows in %7.2f s, slowest call %.2f s, digest %08x%n",
                by, fromShare, toShare, rows, (System.nanoTime() - startNanos) / 1e9, slowestNanos / 1e9, digest);
    }

    private void print(String what, Path folder) throws IOException {
        System.out.printf(
                "%s, for each decision: %.1f B of disk, %s%n",
                what, (double) bytes(folder) / decisions, threads.each(decisions));
    }

    private static long bytes(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            long bytes = 0;
            for (Path file : files.toList()) {
                bytes += Files.isDirectory(file) ? bytes(file) : file.toFile().length();
            }
            return bytes;
        }
    }
}
