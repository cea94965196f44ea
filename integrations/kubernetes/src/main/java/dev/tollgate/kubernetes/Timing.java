package dev.tollgate.kubernetes;

import io.fabric8.kubernetes.api.model.batch.v1.Job;
import org.jspecify.annotations.Nullable;

/**
 * How long a Job's lease is, and how long before its end the pods must be told to stop.
 *
 * <pre>
 *   renewal due      suspended by the controller      deadline on the Job             lease ends
 *        |---- outage ----|----------- notice -----------|- deletion -|- grace -|- slack -|
 * </pre>
 *
 * @param deletionS what Kubernetes needs for the pods of a wide Job, since it deletes only so many a second
 */
record Timing(int outageS, long graceS, long deletionS) {
    /** For Kubernetes to delete a few pods, for their kubelets to hear of it, and for the dates to differ. */
    private static final int SLACK_S = 5;

    private static final int LEAST_NOTICE_S = 3;

    /** max_run_s counts from the admission, and a change of leader can come between that and the start. */
    private static final int LATE_START_S = 30;

    static Timing of(Job job, Settings settings) {
        long deletionS = Timetable.deletionS(Jobs.podsAtOnce(job), settings.kubeApiQps());
        return new Timing(settings.outageS(), Jobs.graceS(job), deletionS);
    }

    /** The client renews with two thirds left. */
    long leaseS() {
        return (3 * (outageS + noticeS() + stopS()) + 1) / 2;
    }

    long noticeS() {
        return Math.max(LEAST_NOTICE_S, outageS / 10);
    }

    /** Whether a Job with so much of its lease left must be suspended now. */
    boolean isRunningOut(double remainingS) {
        return remainingS <= noticeS() + stopS();
    }

    /** Whether pods that start with so much of the lease left could not even be stopped within it. */
    boolean isTooShort(double remainingS) {
        return remainingS <= stopS() + 1;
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
        return Math.max(1, (long) (ranS + remainingS - stopS()));
    }

    /** How far the {@link Timetable} may bring a deadline forward. The Job must still outlast a change of leader. */
    long mostEarlyS(double untilDeadlineS) {
        return Math.max(0, Math.min(outageS - Settings.LEAST_OUTAGE_S, (long) untilDeadlineS / 2));
    }

    /** With so little left, a deadline that was brought forward is put back, so that it fails no Job whose lease is sound. */
    long lastCallS() {
        return Math.max(LEAST_NOTICE_S, noticeS() / 4);
    }

    private long stopS() {
        return deletionS + graceS + SLACK_S;
    }
}
