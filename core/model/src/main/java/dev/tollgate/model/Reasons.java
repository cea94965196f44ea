package dev.tollgate.model;

/** Why a query is rejected. */
public final class Reasons {
    public static final String CONGESTED = "congested";
    public static final String NO_CAPACITY = "no_capacity";
    public static final String NEVER_FITS = "never_fits";
    public static final String UNREACHABLE = "unreachable";
    public static final String OVER_BUDGET = "over_budget";
    public static final String OVER_QUOTA = "over_quota";
    public static final String CANCELLED = "cancelled";
    public static final String NOT_HELD = "not_held";
    public static final String INTERNAL_ERROR = "internal_error";

    private Reasons() {}
}
