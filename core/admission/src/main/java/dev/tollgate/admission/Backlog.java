package dev.tollgate.admission;

/**
 * Says whose fault a backlog is. A delay cannot: a pause, a full log or another tenant's long plan holds up every tenant
 * alike. So blame goes by how much of the backlog is the tenant's own.
 */
public final class Backlog {
    /** Many tenants with a modest amount each can still flood a cell. */
    private static final int MODEST_AMOUNTS_IN_A_FLOOD = 5;

    private Backlog() {}

    /**
     * A tenant with under half the mean is never to blame. Nor is one with under a modest amount, unless many such make
     * a flood.
     *
     * @param tenants those that have any of the total
     */
    public static boolean blames(long own, long total, int tenants, long modest) {
        return 2 * own * tenants >= total && (own >= modest || total > MODEST_AMOUNTS_IN_A_FLOOD * modest);
    }
}
