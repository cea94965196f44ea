package dev.tollgate.replica.store;

import java.io.IOException;

/** What most of a cell's voters have on their disks. */
@FunctionalInterface
public interface Majority {
    /** Throws unless they have the same events under those numbers as the blocks with that {@link StoredEvents#checksum}. */
    void requireSameEvents(long firstSeq, long lastSeq, Checksum blocks) throws IOException;
}
