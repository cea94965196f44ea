package dev.tollgate.admission.liveness;

import dev.tollgate.admission.attempts.Booking;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Resource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** What a leader has asked of one site or directed link, and what has come back. */
final class Watch {
    /** An echo that is later than the fastest by this much may have been lost with its tour. */
    private static final long TOUR_PATIENCE = 150 * Timeline.MILLISECOND;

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
    boolean wanted;

    /** A tour may be lost anywhere on its way, so only probes that were sent straight here count towards a silence. */
    long silentSince = Timeline.NEVER;

    private long straightNonce = Timeline.LONG_AGO;
    private long unansweredSince = Timeline.NEVER;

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

    void sentOnTour(long nonce, long now) {
        wanted = false;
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
        unansweredSince = nonce == sentNonce ? Timeline.NEVER : now;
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
