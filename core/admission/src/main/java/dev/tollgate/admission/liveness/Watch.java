package dev.tollgate.admission.liveness;

import dev.tollgate.admission.attempts.Booking;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Resource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a leader has asked of one site or directed link, and what has come back. */
final class Watch {
    /** An echo that is later than the fastest by this much may have been lost with its tour. */
    private static final long TOUR_PATIENCE = 150 * Timeline.MILLISECOND;

    /** What a hub has failed to prove is kept from hubs for this long, and then four times as long each time. */
    private static final long SHORTEST_SHUNNING = 500 * Timeline.MILLISECOND;

    private static final long LONGEST_SHUNNING = 64 * Timeline.SECOND;

    /** What an agent is taken to need to pass a probe on. */
    private static final long AT_EACH_STOP = Timeline.MILLISECOND / 2;

    final ResourceState state;
    final boolean isSite;

    // The sites at its ends, which are the same for a site.
    final int from;
    final int to;

    /** Of a site, the links that leave it. */
    final List<Watch> links = new ArrayList<>(0);

    final Deque<Booking> waiting = new ArrayDeque<>();
    long sentNonce = Timeline.LONG_AGO;
    long provenNonce = Timeline.LONG_AGO;
    long fastestEcho = Timeline.NEVER;
    long awaitedAt = Timeline.LONG_AGO;

    /** Where it waits to be probed. */
    Rounds.@Nullable Lane lane;

    /** The site that may probe it for this leader. */
    @Nullable
    Watch hub;

    /** A tour may be lost anywhere on its way, so only probes that were sent straight here count towards a silence. */
    long silentSince = Timeline.NEVER;

    private long straightNonce = Timeline.LONG_AGO;
    private long unansweredSince = Timeline.NEVER;
    private long hubNonce = Timeline.LONG_AGO;
    private long shunsHubsUntil = Timeline.LONG_AGO;
    private long shunning = SHORTEST_SHUNNING;

    Watch(ResourceState state) {
        this.state = state;
        isSite = state.resource().kind() == Resource.Kind.COMPUTE;
        from = state.resource().from();
        to = state.resource().to();
    }

    void sentStraight(long nonce, long now) {
        sentOnTour(nonce, now);
        straightNonce = nonce;
        silentSince = Math.min(silentSince, now);
    }

    void sentByHub(long nonce, long now) {
        sentOnTour(nonce, now);
        hubNonce = nonce;
    }

    void sentOnTour(long nonce, long now) {
        lane = null;
        sentNonce = nonce;
        unansweredSince = Math.min(unansweredSince, now);
    }

    /** Whether only a queue can have delayed the echo of that probe. */
    boolean wasSentStraight(long nonce) {
        return nonce <= straightNonce;
    }

    void proven(long nonce, long now) {
        provenNonce = nonce;
        fastestEcho = Math.min(fastestEcho, now - nonce);
        silentSince = nonce >= straightNonce ? Timeline.NEVER : now;
        unansweredSince = nonce >= sentNonce ? Timeline.NEVER : now;
    }

    /** Even a late proof shows that the hub can reach it. */
    void foundByHub() {
        shunning = SHORTEST_SHUNNING;
    }

    void lostItsTour(long now) {
        if (hubNonce > provenNonce && now >= shunsHubsUntil) {
            shunsHubsUntil = now + shunning;
            shunning = Math.min(LONGEST_SHUNNING, 4 * shunning);
        }
    }

    boolean mayGoByHub(long now) {
        return isPrompt(now) && now >= shunsHubsUntil;
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isWantedIn(Rounds.Lane asked) {
        return lane == asked;
    }

    /** Of a link between those sites, how long a probe takes to cross it and be passed on. */
    long timeOver(Watch start, Watch end) {
        return Math.max(0, fastestEcho - (start.fastestEcho + end.fastestEcho) / 2) + AT_EACH_STOP;
    }

    /** Whether a tour may rely on it. */
    boolean isPrompt(long now) {
        return fastestEcho != Timeline.NEVER && !isOverdue(now) && state.reachable();
    }

    /** Whether nothing is on its way that could tell if it is silent. */
    boolean hasLostItsTour(long now) {
        return silentSince == Timeline.NEVER && isOverdue(now);
    }

    private boolean isOverdue(long now) {
        return unansweredSince != Timeline.NEVER && now - unansweredSince - TOUR_PATIENCE > fastestEcho;
    }
}
