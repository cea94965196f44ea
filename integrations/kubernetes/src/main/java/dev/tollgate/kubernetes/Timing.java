package dev.tollgate.kubernetes;

import org.jspecify.annotations.Nullable;

/**
 * How long a Job's lease is, and how long before its end the pods must be told to stop.
 *
 * <pre>
 *   renewal due      suspended by the controller      deadline on the Job             lease ends
 *        |---- outage ----|----------- notice -----------|---- grace ----|-- slack --|
 * </pre>
 */
record Timing(int outageS, long graceS) {
    /** For Kubernetes to delete the pods, for their kubelets to hear of it, and for the dates to differ. */
    private static final int SLACK_S = 5;

    private static final int LEAST_NOTICE_S = 3;

    /** max_run_s counts from the admission, and a change of leader can come between that and the start. */
    private static final int LATE_START_S = 30;

    /** The client renews with two thirds left. */
    long leaseS() {
        return (3 * (outageS + noticeS() + graceS + SLACK_S) + 1) / 2;
    }

    long noticeS() {
        return Math.max(LEAST_NOTICE_S, outageS / 10);
    }

    /** Whether a Job with so much of its lease left must be suspended now. */
    boolean isRunningOut(double remainingS) {
        return remainingS <= noticeS() + graceS + SLACK_S;
    }

    /** Whether pods that start with so much of the lease left could not even be stopped within it. */
    boolean isTooShort(double remainingS) {
        return remainingS <= graceS + SLACK_S + 1;
    }

    /**
     * Whether it is the tenant's max_run_s that now shortens the lease. Such a Job is left to fail at its deadline, since
     * another attempt would be stopped at the same point.
     */
    boolean nearsLimit(@Nullable Double maxRunS, double ranS) {
        return maxRunS != null && isRunningOut(maxRunS - ranS - LATE_START_S);
    }

    /** The latest activeDeadlineSeconds by which Kubernetes itself has the pods gone before the lease ends. */
    long deadlineS(double ranS, double remainingS) {
        return Math.max(1, (long) (ranS + remainingS - graceS - SLACK_S));
    }
}
