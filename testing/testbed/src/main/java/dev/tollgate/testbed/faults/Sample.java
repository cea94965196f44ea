package dev.tollgate.testbed.faults;

import dev.tollgate.model.Decision;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Some of the observed queries, and their figures. */
record Sample(List<Observed> queries) {
    Sample where(Predicate<Observed> test) {
        return new Sample(queries.stream().filter(test).toList());
    }

    Sample sentIn(long fromUs, long toUs) {
        return where(one -> one.sentUs() >= fromUs && one.sentUs() < toUs);
    }

    int size() {
        return queries.size();
    }

    int admitted() {
        return where(Observed::admitted).size();
    }

    /** Of the queries that their clients did not cancel first. */
    double admittedPercent() {
        return 100.0 * admitted() / Math.max(1, where(one -> !one.cancelled()).size());
    }

    /** Of the queries that did not ask to wait. One that got no decision counts until its client gave up. */
    double waitMs(double percentile) {
        long[] waitsUs = queries.stream()
                .filter(one -> one.query().maxWaitS() == 0)
                .mapToLong(one -> one.answeredUs() - one.sentUs())
                .sorted()
                .toArray();
        return waitsUs.length == 0 ? 0 : waitsUs[(int) Math.ceil(percentile / 100 * waitsUs.length) - 1] / 1e3;
    }

    /** Infinite if none was admitted. */
    double secondsToFirstAdmission(long sinceUs) {
        return where(Observed::admitted).secondsToFirstDecision(sinceUs);
    }

    /** Of the queries that were sent since then. Infinite if none was decided. */
    double secondsToFirstDecision(long sinceUs) {
        return queries.stream()
                .filter(one -> one.decision() != null && one.sentUs() >= sinceUs)
                .mapToDouble(one -> (one.answeredUs() - sinceUs) / 1e6)
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    Map<String, Integer> reasons() {
        Map<String, Integer> counts = new TreeMap<>();
        for (Observed one : queries) {
            if (one.decision() instanceof Decision.Rejection rejection) {
                counts.merge(rejection.reason(), 1, Integer::sum);
            }
        }
        return counts;
    }

    String figures() {
        Sample wanted = where(one -> !one.cancelled());
        double percent = 100.0 / Math.max(1, wanted.size());
        return "%,d queries, %.1f%% admitted, %.1f%% unreachable, %.1f%% unanswered; wait p50 %.0f ms, p99 %.0f ms"
                .formatted(
                        wanted.size(),
                        admittedPercent(),
                        percent * wanted.where(Observed::unreachable).size(),
                        percent * wanted.where(one -> one.decision() == null).size(),
                        wanted.waitMs(50),
                        wanted.waitMs(99));
    }
}
