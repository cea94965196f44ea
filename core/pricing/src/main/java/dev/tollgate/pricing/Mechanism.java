package dev.tollgate.pricing;

/** A part of the default prices that a replay can leave out, to show what it is worth. */
public enum Mechanism {
    /** The rent follows the value that was refused. */
    REFUSALS,
    /** The rent follows the value that came while the resource was nearly full. */
    CROWDING,
    /** The last of the room is kept for small queries. */
    WALL,
    /** A query counts only as far as it is near the threshold, or above it. */
    MARGINS,
    /** Less room is kept for queries that may wait. */
    PATIENCE,
    /** The rent grows more slowly than the running time. */
    TAPER,
    /** Real running times are learned. */
    RUN_TIMES,
    /** The other cells' latest admissions are guessed. */
    DAMPING,
    /** The last hundredth of a resource is dear where several cells would race for it. */
    BRINK,
    /** Floors leave room for the bursts of queries that are worth far more for each core-second. */
    PROTECTION,
    /** Floors leave room for the bursts of queries that must be done far sooner. */
    PREMIUM
}
