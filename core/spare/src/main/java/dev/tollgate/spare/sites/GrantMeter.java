package dev.tollgate.spare.sites;

/** What one site has granted one query of its cores, above the floor. */
public final class GrantMeter {
    /** Each note is an event for ever, and a killed agent loses what it has not told. So they come at a tenth of the query's age. */
    private static final long SHORTEST_GAP = 5_000_000;

    private static final long LONGEST_GAP = 60_000_000;

    private final long startedAt;
    private long toldAt;
    private long countedAt;
    private double millicores;
    private double millicoreS;

    public GrantMeter(long now) {
        startedAt = now;
        toldAt = now;
        countedAt = now;
    }

    /** From now on. */
    public void grant(double next, long now) {
        millicoreS += millicores * (double) Math.max(0, now - countedAt) / 1e6;
        countedAt = now;
        millicores = next;
    }

    public boolean isDue(long now) {
        return now - toldAt >= Math.max(SHORTEST_GAP, Math.min(LONGEST_GAP, (now - startedAt) / 10));
    }

    /** The whole millicore-seconds that it has counted since the last call. */
    public long take(long now) {
        long whole = (long) millicoreS;
        millicoreS -= (double) whole;
        toldAt = now;
        return whole;
    }
}
