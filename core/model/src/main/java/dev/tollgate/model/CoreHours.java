package dev.tollgate.model;

/** A tenant's {@code max_daily_core_hours} is a daily budget, in millicore-seconds. */
public final class CoreHours {
    public static final double UNITS_PER_HOUR = 3.6e6;

    private static final String PREFIX = "core-hours-day:";

    private CoreHours() {}

    public static String budgetName(String tenant) {
        return PREFIX + tenant;
    }

    /** One that has moved keeps its name, behind a version and a slash. */
    public static boolean isBudget(String resource) {
        return resource.startsWith(PREFIX, resource.startsWith("v") ? resource.indexOf('/') + 1 : 0);
    }

    /** The same at any speed. A replacement takes over what is left of the old query's plan instead. */
    public static long planned(Query query) {
        return query.replaces() != null
                ? 0
                : Math.min(Estate.UNLIMITED / 4, Math.round(query.cores() * 1000 * query.durationS()));
    }
}
