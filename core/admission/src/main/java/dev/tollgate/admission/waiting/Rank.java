package dev.tollgate.admission.waiting;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.attempts.Attempt;

/**
 * Which of two queries has room first: the lower rank. It orders a crowd of arrivals, each tenant's waiting queries, the
 * tenants in a line, and the bids for a hold.
 *
 * @param load the core-seconds that its tenant would have running, for each unit of value. It is 0 where tenants do not
 *     compete: within one tenant, and between bids, since holds exist for the queries that their load puts last.
 * @param startBy when its wait is over, or its deadline can no longer be met
 * @param ticket the stamp of its arrival, which no other query of its leader has
 */
public record Rank(double load, double value, long startBy, long ticket) implements Comparable<Rank> {
    /** Among queries that arrive together, only their own work counts. */
    public static Rank onArrival(Attempt attempt) {
        return of(attempt).withLoad(workOf(attempt.cores, attempt.expectedS) / attempt.value);
    }

    static Rank of(Attempt attempt) {
        return new Rank(0, attempt.value, attempt.waitsUntil, attempt.arrivedAt);
    }

    static Rank of(Message.Bid bid) {
        return new Rank(0, bid.value(), bid.startBy(), bid.ticket());
    }

    /** Never 0, so that value still ranks queries of no cores. */
    static double workOf(double cores, double expectedS) {
        return (cores + 1e-3) * expectedS;
    }

    Rank withLoad(double other) {
        return new Rank(other, value, startBy, ticket);
    }

    /** A hold that changes hands wastes the time for which its room stood idle. So a better rank alone does not take it. */
    boolean displaces(Rank holder) {
        return value > holder.value;
    }

    @Override
    public int compareTo(Rank other) {
        int order = Double.compare(load, other.load);
        order = order != 0 ? order : Double.compare(other.value, value);
        order = order != 0 ? order : Long.compare(startBy, other.startBy);
        return order != 0 ? order : Long.compare(ticket, other.ticket);
    }
}
