package dev.tollgate.testbed.wan;

/**
 * The address by which site {@code from} reaches one port at site {@code to}.
 *
 * @param listen where the emulator listens, as {@code host:port}
 * @param target where the node listens
 */
public record Gate(String listen, String target, String from, String to, Kind kind) {
    /** How a gate's connections travel. */
    public enum Kind {
        /** Control traffic, by the shortest live route. */
        ROUTED,
        /** Control traffic, over the direct link or not at all. */
        PINNED,
        /** Reads of a query's data, over the direct link. Requests are control traffic, and answers come at the scaled rate. */
        BULK
    }
}
