package dev.tollgate.trino;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a {@link SiteWatch} knows of one lease and its query. Only that watch uses it, under its lock. */
final class Run {
    final String id;
    final String user;

    /** When it was last posted, or was taken over. */
    long sinceNanos;

    /** When Tollgate was last asked whether the lease has been cancelled. */
    long checkedNanos;

    /** Null until it has been taken over. */
    RouterLeases.@Nullable Held lease;

    /** Trino's ID, once the query has been seen. */
    @Nullable
    String queryId;

    /** These three are null for one that was taken over, and the first digest also once an heir has had the lease. */
    StartGate.@Nullable Pass pass;

    @Nullable
    String digest;

    @Nullable
    String sqlDigest;

    /** Whether Trino seems to have failed it without its trace token. */
    boolean failedUnmarked;

    /** A later post of the same statement, which gets this lease if this one does not start. */
    @Nullable
    CompletableFuture<@Nullable String> heir;

    /** While it is taken over: whether a call is open, whether one has failed, and until when it surely has a lease. */
    boolean resuming;

    boolean resumeFailed;
    long surelyHeldUntilNanos;

    /** Why the query must be killed, if it must. */
    @Nullable
    String doom;

    /** Whether it has lost its spare, so that its lease must end as cancelled. */
    boolean preempted;

    /** Whether it was missing from the last list, and since when. */
    boolean over;

    long overNanos;

    /** Whether Trino has listed it as ended. */
    boolean endListed;

    /** Whether the cluster is being tested for hiding it, and when that may next be done. */
    boolean testing;

    long testDueNanos;

    Run(String id, String user, long nowNanos) {
        this.id = id;
        this.user = user;
        sinceNanos = nowNanos;
        checkedNanos = nowNanos;
        testDueNanos = nowNanos;
    }

    void leaveGate() {
        if (pass != null) {
            pass.leave();
        }
    }
}
