package dev.tollgate.replica.raft.peers;

/**
 * What a replica says of its machine's cores. Waits cannot compare a leader with a follower, since a busy process waits longer
 * on the same machine. What each could get is the same in either role.
 *
 * @param place equal for processes that run on the very same cores
 * @param used the cores that its process uses
 * @param obtainable those, and what it would get of the idle ones
 * @param stolenShare of the time for which the machine wanted its cores, the share that its host withheld
 * @param leaderLostShare the share of the time in which the thread that leads had work and no core
 */
public record CoreSupply(long place, double used, double obtainable, double stolenShare, double leaderLostShare) {
    /** A leader's traffic also keeps the kernel busy, so on equal machines a follower seems to have up to 1.3 times as much. */
    private static final double FAR_MORE_TIMES = 1.5;

    private static final double MORE_TIMES = 1.25;

    /** A thread is no quicker for having more idle cores beside it. */
    private static final double MOST_ADDED_THEFT = 0.1;

    /** A leader that needs more of what it can get than this has queues. */
    private static final double COMFORTABLE_SHARE = 0.6;

    /** A scheduler finds this much even on a machine that is never idle. */
    private static final double ALWAYS_OBTAINABLE = 0.2;

    private static final double WEIGHT_OF_LATEST = 0.25;

    /** A host's good second says little about its next. */
    private static final double WEIGHT_OF_A_RISE = 0.1;

    public boolean hasFarMoreThan(CoreSupply other) {
        return exceeds(other, FAR_MORE_TIMES) && stolenShare <= other.stolenShare + MOST_ADDED_THEFT;
    }

    public boolean hasMoreThan(CoreSupply other) {
        return exceeds(other, MORE_TIMES);
    }

    /** Whether the other would be short of cores if it had this one's work. */
    public boolean wouldStarve(CoreSupply other) {
        return hasMoreThan(other) && used > Math.max(ALWAYS_OBTAINABLE, COMFORTABLE_SHARE * other.obtainable);
    }

    private boolean exceeds(CoreSupply other, double times) {
        return place != other.place && obtainable > times * other.obtainable;
    }

    public CoreSupply smoothedWith(CoreSupply latest) {
        double weight = latest.obtainable > obtainable ? WEIGHT_OF_A_RISE : WEIGHT_OF_LATEST;
        return new CoreSupply(
                latest.place,
                used + WEIGHT_OF_LATEST * (latest.used - used),
                obtainable + weight * (latest.obtainable - obtainable),
                stolenShare + WEIGHT_OF_LATEST * (latest.stolenShare - stolenShare),
                latest.leaderLostShare);
    }
}
