package dev.tollgate.replica.raft.replication;

import java.util.NavigableMap;
import java.util.TreeMap;

/** The size of the entries that a follower has taken, and that a later stage has yet to deal with. */
final class Backlog {
    private final long mostBytes;
    private final NavigableMap<Long, Long> bytesByLastIndex = new TreeMap<>();
    private long bytes;

    Backlog(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** Entries that a leader sends again are counted once. */
    synchronized void add(long firstIndex, long lastIndex, long entryBytes) {
        drop(bytesByLastIndex.subMap(firstIndex, true, lastIndex, true));
        bytesByLastIndex.put(lastIndex, entryBytes);
        bytes += entryBytes;
    }

    /** Given that the stage has come as far as that index. */
    synchronized boolean isFull(long doneIndex) {
        drop(bytesByLastIndex.headMap(doneIndex, true));
        return bytes > mostBytes;
    }

    private void drop(NavigableMap<Long, Long> part) {
        part.values().forEach(gone -> bytes -= gone);
        part.clear();
    }
}
