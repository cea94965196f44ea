package dev.tollgate.analysis.report;

import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.CoreHours;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Guarantees;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Quota;
import dev.tollgate.model.Tenant;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TraceLine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/** By resource, what a replay's admitted queries reserve, and what all its queries would have needed at full speed. */
final class Loads {
    private static final long DAY_MS = 86_400_000;

    private final Estate estate;
    private final double originS;
    private final Map<String, Load> held = new HashMap<>();
    private final Map<String, Load> wanted = new HashMap<>();

    Loads(Estate estate, double originS) {
        this.estate = estate;
        this.originS = originS;
    }

    void admitted(TraceLine line, Placement placement, double billedUsd, double atS) {
        hold(new Holdings.Holding(line, placement, atS + line.runsS()), 1, atS);
        if (placement.floor() < 1) {
            forEachHeld(line, placement, (load, amount) -> load.hold(atS, amount));
        }
        for (TenantLimit level : tenantOf(line).levels()) {
            for (BillingPeriod period : BillingPeriod.values()) {
                if (period.capOf(level) != null) {
                    add(wanted, period.budgetName(level.name()), line, atS, Math.round(billedUsd * 1e6));
                }
            }
            if (level.maxDailyCoreHours() != null) {
                wantCoreHours(line, CoreHours.budgetName(level.name()), atS);
            }
        }
    }

    /** A sign of -1 takes back the rest of its time. A floor under 1 is held until {@link #ended} instead. */
    void hold(Holdings.Holding holding, int sign, double atS) {
        ObjLongConsumer<Load> add = (load, amount) -> load.add(atS, holding.untilS(), sign * amount);
        Placement.Reserved needs = holding.placement().needs(holding.line().query());
        needs.millicores().forEach((site, amount) -> add.accept(load(wanted, site), amount));
        needs.kbps().forEach((link, amount) -> add.accept(load(wanted, link), amount));
        if (holding.placement().floor() == 1) {
            forEachHeld(holding.line(), holding.placement(), add);
        }
    }

    void ended(TraceLine line, Placement placement) {
        if (placement.floor() < 1) {
            forEachHeld(line, placement, Load::release);
        }
    }

    void refused(TraceLine line, String resource, long needed, double atS) {
        if (CoreHours.isBudget(resource)) {
            wantCoreHours(line, resource, atS);
        } else {
            add(wanted, resource, line, atS, needed);
        }
    }

    /** What a query uses is gone for the day. What it pays beyond that at admission comes back when it ends. */
    private void wantCoreHours(TraceLine line, String budget, double atS) {
        Query query = line.query();
        long used = Math.round(query.cores() * 1000 * line.runsS());
        add(wanted, budget, line, atS, used);
        long refunded = Math.round(query.cores() * 1000 * query.durationS()) - used;
        if (refunded > 0) {
            load(wanted, budget).add(atS, atS + line.runsS(), refunded);
        }
    }

    /** The millicores at a site that are guaranteed to others than the tenant, and that they do not use. */
    long idleGuarantees(String site, String tenant, double atS) {
        long idle = 0;
        for (TenantLimit other : estate.topology().tenants()) {
            Double cores = other.guaranteedCores().get(site);
            if (cores != null && !estate.tenants().of(tenant).isWithin(other.name())) {
                long used = reaching(estate.tenants().of(other.name()), site, atS);
                idle += Math.max(0, Math.round(cores * 1e3) - used);
            }
        }
        return idle;
    }

    /** What the tenant and those below it hold at the site, less what the guarantees of those below it cover. */
    private long reaching(Tenant tenant, String site, double atS) {
        long amount = held(Guarantees.ownPool(site, tenant.name()), atS);
        for (Tenant child : tenant.children()) {
            long guaranteed = Math.round(child.rules().guaranteedCores().getOrDefault(site, 0.0) * 1e3);
            amount += Math.max(0, reaching(child, site, atS) - guaranteed)
                    - held(Guarantees.ownPool(site, child.name()), atS);
        }
        return amount;
    }

    long held(String resource, double atS) {
        return load(held, resource).at(atS);
    }

    long peakHeld(String resource) {
        return load(held, resource).peak();
    }

    long peakWanted(String resource) {
        return load(wanted, resource).peak();
    }

    /** What a query holds until it ends: its floor at each site, and its full needs against its tenant's quotas. */
    private void forEachHeld(TraceLine line, Placement placement, ObjLongConsumer<Load> each) {
        List<TenantLimit> levels = tenantOf(line).levels();
        placement.reserved().millicores().forEach((site, millicores) -> {
            each.accept(load(held, site), millicores);
            if (estate.hasGuarantees(site)) {
                levels.forEach(level -> each.accept(load(held, Guarantees.ownPool(site, level.name())), millicores));
            }
        });
        placement.reserved().thousandths().forEach((stock, amount) -> each.accept(load(wanted, stock), amount));
        Placement.Reserved needs = placement.needs(line.query());
        for (TenantLimit level : levels) {
            each.accept(load(wanted, Quota.CORES.resourceName(level.name())), sum(needs.millicores()));
            each.accept(load(wanted, Quota.BANDWIDTH.resourceName(level.name())), sum(needs.kbps()));
            for (String name : level.maxResources().keySet()) {
                each.accept(
                        load(wanted, NamedResources.quotaName(name, level.name())),
                        NamedResources.thousandthsAsked(line.query(), name));
            }
            if (level.maxRunning() != null) {
                each.accept(load(wanted, Quota.RUNNING.resourceName(level.name())), 1);
            }
        }
    }

    private Tenant tenantOf(TraceLine line) {
        return estate.tenants().of(line.query().tenant());
    }

    private static long sum(Map<String, Long> amounts) {
        return amounts.values().stream().mapToLong(Long::longValue).sum();
    }

    private void add(Map<String, Load> loads, String resource, TraceLine line, double atS, long amount) {
        BillingPeriod period = BillingPeriod.of(resource);
        load(loads, resource).add(atS, period == null ? atS + line.runsS() : endOf(period, atS), amount);
    }

    private double endOf(BillingPeriod period, double atS) {
        long nowMs = Math.round((originS + atS) * 1e3);
        long midnightMs = Math.floorDiv(nowMs, DAY_MS) * DAY_MS;
        while (period.at(midnightMs) == period.at(nowMs)) {
            midnightMs += DAY_MS;
        }
        return midnightMs / 1e3 - originS;
    }

    private static Load load(Map<String, Load> loads, String resource) {
        return loads.computeIfAbsent(resource, name -> new Load());
    }
}
