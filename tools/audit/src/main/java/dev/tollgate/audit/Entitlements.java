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
 * with guarantees, what tenants hold beyond their own must also fit the cores that are guaranteed to nobody.
 */
final class Entitlements implements AutoCloseable {
    /** Of a site's shared pool, only what the tenant holds beyond {@code ownPool} counts. For all else that is empty. */
    record Span(String clock, String resource, String ownPool, long amount, long fromUs, long untilUs) {}

    private record Step(long atUs, String ownPool, long change) {}

    private final Buckets<Span> spans = new Buckets<>(Span[]::new);

    void add(String clock, Fact.Grant grant, long fromUs, long untilUs) {
        if (fromUs >= untilUs) {
            return;
        }
        grant.holds().forEach((resource, amount) -> {
            spans.add(resource, new Span(clock, resource, "", amount, fromUs, untilUs));
            if (grant.pooledSites().contains(resource)) {
                String shared = Guarantees.sharedPool(resource);
                String own = Guarantees.ownPool(resource, grant.tenant());
                spans.add(shared, new Span(clock, shared, own, amount, fromUs, untilUs));
            }
        });
    }

    void check(Map<String, Long> capacities, Findings findings) {
        for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
            Map<List<String>, List<Step>> steps = new HashMap<>();
            spans.read(bucket, span -> {
                List<Step> of = steps.computeIfAbsent(List.of(span.resource(), span.clock()), key -> new ArrayList<>());
                of.add(new Step(span.fromUs(), span.ownPool(), span.amount()));
                of.add(new Step(span.untilUs(), span.ownPool(), -span.amount()));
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
        Map<String, Long> byOwnPool = new HashMap<>();
        long held = 0;
        for (Step step : steps) {
            long beyondOwn = byOwnPool.merge(step.ownPool(), step.change(), Long::sum)
                    - capacities.getOrDefault(step.ownPool(), 0L);
            long change = Math.max(0, beyondOwn) - Math.max(0, beyondOwn - step.change());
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
