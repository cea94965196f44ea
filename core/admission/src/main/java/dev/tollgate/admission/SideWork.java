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
}
