package dev.tollgate.admission.liveness;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Parts;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Silences;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.LoanRule;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** Tells others' silence from this leader's own deafness, so that a busy leader calls no healthy site unreachable. */
public final class StallDetector {
    /** A leader that is kept from its work for this long cannot tell the two apart. */
    private static final long STALL = 250 * Timeline.MILLISECOND;

    private static final long MEMORY = 2 * Timeline.SECOND;

    /** What stays silent through this many reviews, in which others answered promptly, is down however busy the leader. */
    private static final int REVIEWS_UNTIL_DOWN = 20;

    /** A site that has never answered a new leader has most likely died with the last, and been silent through the election. */
    private static final int REVIEWS_IN_AN_ELECTION = 10;

    private final Timeline time;
    private final ResourceStates states;
    private final Silences silences;

    /** By silent resource. */
    private final Map<Integer, Integer> silentReviews = new HashMap<>();

    /** By silent cell, for its quotas and pools. */
    private final Map<Integer, Integer> silentOwnerReviews = new HashMap<>();

    /** The times of the last reviews in which others answered promptly, as many as show that something is down. */
    private final Deque<Long> promptReviews = new ArrayDeque<>();

    private long reviewedAt;
    private long stalledAt = Timeline.LONG_AGO;
    private boolean echoesArePrompt;
    private int promptEchoes;
    private int lateEchoes;

    public StallDetector(LeaderContext context) {
        time = context.time();
        states = context.states();
        silences = context.silences();
        reviewedAt = time.now();
    }

    void heard(long roundTrip) {
        if (roundTrip > silences.limit()) {
            lateEchoes++;
        } else {
            promptEchoes++;
        }
    }

    void fellSilent(ResourceState site, boolean hasEverAnswered) {
        if (!hasEverAnswered && hearsOthers()) {
            silentReviews.merge(site.index, REVIEWS_IN_AN_ELECTION, Math::max);
        }
    }

    /** Whether most echoes come in time. To a leader that cannot keep up, every site seems silent. */
    public boolean hearsOthers() {
        return echoesArePrompt && time.now() - promptReviews.getLast() < 2 * STALL;
    }

    /**
     * If this call is late, or most echoes were, the delay is at this end. A queue counts too: its queries spend there
     * the time that would have let a hiccup pass.
     */
    public void review(long period, long queueDelay) {
        if (time.now() - reviewedAt > period + STALL || lateEchoes > promptEchoes || queueDelay > STALL) {
            stalledAt = time.now();
        }
        for (ResourceState state : states.sitesAndLinks()) {
            count(silentReviews, state.index, !state.reachable() || state.ownerSilent());
        }
        for (int cell = 0; cell < states.estate().cellCount(); cell++) {
            ResourceState[] owned = states.ownedBy(cell);
            count(silentOwnerReviews, cell, owned.length > 0 && owned[0].ownerSilent());
        }
        if (promptEchoes > lateEchoes) {
            promptReviews.add(time.now());
            if (promptReviews.size() > REVIEWS_UNTIL_DOWN) {
                promptReviews.remove();
            }
        }
        echoesArePrompt = promptEchoes > lateEchoes || (echoesArePrompt && lateEchoes == 0);
        reviewedAt = time.now();
        promptEchoes = 0;
        lateEchoes = 0;
    }

    private void count(Map<Integer, Integer> reviews, int subject, boolean silent) {
        if (silent && promptEchoes > lateEchoes) {
            reviews.merge(subject, 1, Integer::sum);
        } else if (!silent && !reviews.isEmpty()) {
            reviews.remove(subject);
        }
    }

    /** Room that is stranded with a silent cell goes by its age, since there may be too many quotas to count reviews for. */
    private boolean isDown(ResourceState state) {
        Resource resource = state.resource();
        return silentReviewsOf(state) >= REVIEWS_UNTIL_DOWN
                || (resource.kind() == Resource.Kind.LINK && (isDead(resource.from()) || isDead(resource.to())))
                || (promptReviews.size() == REVIEWS_UNTIL_DOWN && state.strandedSince() < promptReviews.element());
    }

    private boolean isDead(int site) {
        return deadAt(site) <= time.now();
    }

    private long deadAt(int site) {
        ResourceState state =
                site == Estate.NONE ? null : states.get(states.estate().compute(site));
        return state == null || state.reachable()
                ? Timeline.NEVER
                : time.now() + (REVIEWS_UNTIL_DOWN - silentReviewsOf(state)) * Parts.SWEEP_PERIOD;
    }

    /** Whether it cannot do without a site that is down, whatever else may only seem silent. */
    public boolean needsADeadSite(Query query) {
        return firstLossOf(query) <= time.now();
    }

    /** When that will be so, if the site stays silent and the others keep answering. */
    public long sureAt(Query query) {
        return hearsOthers() ? firstLossOf(query) : Timeline.NEVER;
    }

    private long firstLossOf(Query query) {
        return Silences.firstLossOf(query, site -> deadAt(states.estate().siteIndex(site)));
    }

    private int silentReviewsOf(ResourceState state) {
        return state.rule == LoanRule.SITE_OR_LINK && state.resource().kind() != Resource.Kind.NAMED
                ? silentReviews.getOrDefault(state.index, 0)
                : silentOwnerReviews.getOrDefault(state.resource().owner(), 0);
    }

    /** Whether a refusal as unreachable may be the fault of this leader's load, and so must not be recorded. */
    public boolean doubts(Decision.Rejection unreachable) {
        boolean stalled = time.now() - stalledAt < MEMORY || time.now() - reviewedAt > 2 * STALL;
        return stalled
                && (unreachable.blockedBy().isEmpty()
                        || unreachable.blockedBy().stream()
                                .anyMatch(blocker -> !isDown(states.named(blocker.resource()))));
    }
}
