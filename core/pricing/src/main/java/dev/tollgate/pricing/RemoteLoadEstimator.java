package dev.tollgate.pricing;

import dev.tollgate.placement.AvailableCapacity;
import java.util.Arrays;

/**
 * Guesses what the other cells have done since their last news. They see the same prices as this cell, so their use of a
 * resource has probably changed in the same proportion as its own. Without that, all would rush to a cheap site until the
 * news caught up.
 */
final class RemoteLoadEstimator {
    private final Tuning tuning;
    /** By resource: this cell's use at about the time of the news. */
    private double[] earlierOwnUse = {};
    /** By resource: for each unit that this cell takes, the others are thought to take this many. */
    private double[] gains = {};

    /** By resource, from 0 to 1: how surely several cells would race for its last room. */
    private double[] contests = {};

    RemoteLoadEstimator(Tuning tuning) {
        this.tuning = tuning;
    }

    void resize(int resources) {
        earlierOwnUse = Arrays.copyOf(earlierOwnUse, resources);
        gains = Arrays.copyOf(gains, resources);
        contests = Arrays.copyOf(contests, resources);
    }

    /** @param unseenQueries how many come to the resource before this cell hears of them */
    void advance(int resource, AvailableCapacity room, double unseenQueries, double stalenessesElapsed) {
        double own = (double) room.ownUse(resource);
        double others = (double) room.used(resource) - own;
        // With only a few, this cell's own are too rare to say anything about the others'.
        double most = unseenQueries / tuning.herdQueries() - 1;
        double step = gains[resource] == 0 ? 1 : Math.min(1, stalenessesElapsed);
        earlierOwnUse[resource] += step * (own - earlierOwnUse[resource]);
        gains[resource] = Math.max(0, Math.min(most, others / Math.max(1, earlierOwnUse[resource])));
        contests[resource] = others > 0 ? Math.max(0, Math.min(1, unseenQueries - 1)) : 0;
    }

    double contest(int resource) {
        return contests[resource];
    }

    /** To be added to the use that is known. */
    double unseen(int resource, AvailableCapacity room) {
        return gains[resource] == 0 ? 0 : gains[resource] * ((double) room.ownUse(resource) - earlierOwnUse[resource]);
    }
}
