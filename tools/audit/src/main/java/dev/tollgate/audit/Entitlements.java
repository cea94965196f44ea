package dev.tollgate.audit;

import dev.tollgate.model.Guarantees;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds up what clients were told they could use at one time. It rests on no cell's accounts, loans or releases. At a site
 * with guarantees, what tenants hold beyond their own and their ancestors' must also fit the cores that are guaranteed to nobody.
 */
final class Entitlements implements AutoCloseable {
    /** Of a site's shared pool, only what the tenant holds beyond {@code pools} counts. For all else that is empty. */
    record Span(String clock, String resource, List<String> pools, long amount, long fromUs, long untilUs) {}

    private record Step(long atUs, List<String> pools, long change) {}

    private final Buckets<Span> spans = new Buckets<>(Span[]::new);

    void add(String clock, Fact.Grant grant, long fromUs, long untilUs) {
        if (fromUs >= untilUs) {
            return;
        }
        grant.holds().forEach((resource, amount) -> {
            spans.add(resource, new Span(clock, resource, List.of(), amount, fromUs, untilUs));
            if (grant.pooledSites().contains(resource)) {
                String shared = Guarantees.sharedPool(resource);
                List<String> own = grant.levels().stream()
                        .map(level -> Guarantees.ownPool(resource, level))
                        .toList();
                spans.add(shared, new Span(clock, shared, own, amount, fromUs, untilUs));
            }
        });
    }

    void check(Map<String, Long> capacities, Findings findings) {
        for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
            Map<List<String>, List<Step>> steps = new HashMap<>();
            spans.read(bucket, span -> {
                List<Step> of = steps.computeIfAbsent(List.of(span.resource(), span.clock()), key -> new ArrayList<>());
                of.add(new Step(span.fromUs(), span.pools(), span.amount()));
                of.add(new Step(span.untilUs(), span.pools(), -span.amount()));
            });
            steps.forEach((key, of) -> sweep(key.get(0), capacities, of, findings));
        }
    }

    @Override
    public void close() throws IOException {
        spans.close();
    }

    private static void sweep(String resource, Map<String, Long> capacities, List<Step> steps, Findings findings) {
        steps.sort(Comparator.comparingLong(Step::atUs).thenComparingLong(Step::change));
        long capacity = capacities.getOrDefault(resource, 0L);
        // By a pool and those above it, since a tenant may have had other parents under another topology.
        Map<List<String>, Long> offered = new HashMap<>();
        long held = 0;
        for (Step step : steps) {
            long change = step.change();
            for (int level = 0; level < step.pools().size(); level++) {
                long beyond =
                        offered.merge(step.pools().subList(level, step.pools().size()), change, Long::sum)
                                - capacities.getOrDefault(step.pools().get(level), 0L);
                change = Math.max(0, beyond) - Math.max(0, beyond - change);
            }
            held += change;
            if (change > 0 && held > capacity) {
                findings.add(
                        Promise.CAPACITY,
                        "at " + Instant.EPOCH.plus(step.atUs(), ChronoUnit.MICROS) + " clients were entitled to " + held
                                + " of " + resource + ", whose capacity is " + capacity);
            }
        }
    }
}
