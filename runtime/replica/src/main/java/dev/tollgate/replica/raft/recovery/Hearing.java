package dev.tollgate.replica.raft.recovery;

/** How much a starting replica has heard from the nodes outside its cell, which may have seen its log further on. */
public enum Hearing {
    NOT_YET,

    /** They have had time to answer. That will do to found a cell, or to join one that is running. */
    ASKED,

    /** It will do for a cell in which every replica has just started, and so every disk may have gone back in time. */
    ENOUGH
}
