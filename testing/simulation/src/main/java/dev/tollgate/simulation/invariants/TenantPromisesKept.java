package dev.tollgate.simulation.invariants;

import dev.tollgate.model.Event;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Over all cells' histories together, no tenant passes its caps on leases and bills, and the others always leave it its
 * guaranteed cores. It works from the events alone, and holds while the topology, the dates and the loans stay sound.
 */
public final class TenantPromisesKept implements Invariant {
    private record Live(String tenant, Map<String, Long> millicores) {}

    private final Topology promised;
    private final Map<String, Live> live = new HashMap<>();
    private final Map<String, Double> bills = new HashMap<>();

    public TenantPromisesKept(Topology promised) {
        this.promised = promised;
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Release release) {
            live.remove(release.id());
        } else if (event instanceof Event.Admit admit) {
            Placement placement = admit.decision().placement();
            live.put(
                    admit.id(),
                    new Live(admit.query().tenant(), placement.reserved().millicores()));
            promised.sites().forEach(this::checkGuarantees);
            promised.tenants().stream()
                    .filter(tenant -> tenant.name().equals(admit.query().tenant()))
                    .forEach(tenant -> checkCaps(tenant, admit, placement.usd()));
        }
    }

    private void checkCaps(TenantLimit tenant, Event.Admit admit, double usd) {
        LocalDate day = LocalDate.ofInstant(admit.time(), ZoneOffset.UTC);
        check(tenant, "max_lease_s", admit.query().leaseS(), tenant.maxLeaseS());
        check(tenant, "max_query_usd", usd, tenant.maxQueryUsd());
        check(tenant, "max_daily_usd", bills.merge(day + tenant.name(), usd, Double::sum), tenant.maxDailyUsd());
        String month = "month of " + day.withDayOfMonth(1) + tenant.name();
        check(tenant, "max_monthly_usd", bills.merge(month, usd, Double::sum), tenant.maxMonthlyUsd());
    }

    private void check(TenantLimit tenant, String field, double amount, @Nullable Double cap) {
        if (cap != null && amount > cap * (1 + 1e-6)) {
            throw new Violation(this, tenant.name() + " has " + amount + ", above its " + field + " of " + cap);
        }
    }

    /** Each tenant counts with what it holds or with its guarantee, whichever is more. */
    private void checkGuarantees(Site site) {
        Map<String, Long> counted = new HashMap<>();
        live.values()
                .forEach(one -> counted.merge(one.tenant, one.millicores.getOrDefault(site.name(), 0L), Long::sum));
        for (TenantLimit tenant : promised.tenants()) {
            double cores = tenant.guaranteedCores().getOrDefault(site.name(), 0.0);
            counted.merge(tenant.name(), Math.round(cores * 1000), Math::max);
        }
        if (counted.values().stream().mapToLong(Long::longValue).sum() > site.millicores()) {
            throw new Violation(this, "guaranteed_cores at " + site.name() + " are taken: " + counted);
        }
    }
}
