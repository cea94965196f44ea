package dev.tollgate.admission;

/** Hears where a leader's time goes, and what holds up each query. It changes no decision. */
public interface Tracer {
    Tracer NONE = new Tracer() {};

    /** A kind of work on the leader's thread. */
    enum Phase {
        REQUESTS,
        PLANNING,
        BOOKING,
        PROPOSING,
        APPLYING,
        RENEWALS,
        COMPLETIONS,
        LOANS_RECOUNT,
        LOANS_SETTLE,
        GOSSIP_HEAR,
        GOSSIP_SEND,
        PROBES,
        TICKS
    }

    /** What may happen to an undecided query. Later ones usually delay it more. */
    enum Step {
        BOOKED,
        AWAITS_LOAN,
        AWAITS_QUOTA_LOAN,
        AWAITS_RECALL,
        FELL_THROUGH,
        WAITS
    }

    /** The leader's time since the last such call went on this. */
    default void spent(Phase phase) {}

    default void took(String id, Step step) {}
}
