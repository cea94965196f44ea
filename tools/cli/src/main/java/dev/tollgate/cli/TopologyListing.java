package dev.tollgate.cli;

import dev.tollgate.console.TextTable;
import dev.tollgate.console.Wording;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.CoreHours;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Guarantees;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Quota;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import dev.tollgate.model.Tenant;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TopologyView;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The topology in force, as tables. */
final class TopologyListing {
    private final Estate estate;
    private final Occupancy occupancy;

    private TopologyListing(Estate estate, Occupancy occupancy) {
        this.estate = estate;
        this.occupancy = occupancy;
    }

    static List<String> of(TopologyView view, Occupancy occupancy) {
        TopologyListing listing = new TopologyListing(new Estate(view.charter()), occupancy);
        List<String> lines = new ArrayList<>(List.of("Version " + view.version() + "."));
        Stream.of(listing.sites(), listing.links(), listing.tenants()).forEach(table -> lines.addAll(table.lines()));
        return lines;
    }

    static String state(Site site) {
        return site.state().name().toLowerCase(Locale.ROOT);
    }

    static Stream<Resource> resources(Estate estate) {
        return IntStream.range(0, estate.resourceCount()).filter(estate::isOpen).mapToObj(estate::resource);
    }

    private TextTable sites() {
        TextTable table = new TextTable("SITE", "REGION", "CELL", "STATE", "CAPACITY>", "RESERVED>", "");
        for (int index = 0; index < estate.siteCount(); index++) {
            Site site = estate.site(index);
            Resource compute = estate.resource(estate.compute(index));
            table.row(
                    site.name(),
                    site.region(),
                    owner(compute),
                    state(site),
                    Wording.amount(site.name(), compute.capacity()),
                    occupancy.reservedText(compute),
                    site.state() == Site.State.ACTIVE ? excess(compute) : emptiness(index));
            for (String name : site.resources().keySet()) {
                Resource stock = estate.resource(estate.named(index, name));
                table.row(
                        stock.name(),
                        "",
                        "",
                        "",
                        Wording.amount(stock.name(), stock.capacity()),
                        occupancy.reservedText(stock),
                        excess(stock));
            }
        }
        return table;
    }

    private String emptiness(int site) {
        Resource compute = estate.resource(estate.compute(site));
        if (!occupancy.settled(compute)) {
            return "not empty: " + occupancy.remainder(compute);
        }
        Optional<Resource> held = resources(estate)
                .filter(stock ->
                        stock.kind() == Resource.Kind.NAMED && stock.from() == site && !occupancy.settled(stock))
                .findFirst();
        if (held.isPresent()) {
            return "not empty: " + occupancy.remainder(held.get());
        }
        boolean linksClosed = resources(estate)
                .filter(link -> link.from() == site || link.to() == site)
                .allMatch(link -> link.capacity() == 0 && occupancy.settled(link));
        if (linksClosed) {
            return "empty, and so are its links";
        }
        return estate.site(site).state() == Site.State.DRAINING
                ? "empty, but its links are open"
                : "empty, but its links are not yet";
    }

    private String excess(Resource resource) {
        return occupancy.settled(resource) ? "" : occupancy.remainder(resource);
    }

    private TextTable links() {
        TextTable table = new TextTable("LINK", "USD/GB>", "RTT>", "CAPACITY>", "RESERVED>", "");
        resources(estate)
                .filter(link -> link.kind() == Resource.Kind.LINK)
                .forEach(link -> table.row(
                        link.name(),
                        Wording.number(link.usdPerGb()),
                        Wording.number(link.rttMs()) + " ms",
                        Wording.amount(link.name(), link.capacity()),
                        occupancy.reservedText(link),
                        excess(link)));
        return table;
    }

    private TextTable tenants() {
        TextTable table = new TextTable("TENANT", "LIMIT", "AT MOST>", "RESERVED>", "CELL", "");
        estate.tenants().roots().forEach(root -> addWithThoseBelow(table, root));
        return table;
    }

    private void addWithThoseBelow(TextTable table, Tenant tenant) {
        TenantLimit limit = tenant.levels().get(0);
        setting(table, limit, "parent", limit.parent());
        setting(table, limit, "weight", limit.weight());
        quota(table, limit.name(), "max_cores", limit.maxCores(), Resource.coreQuotaName(limit.name()));
        quota(table, limit.name(), "max_gbps", limit.maxGbps(), Resource.bandwidthQuotaName(limit.name()));
        quota(table, limit.name(), "max_running", limit.maxRunning(), Quota.RUNNING.resourceName(limit.name()));
        quota(table, limit.name(), "max_daily_usd", limit.maxDailyUsd(), BillingPeriod.DAY.budgetName(limit.name()));
        quota(
                table,
                limit.name(),
                "max_monthly_usd",
                limit.maxMonthlyUsd(),
                BillingPeriod.MONTH.budgetName(limit.name()));
        limit.maxResources()
                .forEach((name, most) -> quota(
                        table,
                        limit.name(),
                        "max_resources." + name,
                        most,
                        NamedResources.quotaName(name, limit.name())));
        quota(
                table,
                limit.name(),
                "max_daily_core_hours",
                limit.maxDailyCoreHours(),
                CoreHours.budgetName(limit.name()));
        limit.guaranteedCores()
                .forEach((site, cores) -> quota(
                        table, limit.name(), "guaranteed at " + site, cores, Guarantees.ownPool(site, limit.name())));
        setting(table, limit, "max_value", limit.maxValue());
        setting(table, limit, "max_lease_s", limit.maxLeaseS());
        setting(table, limit, "max_query_usd", limit.maxQueryUsd());
        setting(table, limit, "default_max_wait_s", limit.defaultMaxWaitS());
        setting(table, limit, "default_deadline", limit.defaultDeadline());
        setting(table, limit, "max_run_s", limit.maxRunS());
        setting(table, limit, "preemptible", limit.preemptible());
        tenant.children().forEach(child -> addWithThoseBelow(table, child));
    }

    private static void setting(TextTable table, TenantLimit limit, String field, @Nullable Object value) {
        if (value != null) {
            table.row(
                    limit.name(),
                    field,
                    value instanceof Double number ? Wording.number(number) : value.toString(),
                    "",
                    "",
                    "");
        }
    }

    private void quota(TextTable table, String tenant, String field, @Nullable Number most, String name) {
        if (most != null) {
            Resource quota = estate.resource(estate.resourceIndex(name));
            table.row(
                    tenant,
                    field,
                    Wording.amount(name, quota.capacity()),
                    occupancy.reservedText(quota),
                    owner(quota),
                    excess(quota));
        }
    }

    private String owner(Resource resource) {
        return estate.cells().get(resource.owner()).name();
    }
}
