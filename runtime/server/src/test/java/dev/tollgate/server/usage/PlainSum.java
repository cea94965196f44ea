package dev.tollgate.server.usage;

import dev.tollgate.ledger.usage.UsageRow;
import dev.tollgate.model.Event;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A report of a {@link RandomHistory}, by one pass over its events. It shares no code with the meter or the index. */
final class PlainSum {
    /** By the row's grouping, tenant, place and label, and the figure's name. */
    private final Map<List<String>, Double> figures = new HashMap<>();

    private final Map<String, Set<String>> valuesByTenant = new HashMap<>();
    private final Map<String, Event.Admit> admissions = new HashMap<>();
    private final String key;
    private final long fromMs;
    private final long toMs;
    private long nowMs;

    private PlainSum(String key, long fromMs, long toMs) {
        this.key = key;
        this.fromMs = fromMs;
        this.toMs = toMs;
    }

    static Map<List<String>, Double> of(List<Event> events, String labelKey, long fromMs, long toMs) {
        PlainSum sum = new PlainSum(labelKey, fromMs, toMs);
        events.stream().filter(Event::concernsAQuery).forEach(sum::add);
        return sum.figures;
    }

    static Map<List<String>, Double> figuresOf(List<UsageRow> rows) {
        Map<List<String>, Double> figures = new HashMap<>();
        for (UsageRow row : rows) {
            Map<String, Double> named = new HashMap<>(row.resourceHours());
            row.reasons().forEach((reason, count) -> named.put(reason, (double) count));
            named.put("admitted", (double) row.admitted());
            named.put("refused", (double) row.refused());
            named.put("core_hours", row.coreHours());
            named.put("spare", row.spareCoreHours());
            named.put("gb", row.gb());
            named.put("usd", row.usd());
            named.put("reported_core_hours", row.reportedCoreHours());
            named.put("reported_gb", row.reportedGb());
            named.put("measured_gb", row.measuredGb());
            named.forEach((name, figure) -> {
                if (figure != null) {
                    figures.merge(
                            Arrays.asList(row.by(), row.tenant(), row.place(), row.label(), name), figure, Double::sum);
                }
            });
        }
        return figures;
    }

    private void add(Event event) {
        nowMs = Math.max(nowMs, event.time().toEpochMilli());
        double once = fromMs <= nowMs && nowMs < toMs ? 1 : 0;
        if (event instanceof Event.Admit admit) {
            admissions.put(admit.id(), admit);
            admit(admit.query(), admit.decision().placement(), once);
        } else if (event instanceof Event.Reject reject) {
            String place = reject.decision().blockedBy().get(0).resource();
            everywhere(reject.query(), place, "refused", once);
            everywhere(reject.query(), place, reject.decision().reason(), once);
        } else if (event instanceof Event.Release release) {
            Event.Admit admit = admissions.get(release.id());
            hold(admit.query(), admit.decision().placement(), -1);
            if (release.actual() != null) {
                Double gb = release.actual().gb();
                inTotal(admit.query(), "reported_gb", gb == null ? 0 : once * gb);
                inTotal(
                        admit.query(),
                        "reported_core_hours",
                        once * release.actual().coreS() / 3600);
                List<Placement.Part> parts = admit.decision().placement().parts();
                for (Placement.Part part : admit.decision().placement().paced() ? parts : List.<Placement.Part>of()) {
                    double coreS = release.actual().coreS() / parts.size();
                    at(admit.query(), part.site(), "reported_core_hours", once * coreS / 3600);
                }
                onLink(admit.query(), "a", "b", "measured_gb", once * 5000 / 1e9);
            }
        } else if (event instanceof Event.Spare spare && admissions.containsKey(spare.id())) {
            everywhere(admissions.get(spare.id()).query(), spare.site(), "spare", once * spare.coreS() / 3600);
        } else if (event instanceof Event.Keep keep) {
            keep.change()
                    .forEach((site, millicores) -> everywhere(
                            admissions.get(keep.id()).query(), site, "core_hours", millicores / 1e3 * hoursLeft()));
        }
    }

    private void admit(Query query, Placement placement, double once) {
        inTotal(query, "admitted", once);
        placement.parts().stream()
                .flatMap(part -> Stream.of(part.site(), String.join(">", part.route())))
                .distinct()
                .forEach(place -> at(query, place, "admitted", once));
        hold(query, placement, 1);
        for (Placement.Part part : placement.parts()) {
            if (part.route().size() > 1) {
                double gb = once * query.inputs().get(part.input()).gb();
                onLink(query, part.route().get(0), part.site(), "gb", gb);
                onLink(query, part.route().get(0), part.site(), "usd", gb * RandomHistory.USD_PER_GB);
            }
        }
    }

    /** An admission counts until the range's end, and its release takes back what is left of that. */
    private void hold(Query query, Placement placement, int sign) {
        double hours = sign * hoursLeft();
        placement
                .reserved()
                .millicores()
                .forEach((site, millicores) -> everywhere(query, site, "core_hours", millicores / 1e3 * hours));
        placement
                .reserved()
                .resources()
                .forEach((site, amounts) ->
                        amounts.forEach((name, amount) -> everywhere(query, site, name, amount * hours)));
    }

    private double hoursLeft() {
        return Math.max(0, toMs - Math.max(fromMs, nowMs)) / 3.6e6;
    }

    private void onLink(Query query, String from, String to, String figure, double more) {
        everywhere(query, from, figure, more);
        at(query, from + ">" + to, figure, more);
    }

    private void everywhere(Query query, String place, String figure, double more) {
        inTotal(query, figure, more);
        at(query, place, figure, more);
    }

    private void inTotal(Query query, String figure, double more) {
        add("tenant", query.tenant(), null, null, figure, more);
        if (query.labels().containsKey(key)) {
            add("label:" + key, query.tenant(), null, valueOf(query), figure, more);
        }
    }

    private void at(Query query, String place, String figure, double more) {
        String by = place.contains(">") ? "link" : "site";
        add(by, null, place, null, figure, more);
        add("tenant-" + by, query.tenant(), place, null, figure, more);
        if (by.equals("site") && query.labels().containsKey(key)) {
            add("label-site:" + key, query.tenant(), place, valueOf(query), figure, more);
        }
    }

    /** Null past its tenant's first thousand. */
    private String valueOf(Query query) {
        Set<String> values = valuesByTenant.computeIfAbsent(query.tenant(), first -> new HashSet<>());
        String value = query.labels().get(key);
        return values.contains(value) || (values.size() < 1000 && values.add(value)) ? value : null;
    }

    private void add(String by, String tenant, String place, String label, String figure, double more) {
        if (more != 0) {
            figures.merge(Arrays.asList(by, tenant, place, label, figure), more, Double::sum);
        }
    }
}
