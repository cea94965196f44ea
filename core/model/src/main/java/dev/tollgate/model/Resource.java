package dev.tollgate.model;

/**
 * Something that can be reserved, in whole millicores, kbit/s, thousandths of a named resource, queries or millionths of a dollar.
 *
 * @param from the index of the site where a link starts, the site itself for compute, a named resource or a pool, or else -1
 * @param to likewise, where a link ends
 * @param capacity what new reservations must stay within
 * @param owner the index of the cell that owns it
 */
public record Resource(
        String name, Kind kind, int from, int to, long capacity, double usdPerGb, double rttMs, int owner) {
    /** A tenant's quota is a resource too, so that loans keep it exact across cells. */
    public enum Kind {
        COMPUTE,
        LINK,
        QUOTA,
        /** A site's stock of one of the {@link NamedResources}. It answers whenever its site does, so it is not probed. */
        NAMED
    }

    /** A site's cores, or one of its named resources. Lost workers take their share of both. */
    public boolean isOnServers() {
        return kind == Kind.COMPUTE || kind == Kind.NAMED;
    }

    /** A part of a site: see {@link Guarantees}. */
    public boolean isPool() {
        return kind == Kind.QUOTA && from != Estate.NONE;
    }

    /** A cap on a tenant's bill: see {@link BillingPeriod}. */
    public boolean isBudget() {
        return kind == Kind.QUOTA && BillingPeriod.of(name) != null;
    }

    /** A cap on what a tenant holds at once, over the whole estate. */
    public boolean isTenantQuota() {
        return kind == Kind.QUOTA && !isPool() && !isBudget();
    }

    public static String linkName(String from, String to) {
        return from + ">" + to;
    }

    public static String coreQuotaName(String tenant) {
        return Quota.CORES.resourceName(tenant);
    }

    public static String bandwidthQuotaName(String tenant) {
        return Quota.BANDWIDTH.resourceName(tenant);
    }
}
