package dev.tollgate.admission;

/** Work that other threads have begun for a leader. */
@FunctionalInterface
public interface SideWork {
    /** Does what they have not begun, and waits for the rest. It is called once. */
    void finish();

    /** Whether they will end it without the leader, and have yet to. The leader is then advanced once they have. */
    default boolean isUnderWay() {
        return false;
    }

    /**
     * While it is under way: how many pieces have ended, from the first on and without a gap. Their results may be read.
     * The leader is advanced now and then as this grows.
     */
    default int ended() {
        return 0;
    }
}
