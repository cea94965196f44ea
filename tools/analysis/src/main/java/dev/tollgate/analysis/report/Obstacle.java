package dev.tollgate.analysis.report;

import dev.tollgate.analysis.billing.Totals;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.CoreHours;
import java.util.Map;

/**
 * Something that stood in the way of queries. Amounts are in cores, Gbit/s, dollars or seconds.
 *
 * @param name a site, a tenant, or {@code a<>b} for both directions of a link
 * @param blame the refused value. A rejection shares it among the resources that it names.
 * @param needed the most that a query asked of it and could never have had, or else 0
 * @param wanted the size at which all that it refused would have fitted beside all that it held
 * @param contended whether it slowed a query, or refused one that would have fitted alone
 * @param peakUse for guarantees, the most cores that each of their tenants held at the site
 */
record Obstacle(
        Kind kind,
        String name,
        double capacity,
        long refused,
        double blame,
        double needed,
        double wanted,
        boolean contended,
        Map<String, Double> peakUse) {
    static final String BOTH_WAYS = "<>";

    static Obstacle of(Totals.Overrun overrun) {
        return new Obstacle(
                overrun.period() == BillingPeriod.DAY ? Kind.DAILY_BUDGET : Kind.MONTHLY_BUDGET,
                overrun.tenant(),
                overrun.budgetUsd(),
                0,
                overrun.refusedValue(),
                0,
                overrun.wantedUsd(),
                true,
                Map.of());
    }

    /** One refusal by a limit on each of a tenant's queries. */
    static Obstacle ofCap(Kind kind, String tenant, double cap, double value) {
        return new Obstacle(kind, tenant, cap, 1, value, 0, 0, false, Map.of());
    }

    boolean isSameAs(Obstacle other) {
        return kind == other.kind && name.equals(other.name);
    }

    /** Whether it would refuse some query even on an idle estate. */
    boolean refusesAlone() {
        return needed > 0 || !contended;
    }

    Obstacle wanting(double size) {
        return new Obstacle(kind, name, capacity, refused, blame, needed, size, contended, peakUse);
    }

    /** With the further refusals of the same obstacle. */
    Obstacle plus(Obstacle more) {
        return new Obstacle(
                kind,
                name,
                capacity,
                refused + more.refused,
                blame + more.blame,
                Math.max(needed, more.needed),
                Math.max(wanted, more.wanted),
                contended || more.contended,
                peakUse);
    }

    enum Kind {
        SITE(1e3),
        LINK(1e6),
        CORE_QUOTA(1e3),
        BANDWIDTH_QUOTA(1e6),
        RUNNING_QUOTA(1),
        /** A site's stock of a named resource, under a name such as {@code fra/memory_gb}. */
        RESOURCE(1e3),
        /** Under a name such as {@code ml/gpus}. */
        RESOURCE_QUOTA(1e3),
        DAILY_BUDGET(1e6),
        MONTHLY_BUDGET(1e6),
        CORE_HOURS(CoreHours.UNITS_PER_HOUR),
        BILL_CAP(1),
        LEASE_CAP(1),
        RUN_CAP(1),
        /** The cores of a site that stand idle, since they are guaranteed to other tenants. */
        GUARANTEES(1e3);

        /** The ledger's units in one core, Gbit/s or dollar. */
        final double scale;

        Kind(double scale) {
            this.scale = scale;
        }

        boolean isBudget() {
            return this == DAILY_BUDGET || this == MONTHLY_BUDGET || this == CORE_HOURS;
        }
    }
}
