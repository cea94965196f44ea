package dev.tollgate.spare;

/** Anyone can state any value, so a part of all spare capacity goes to the tenants in equal parts, whatever their ranks. Where tenants have weights, all of it goes by those. */
public final class FairPart {
    /** More would be fairer, and would miss more value: see journal/fair-spare.md. */
    public static final double OF_SPARE = 0.25;

    private FairPart() {}

    /** One tenant's. A tenant that is alone needs none. */
    public static double of(long spare, int tenants) {
        return tenants < 2 ? 0 : OF_SPARE * spare / tenants;
    }
}
