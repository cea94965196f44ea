package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Answer;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.TenantLimit;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * No tenant passes its caps on leases and bills, counting every cell's admissions, a lost cell's too. And the holders
 * of other tenants always leave it its guaranteed cores.
 */
public final class TenantPromisesKept implements Invariant {
    private record Budget(String name, long period) {}

    private record Division(long millicores, Map<String, Long> guarantees, Map<String, String> parents) {
        static Division of(String site, Estate estate) {
            int index = estate.siteIndex(site);
            return new Division(
                    index == Estate.NONE ? 0 : estate.site(index).millicores(),
                    Holdings.guaranteesAt(site, estate.topology()),
                    estate.topology().tenants().stream()
                            .filter(tenant -> tenant.parent() != null)
                            .collect(Collectors.toMap(TenantLimit::name, tenant -> requireNonNull(tenant.parent()))));
        }
    }

    private final Capacities capacities;
    private final Holders holders;
    private final Dates dates;
    private final Bills bills;
    private final Map<Budget, Long> spent = new HashMap<>();

    TenantPromisesKept(Capacities capacities, Bills bills, Holders holders, Dates dates) {
        this.capacities = capacities;
        this.holders = holders;
        this.dates = dates;
        this.bills = bills;
        capacities.onNewQuota(name -> spent.keySet().removeIf(budget -> budget.name.equals(name)));
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Admit admit) {
            ClusterConfig config = capacities.estateOf(cell).charter();
            Holdings.levelsOf(admit.query().tenant(), config.topology()).forEach(tenant -> {
                Holders.Holder shrunk = holders.shrunkBy(admit);
                if (shrunk == null || admit.query().leaseS() > shrunk.query.leaseS() + 1e-3) {
                    check(admit, "max_lease_s", admit.query().leaseS(), tenant.maxLeaseS());
                }
                if (shrunk == null || admit.decision().placement().usd() > shrunk.usd * (1 + 1e-6) + 2e-6) {
                    check(admit, "max_query_usd", admit.decision().placement().usd(), tenant.maxQueryUsd());
                }
            });
        }
        Bills.Bill bill = bills.of(cell, event);
        bill.byBudget().forEach((budget, amount) -> spend(bill.name(), budget, amount));
    }

    @Override
    public void delivered(Answer answer, long sentAt) {
        Holders.Holder holder = holders.runningOn(answer);
        if (holder != null && holder.estate.hasGuarantees()) {
            holder.held.keySet().stream().filter(holder.estate::hasGuarantees).forEach(this::checkGuarantees);
        }
    }

    private void check(Event.Admit admit, String field, double amount, @Nullable Double cap) {
        if (cap != null && amount > cap * (1 + 1e-6)) {
            throw new Violation(this, admit.id() + " has " + amount + ", above its " + field + " of " + cap);
        }
    }

    private void spend(String id, String budget, long bill) {
        long period = requireNonNull(BillingPeriod.of(budget)).at(dates.msOf(id));
        long total = spent.merge(new Budget(budget, period), bill, Long::sum);
        long limit = capacities.limitFor(id, budget);
        if (total > limit) {
            throw new Violation(
                    this, id + " takes " + budget + " to " + total + " millionths of a dollar, of " + limit);
        }
    }

    /** What tenants hold beyond their own guarantees must fit the rest. A change binds only later queries. */
    private void checkGuarantees(String site) {
        Division division = new Division(0, Map.of(), Map.of());
        long since = 0;
        for (Estate version : capacities.versionsSince(0)) {
            if (!Division.of(site, version).equals(division)) {
                division = Division.of(site, version);
                since = version.charter().version();
            }
        }
        Map<String, Long> counted = new TreeMap<>();
        Map<String, Long> unused = new HashMap<>(division.guarantees);
        long beyondOwn = 0;
        for (Holders.Holder holder : holders.running()) {
            if (holder.estate.charter().version() >= since) {
                long left = holder.held(site);
                counted.merge(holder.query.tenant(), left, Long::sum);
                for (TenantLimit level : Holdings.levelsOf(holder.query.tenant(), holder.estate.topology())) {
                    long drawn = Math.min(left, unused.getOrDefault(level.name(), 0L));
                    unused.merge(level.name(), -drawn, Long::sum);
                    left -= drawn;
                }
                beyondOwn += left;
            }
        }
        Map<String, Long> guarantees = division.guarantees;
        long shared = division.millicores
                - guarantees.values().stream().mapToLong(Long::longValue).sum();

        if (!guarantees.isEmpty() && beyondOwn > Math.max(0, shared)) {
            throw new Violation(this, "holders may use " + counted + " at " + site + ", which has " + division);
        }
    }
}
