package dev.tollgate.audit;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Adds up what clients were told they could use at one time. It rests on no cell's accounts, loans or releases. */
final class Entitlements implements AutoCloseable {
    record Span(String clock, String resource, long amount, long fromUs, long untilUs) {}

    private record Step(long atUs, long change) {}

    private final Buckets<Span> spans = new Buckets<>(Span[]::new);

    void add(String clock, Map<String, Long> holds, long fromUs, long untilUs) {
        if (fromUs < untilUs) {
            holds.forEach(
                    (resource, amount) -> spans.add(resource, new Span(clock, resource, amount, fromUs, untilUs)));
        }
    }

    void check(Map<String, Long> capacities, Findings findings) {
        for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
            Map<List<String>, List<Step>> steps = new HashMap<>();
            spans.read(bucket, span -> {
                List<Step> of = steps.computeIfAbsent(List.of(span.resource(), span.clock()), key -> new ArrayList<>());
                of.add(new Step(span.fromUs(), span.amount()));
                of.add(new Step(span.untilUs(), -span.amount()));
            });
            steps.forEach((key, of) -> sweep(key.get(0), capacities.getOrDefault(key.get(0), 0L), of, findings));
        }
    }

    @Override
    public void close() throws IOException {
        spans.close();
    }

    private static void sweep(String resource, long capacity, List<Step> steps, Findings findings) {
        steps.sort(Comparator.comparingLong(Step::atUs).thenComparingLong(Step::change));
        long held = 0;
        for (Step step : steps) {
            held += step.change();
            if (step.change() > 0 && held > capacity) {
                findings.add(
                        Promise.CAPACITY,
                        "at " + Instant.EPOCH.plus(step.atUs(), ChronoUnit.MICROS) + " clients were entitled to " + held
                                + " of " + resource + ", whose capacity is " + capacity);
            }
        }
    }
}
