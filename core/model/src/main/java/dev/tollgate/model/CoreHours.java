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
    public static long planned(Query query) {
        return query.replaces() != null ? 0 : ofPlan(query);
    }

    /** The same at any speed. */
    public static long ofPlan(Query query) {
        return Math.min(Estate.UNLIMITED / 4, Math.round(query.cores() * 1000 * query.durationS()));
    }
}
