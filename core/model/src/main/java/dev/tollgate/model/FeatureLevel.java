package dev.tollgate.model;

/**
 * Numbers the sets of records, requests and messages that a cluster may use. The level in force is part of the {@link
 * ClusterConfig}, and rises only once every replica and agent has reported that it can run the next.
 */
public final class FeatureLevel {
    /** The first release's stored data. Nothing is decided at this level, and it is left as soon as every cell runs. */
    public static final int ZERO = 0;

    /** The second release's. */
    public static final int ONE = 1;

    /** What the third release added. docs/upgrades.md lists it. */
    public static final int TWO = 2;

    /** The lowest that this build can run, which is the last release's. */
    public static final int OLDEST = ONE;

    /** The highest that this build can run, and the one at which it founds a cluster. */
    public static final int LATEST = TWO;

    private FeatureLevel() {}

    static void requireKnown(int level) {
        if (level > LATEST) {
            throw new InvalidInputException(
                    "feature_level",
                    "is " + level + ", but this release runs up to level " + LATEST
                            + ". A cluster cannot be downgraded once its level has risen. Run the later release.");
        }
    }
}
