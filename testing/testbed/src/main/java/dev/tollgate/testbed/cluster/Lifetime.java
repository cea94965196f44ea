package dev.tollgate.testbed.cluster;

/** How long a started process lives. */
public enum Lifetime {
    /** Until it is stopped, whatever becomes of the command and the terminal that started it. */
    DETACHED,
    /** No longer than the JVM that started it, even if that one is killed. */
    ATTACHED
}
