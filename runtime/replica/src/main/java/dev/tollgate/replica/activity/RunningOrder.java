package dev.tollgate.replica.activity;

import dev.tollgate.replica.activity.Activity.Running;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The running queries, by ID and in the order of their admission. One thread changes it. Lists scan it without a lock, so
 * that they never hold up the log. An ended query leaves a gap, which costs far less than a search in a sorted map.
 */
final class RunningOrder {
    private static final int LEAST_PLACES = 1024;
    private static final Place UNUSED = new Place(Long.MAX_VALUE, null);

    private static final class Place {
        final long seq;
        volatile @Nullable Running query;

        Place(long seq, @Nullable Running query) {
            this.seq = seq;
            this.query = query;
        }
    }

    private final Map<String, Place> byId = new HashMap<>();

    /** By seq. When it is full, another without the gaps takes its place. */
    private volatile Place[] places = {};

    private int used;

    /** It must be the latest. */
    void add(Running query) {
        if (used == places.length) {
            closeGaps();
        }
        Place place = new Place(query.seq(), query);
        byId.put(query.id(), place);
        Place[] now = places;
        now[used++] = place;
        places = now; // Publishes the place.
    }

    private void closeGaps() {
        Place[] fresh = new Place[Math.max(LEAST_PLACES, 2 * byId.size())];
        used = 0;
        for (Place place : places) {
            if (place.query != null) {
                fresh[used++] = place;
            }
        }
        Arrays.fill(fresh, used, fresh.length, UNUSED);
        places = fresh;
    }

    @Nullable
    Running remove(String id) {
        Place place = byId.remove(id);
        if (place == null) {
            return null;
        }
        Running query = place.query;
        place.query = null;
        return query;
    }

    @Nullable
    Running find(String id) {
        Place place = byId.get(id);
        return place == null ? null : place.query;
    }

    boolean isEmpty() {
        return byId.isEmpty();
    }

    /** The oldest first. Any thread may call it. It leaves out those that end meanwhile. */
    Stream<Running> after(long seq) {
        Place[] now = places;
        int found = Arrays.binarySearch(now, new Place(seq, null), Comparator.comparingLong(place -> place.seq));
        return Arrays.stream(now, found < 0 ? -found - 1 : found + 1, now.length)
                .map(place -> place.query)
                .filter(Objects::nonNull);
    }
}
