package dev.tollgate.server.http;

import dev.tollgate.model.ActivityView;
import dev.tollgate.model.ActivityView.Incident;
import dev.tollgate.model.ActivityView.TenantUse;
import dev.tollgate.model.Estate;
import dev.tollgate.model.TenantLimit;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Adds up the cells' last days. */
final class MergedDays {
    private static final int BUSIEST = 200;

    private MergedDays() {}

    /** A tenant that the topology lists is there even if it has had no query, as far as it is {@code shown}. */
    static ActivityView of(
            Estate estate,
            Instant from,
            Collection<ActivityView> days,
            Predicate<String> shown,
            List<String> missingCells) {
        long[] none = new long[ActivityView.SLOTS];
        Function<String, TenantUse> nothing =
                tenant -> new TenantUse(tenant, 0, 0, 0, 0, Map.of(), 0, none, none, estate.limitOf(tenant));
        Map<String, TenantUse> tenants = new TreeMap<>();
        estate.topology().tenants().stream()
                .map(TenantLimit::name)
                .filter(name -> !name.equals(TenantLimit.OTHERS) && shown.test(name))
                .forEach(name -> tenants.put(name, nothing.apply(name)));
        days.stream()
                .flatMap(day -> day.tenants().stream())
                .filter(use -> shown.test(use.tenant()))
                .forEach(use -> tenants.put(use.tenant(), plus(tenants.computeIfAbsent(use.tenant(), nothing), use)));
        return new ActivityView(
                from,
                ActivityView.SLOT_MS / 1000,
                days.stream()
                        .map(ActivityView::recordedSince)
                        .min(Comparator.naturalOrder())
                        .orElse(from),
                days.stream().map(ActivityView::admitted).reduce(none, MergedDays::plus),
                days.stream().map(ActivityView::refused).reduce(none, MergedDays::plus),
                estate.topology().tenants().size() > ActivityView.MOST_TENANTS_IN_FULL && tenants.size() > 1
                        ? busiest(tenants.values())
                        : List.copyOf(tenants.values()),
                incidents(days),
                missingCells);
    }

    private static List<TenantUse> busiest(Collection<TenantUse> all) {
        return all.stream()
                .sorted(Comparator.comparingLong((TenantUse use) ->
                                use.refused().values().stream().reduce(0L, Long::sum))
                        .thenComparingLong(TenantUse::millicores)
                        .thenComparingLong(TenantUse::admitted)
                        .reversed())
                .limit(BUSIEST)
                .map(TenantUse::withoutSlots)
                .toList();
    }

    /** Several cells see the same cell fall silent, and that is one incident. */
    private static List<Incident> incidents(Collection<ActivityView> days) {
        List<Incident> merged = new ArrayList<>();
        Map<String, Integer> latestByMessage = new HashMap<>();
        for (Incident next : days.stream()
                .flatMap(day -> day.incidents().stream())
                .sorted(Comparator.comparing(Incident::start))
                .toList()) {
            Integer index = latestByMessage.get(next.message());
            Incident known = index == null ? null : merged.get(index);
            if (index != null
                    && known != null
                    && (known.end() == null || known.end().isAfter(next.start()))) {
                merged.set(index, joined(known, next));
            } else {
                latestByMessage.put(next.message(), merged.size());
                merged.add(next);
            }
        }
        merged.sort(Comparator.comparing(Incident::start).reversed());
        return merged;
    }

    private static Incident joined(Incident first, Incident later) {
        Instant end = first.end() == null || later.end() == null
                ? null
                : first.end().isAfter(later.end()) ? first.end() : later.end();
        List<String> seenBy = Stream.concat(first.seenBy().stream(), later.seenBy().stream())
                .distinct()
                .sorted()
                .toList();
        return first.endingAt(end, seenBy);
    }

    private static TenantUse plus(TenantUse sum, TenantUse more) {
        Map<String, Long> refused = new TreeMap<>(sum.refused());
        more.refused().forEach((reason, count) -> refused.merge(reason, count, Long::sum));
        return new TenantUse(
                sum.tenant(),
                sum.running() + more.running(),
                sum.millicores() + more.millicores(),
                sum.kbps() + more.kbps(),
                sum.admitted() + more.admitted(),
                refused,
                sum.usd() + more.usd(),
                plus(sum.meanMillicores(), more.meanMillicores()),
                plus(sum.meanKbps(), more.meanKbps()),
                sum.limit());
    }

    private static long[] plus(long[] one, long[] other) {
        return IntStream.range(0, Math.min(one.length, other.length))
                .mapToLong(slot -> one[slot] + other[slot])
                .toArray();
    }
}
