package dev.tollgate.pricing;

/**
 * What each tenant's queries usually offer. Anyone can state any value, so to one tenant the others' values count for at
 * most a few times its own. A tenant that states huge ones then gets the room that it asks for, and cannot keep the rest idle.
 */
final class TenantValues {

    private final Tuning tuning;
    private final UsualValue all;
    private final ByTenant<UsualValue> byTenant;

    TenantValues(Tuning tuning, UsualValue all) {
        this.tuning = tuning;
        this.all = all;
        byTenant = new ByTenant<>(() -> new UsualValue(tuning));
    }

    void add(String tenant, double value) {
        byTenant.forUpdate(tenant).add(value);
    }

    /**
     * The share of the prices that a query pays. It rises with a value above its tenant's mean, or a tenant could earn a
     * discount with worthless queries, which get none themselves. Changes nothing, so planners may call it side by side.
     */
    double shareOfPrices(String tenant, double value) {
        double bar = all.mean() / tuning.mostTenantMultiple();
        return value >= bar || value < UsualValue.LEAST ? 1 : Math.min(1, Math.max(value, meanOf(tenant)) / bar);
    }

    /** A value that covers the excess, though the charge in it may rise with the value. */
    double valueNeeded(String tenant, double value, double excess, double charge) {
        return excess <= meanOf(tenant) ? excess : excess + charge * (1 / shareOfPrices(tenant, value) - 1);
    }

    private double meanOf(String tenant) {
        UsualValue own = byTenant.get(tenant);
        return own == null ? 0 : own.mean();
    }
}
