package dev.tollgate.replay.baselines;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.replay.speeds.Needs;
import dev.tollgate.replay.speeds.RankedSharing;
import dev.tollgate.replay.speeds.Sharing;
import dev.tollgate.spare.Rank;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The ways in which a scheduler with no admission can divide its sites and links. */
public enum Baseline {
    FAIR,
    SMALLEST_FIRST,
    SITE_QUEUE;

    private static final double LEAST_VALUE = 1e-9;

    public static List<String> names() {
        return Arrays.stream(values()).map(Baseline::policyName).toList();
    }

    public static @Nullable Baseline named(String name) {
        int index = names().indexOf(name);
        return index < 0 ? null : values()[index];
    }

    public String policyName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    Sharing sharing(Estate estate) {
        return switch (this) {
            case FAIR -> new CentralSharing(estate, new FairShares());
            case SMALLEST_FIRST -> RankedSharing.ofBaseline(estate);
            case SITE_QUEUE -> new CentralSharing(estate, new SiteQueues());
        };
    }

    boolean slowsQueries() {
        return this != SITE_QUEUE;
    }

    /** Of equal ranks, the first to come goes first. */
    double rank(Placement.Reserved needs, double plannedS, double value, Estate estate) {
        return switch (this) {
            case FAIR -> Rank.of(needs, 1, 1, estate);
            case SMALLEST_FIRST ->
                plannedS * sumOfShares(new Needs(needs, estate), estate) / Math.max(LEAST_VALUE, value);
            case SITE_QUEUE -> 0;
        };
    }

    private static double sumOfShares(Needs needs, Estate estate) {
        double sum = 0;
        for (int index = 0; index < needs.count(); index++) {
            long capacity = estate.resource(needs.resource(index)).capacity();
            sum += (double) needs.amount(index) / Math.max(1, capacity);
        }
        return sum;
    }
}
