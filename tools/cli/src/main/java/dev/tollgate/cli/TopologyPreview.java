package dev.tollgate.cli;

import dev.tollgate.console.TextTable;
import dev.tollgate.console.Wording;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Link;
import dev.tollgate.model.Quota;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an edited topology changes, what must drain for it, and what the operator has to see to. */
final class TopologyPreview {
    private static final String ABSENT = "-";

    private record Setting(String subject, String field) {}

    private final Estate before;
    private final Estate after;
    private final List<String> fencedCells;

    private TopologyPreview(TopologyView view, ClusterConfig next) {
        before = new Estate(view.charter());
        after = new Estate(next);
        fencedCells = view.fencedCells();
    }

    static List<String> of(TopologyView view, ClusterConfig next, Occupancy occupancy) {
        TopologyPreview preview = new TopologyPreview(view, next);
        List<String> lines = new ArrayList<>(List.of("From version " + view.version() + " to " + next.version() + ":"));
        lines.addAll(preview.changes().lines());
        lines.addAll(preview.lowered(occupancy).lines());
        Stream.of(preview.siteNotes(), strandedQuotas(preview.after, view.fencedCells()))
                .flatMap(List::stream)
                .forEach(note -> lines.addAll(List.of("", note)));
        return lines;
    }

    /** The changed settings alone. */
    static List<String> changes(TopologyView view, ClusterConfig next) {
        return new TopologyPreview(view, next).changes().lines();
    }

    /** A fenced cell lends nothing more. */
    static List<String> strandedQuotas(Estate estate, List<String> lostCells) {
        return estate.topology().tenants().stream()
                .flatMap(limit -> Quota.setBy(limit).keySet().stream().map(quota -> stranded(estate, lostCells, quota)))
                .flatMap(List::stream)
                .toList();
    }

    private static List<String> stranded(Estate estate, List<String> lostCells, String quota) {
        String owner = estate.cells()
                .get(estate.resource(estate.resourceIndex(quota)).owner())
                .name();
        return lostCells.contains(owner)
                ? List.of("The quota " + quota + " belongs to " + owner + ". Once that cell is fenced,"
                        + " give it to another with 'tollgate cell move'.")
                : List.of();
    }

    private TextTable changes() {
        Map<Setting, String> old = settings(before.topology());
        Map<Setting, String> edited = settings(after.topology());
        TextTable table = new TextTable("CHANGE", "FIELD", "FROM>", "TO>");
        Stream.concat(edited.keySet().stream(), old.keySet().stream())
                .distinct()
                .forEach(setting -> {
                    String from = old.getOrDefault(setting, ABSENT);
                    String to = edited.getOrDefault(setting, ABSENT);
                    if (!from.equals(to)) {
                        table.row(setting.subject(), setting.field(), from, to);
                    }
                });
        return table;
    }

    /** A link's ends are sorted, so that swapping them is no change. */
    private static Map<Setting, String> settings(Topology topology) {
        Map<Setting, String> settings = new LinkedHashMap<>();
        put(settings, "estate", "admission_usd", topology.admissionUsd());
        topology.wholeResources().forEach(name -> putText(settings, "resource " + name, "whole", "yes"));
        for (Site site : topology.sites()) {
            String subject = "site " + site.name();
            settings.put(new Setting(subject, "region"), site.region());
            put(settings, subject, "servers", site.servers());
            put(settings, subject, "cores_per_server", site.coresPerServer());
            settings.put(new Setting(subject, "state"), TopologyListing.state(site));
            site.resources().forEach((name, amount) -> put(settings, subject, "resources." + name, amount));
        }
        for (Link link : topology.links()) {
            String subject = "link "
                    + String.join(
                            " and ", Stream.of(link.a(), link.b()).sorted().toList());
            put(settings, subject, "gbps", link.gbps());
            put(settings, subject, "usd_per_gb " + Resource.linkName(link.a(), link.b()), link.usdPerGb());
            put(settings, subject, "usd_per_gb " + Resource.linkName(link.b(), link.a()), link.usdPerGbBack());
            put(settings, subject, "rtt_ms", link.rttMs());
        }
        for (TenantLimit limit : topology.tenants()) {
            String subject = "tenant " + limit.name();
            settings.put(new Setting(subject, "listed"), "yes");
            putText(settings, subject, "parent", limit.parent());
            putText(settings, subject, "preemptible", limit.preemptible());
            put(settings, subject, "weight", limit.weight());
            put(settings, subject, "max_running", limit.maxRunning());
            put(settings, subject, "max_run_s", limit.maxRunS());
            put(settings, subject, "default_deadline", limit.defaultDeadline());
            put(settings, subject, "max_cores", limit.maxCores());
            put(settings, subject, "max_gbps", limit.maxGbps());
            limit.maxResources().forEach((name, most) -> put(settings, subject, "max_resources." + name, most));
            put(settings, subject, "max_value", limit.maxValue());
            put(settings, subject, "max_lease_s", limit.maxLeaseS());
            put(settings, subject, "max_query_usd", limit.maxQueryUsd());
            put(settings, subject, "default_max_wait_s", limit.defaultMaxWaitS());
            put(settings, subject, "max_daily_core_hours", limit.maxDailyCoreHours());
            put(settings, subject, "max_daily_usd", limit.maxDailyUsd());
            put(settings, subject, "max_monthly_usd", limit.maxMonthlyUsd());
            limit.guaranteedCores().forEach((site, cores) -> put(settings, subject, "guaranteed_cores " + site, cores));
        }
        return settings;
    }

    private static void put(Map<Setting, String> settings, String subject, String field, @Nullable Number value) {
        if (value != null) {
            settings.put(
                    new Setting(subject, field),
                    BigDecimal.valueOf(value.doubleValue()).stripTrailingZeros().toPlainString());
        }
    }

    private static void putText(Map<Setting, String> settings, String subject, String field, @Nullable Object value) {
        if (value != null) {
            settings.put(new Setting(subject, field), value.toString());
        }
    }

    private TextTable lowered(Occupancy occupancy) {
        TextTable table = new TextTable("LOWERED", "RESERVED NOW>", "FULL NOW>", "NEW CAPACITY>", "MUST DRAIN>");
        for (int index = 0; index < before.resourceCount(); index++) {
            Resource old = before.resource(index);
            long capacity = after.resource(index).capacity();
            if (capacity < old.capacity()) {
                long excess = occupancy.reserved(old) - capacity;
                boolean known = occupancy.known(old);
                table.row(
                        old.name(),
                        occupancy.reservedText(old),
                        known ? Wording.percent(occupancy.reserved(old), old.capacity()) : "?",
                        Wording.amount(old.name(), capacity),
                        !known ? "?" : excess > 0 ? Wording.amount(old.name(), excess) : "nothing");
            }
        }
        return table;
    }

    private List<String> siteNotes() {
        List<String> notes = new ArrayList<>();
        for (int index = 0; index < after.siteCount(); index++) {
            Site site = after.site(index);
            if (index >= before.siteCount()) {
                notes.add(arrival(site, after.cells().get(after.cellOfSite(index))));
            } else if (site.state() != Site.State.ACTIVE
                    && site.state() != before.site(index).state()) {
                after.cells().stream()
                        .filter(cell -> cell.replicaSites().contains(site.name()) && !fencedCells.contains(cell.name()))
                        .forEach(cell -> notes.add("A replica of " + cell.name() + " was founded at " + site.name()
                                + ". The cell needs it whatever the site's state."));
            }
        }
        return notes;
    }

    private String arrival(Site site, Cell cell) {
        return site.name() + " joins the cell " + cell.name() + ", and can be retired but never removed. "
                + "It is used once its agent runs: see 'up --extend' or 'configure'.";
    }
}
