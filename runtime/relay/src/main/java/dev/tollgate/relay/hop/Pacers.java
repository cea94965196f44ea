package dev.tollgate.relay.hop;

import java.util.HashMap;
import java.util.Map;

/** The pacers of this node's outgoing links. One outlasts its reads until it is full, so that no read gets a new burst. */
final class Pacers {
    private record Key(String flow, String nextSite) {}

    private static final class Entry {
        final Pacer pacer;
        int readers;

        Entry(double bytesPerS) {
            pacer = new Pacer(bytesPerS);
        }
    }

    private final Map<Key, Entry> entries = new HashMap<>();

    static double nowS() {
        return System.nanoTime() / 1e9;
    }

    synchronized Pacer acquire(ReadRoute route) {
        Entry entry = entries.computeIfAbsent(
                key(route), absent -> new Entry(route.here().bytesPerS()));
        entry.readers++;
        return entry.pacer;
    }

    synchronized void release(ReadRoute route) {
        Entry entry = entries.get(key(route));
        if (entry != null) {
            entry.readers--;
        }
    }

    synchronized void sweep() {
        double nowS = nowS();
        entries.values().removeIf(entry -> entry.readers == 0 && entry.pacer.isFull(nowS));
    }

    private static Key key(ReadRoute route) {
        return new Key(route.flow(), route.stops().get(route.at() + 1).site());
    }
}
