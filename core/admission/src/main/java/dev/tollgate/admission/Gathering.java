package dev.tollgate.admission;

import dev.tollgate.placement.Pricing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Queries of a burst, collected so that the room goes to those that make the most of it, and not to the earliest. Most are
 * let go after one short round. The marginal ones stay for more rounds, in which it shows how large the burst is.
 */
final class Gathering {
    private static final long LONGEST_ROUND = 100 * Timeline.MILLISECOND;
    /** A round ends early once nothing has come for this long. */
    private static final long LULL = 20 * Timeline.MILLISECOND;
    /** With only marginal queries left. */
    private static final long QUIET_ROUND = 50 * Timeline.MILLISECOND;

    private static final long LONGEST_STAY = 800 * Timeline.MILLISECOND;
    /** At most this share of all arrivals stays on, so the median wait does not notice. */
    private static final double STAYING_SHARE = 0.3;

    private static final double MOST_SAVINGS = 10_000;

    private static final class Member {
        final Attempt attempt;
        final Pricing.Offer offer;
        final double bulk;
        boolean stayed;

        Member(Attempt attempt, Pricing pricing) {
            this.attempt = attempt;
            offer = new Pricing.Offer(attempt.query, attempt.value);
            bulk = pricing.bulk(offer);
        }
    }

    private final LeaderContext term;
    private final Timeline time;
    private List<Member> members = new ArrayList<>();
    private long latestEnd = Timeline.NEVER;
    private long endsAt = Timeline.NEVER;
    private double savings;

    Gathering(LeaderContext term) {
        this.term = term;
        time = term.time();
    }

    /** Hears of every arrival, and returns whether it keeps this one. */
    boolean takes(Attempt attempt) {
        savings = Math.min(MOST_SAVINGS, savings + STAYING_SHARE);
        if (latestEnd == Timeline.NEVER && !term.pricing().isCrowded()) {
            return false;
        }
        members.add(new Member(attempt, term.pricing()));
        latestEnd = Math.min(latestEnd, time.now() + LONGEST_ROUND);
        endsAt = Math.min(latestEnd, time.now() + LULL);
        return true;
    }

    long roundEndsAt() {
        return endsAt;
    }

    /** Returns those that are to be planned now, the least bulky first. */
    List<Attempt> endRound() {
        members.sort(Comparator.comparingDouble(member -> member.bulk));
        term.pricing().gathered(members.stream().map(member -> member.offer).toList(), term.stocks(), time.nowS());
        List<Attempt> leaving = new ArrayList<>();
        List<Member> staying = new ArrayList<>();
        for (Member member : members) {
            if (mayStay(member) && term.pricing().isMarginal(member.offer)) {
                savings -= member.stayed ? 0 : 1;
                member.stayed = true;
                // The stay comes out of its time for probes and loans, so its decision is no later than any other's.
                member.attempt.deadline = member.attempt.waitsUntil + Pipeline.SECURING_TIME;
                staying.add(member);
            } else {
                leaving.add(member.attempt);
            }
        }
        members = staying;
        latestEnd = Timeline.NEVER;
        endsAt = members.isEmpty() ? Timeline.NEVER : time.now() + QUIET_ROUND;
        return leaving;
    }

    /** It must keep the time for one probe. */
    private boolean mayStay(Member member) {
        long longest =
                Math.min(LONGEST_STAY, Pipeline.SECURING_TIME - term.patience().limit() - LONGEST_ROUND);
        return time.now() - member.attempt.arrivedAt < longest && (member.stayed || savings >= 1);
    }
}
