package dev.tollgate.model;

/** A tenant's {@code max_daily_core_hours} is a daily budget, in millicore-seconds. */
public final class CoreHours {
    public static final double UNITS_PER_HOUR = 3.6e6;

    /** How far past what is paid a holder may be promised. It leaves a group's longest lease the time to pay. */
    public static final long CREDIT_MS = 75_000;

    /** A tenant uses no more than its budget and this long of its reserved cores: the credit, and the time between counts. */
    public static final long MARGIN_S = 90;

    /** The same for spare, which a site tells up to a minute late. */
    public static final long SPARE_MARGIN_S = MARGIN_S + 60;

    /** It covers the default lease of a Kubernetes Job. */
    private static final double LONGEST_DEPOSIT_S = 1200;

    /** As a share of the budget. */
    private static final double LARGEST_DEPOSIT = 0.1;

    private static final String PREFIX = "core-hours-day:";

    private CoreHours() {}

    public static String budgetName(String tenant) {
        return PREFIX + tenant;
    }

    /** One that has moved keeps its name, behind a version and a slash. */
    public static boolean isBudget(String resource) {
        return resource.startsWith(PREFIX, resource.startsWith("v") ? resource.indexOf('/') + 1 : 0);
    }

    /** What a query that replaces none pays at admission. A replacement's payment depends on the old query. */
    public static long planned(Query query, Estate estate) {
        return query.replaces() != null ? 0 : inAdvance(query, estate);
    }

    /** Its plan, at any speed, or its deposit if that is more. */
    public static long inAdvance(Query query, Estate estate) {
        long plan = Math.min(Estate.UNLIMITED / 4, Math.round(query.cores() * 1000 * query.durationS()));
        return Math.max(plan, deposit(query, estate));
    }

    /**
     * The credit alone would cut a long lease short as its plan ends, though the budget is far from spent. So this much stays paid
     * ahead. Other queries cannot use it meanwhile, so it is kept small.
     */
    public static long deposit(Query query, Estate estate) {
        if (!hasLongLease(query) || !estate.has(Capability.PAID_PROMISES)) {
            return 0;
        }
        double deposit =
                query.cores() * 1000 * Math.min(LONGEST_DEPOSIT_S, query.leaseS() - GroupRound.LONGEST_LEASE_S);
        for (TenantLimit level : estate.tenants().of(query.tenant()).levels()) {
            if (level.maxDailyCoreHours() != null) {
                deposit = Math.min(deposit, LARGEST_DEPOSIT * level.maxDailyCoreHours() * UNITS_PER_HOUR);
            }
        }
        return Math.min(Estate.UNLIMITED / 4, Math.round(deposit));
    }

    public static boolean hasLongLease(Query query) {
        return query.leaseS() * 1000 > CREDIT_MS;
    }
}
