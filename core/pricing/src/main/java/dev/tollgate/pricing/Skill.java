package dev.tollgate.pricing;

/** A part of the default prices that a replay can leave out, to show what it is worth. */
public enum Skill {
    /** Learns by how much each tenant's queries outrun their plans. */
    OVERRUNS,
    /** Prices a long query by when the running ones will end. */
    ENDINGS,
    /** Keeps the room for the best queries of a burst. */
    BURSTS,
    /** Makes room ahead of a burst that comes on a schedule. */
    FORESIGHT,
    /** Guesses what other cells have admitted since their last news. */
    DAMPING
}
