package dev.tollgate.peer.decider;

import dev.tollgate.ledger.Claims;
import dev.tollgate.model.Estate;
import dev.tollgate.peer.store.Counter;
import dev.tollgate.placement.AvailableCapacity;
import io.etcd.jetcd.api.KeyValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The counters as this decider believes them to be: its own ahead of etcd, and the others' behind it. */
final class DeciderUsage implements AvailableCapacity {
    /** This decider's counters, with the transactions that are in flight. */
    final long[] own;

    /** Planned, and not yet in a transaction. */
    final long[] booked;

    final long[] healthy;
    final boolean[] reachable;

    private final int self;
    private final long[] capacity;
    private final long[] others;
    private final long[][] heard;
    private final long[][] heardAtRevision;

    DeciderUsage(Estate estate, DeciderSettings settings) {
        int count = estate.resourceCount();
        self = settings.number();
        own = new long[count];
        booked = new long[count];
        others = new long[count];
        heard = new long[settings.deciders()][count];
        heardAtRevision = new long[settings.deciders()][count];
        capacity = new long[count];
        Arrays.setAll(capacity, resource -> estate.resource(resource).capacity());
        healthy = capacity.clone();
        reachable = new boolean[count];
        Arrays.fill(reachable, true);
    }

    static void add(long[] amounts, Claims claims, int sign) {
        for (int i = 0; i < claims.size(); i++) {
            amounts[claims.resources()[i]] += sign * claims.amounts()[i];
        }
    }

    /** Only at the start does etcd know this decider's own counters better than it does. */
    void load(KeyValue stored) {
        Counter counter = Counter.of(stored);
        if (counter.decider() == self) {
            own[counter.resource()] = counter.amount();
        }
        hear(stored);
    }

    void hear(KeyValue stored) {
        Counter counter = Counter.of(stored);
        int decider = counter.decider();
        int resource = counter.resource();
        if (decider != self && stored.getModRevision() > heardAtRevision[decider][resource]) {
            heardAtRevision[decider][resource] = stored.getModRevision();
            others[resource] += counter.amount() - heard[decider][resource];
            heard[decider][resource] = counter.amount();
        }
    }

    boolean fits(Claims claims) {
        for (int i = 0; i < claims.size(); i++) {
            int resource = claims.resources()[i];
            if (reserved(resource) + claims.amounts()[i] > capacity(resource)) {
                return false;
            }
        }
        return true;
    }

    /**
     * How high the others' counters may be if this one reaches {@code peak}. They share all that is free, so two
     * deciders conflict only when a resource is nearly full, and not whenever both write.
     */
    List<Counter> ceilings(int resource, long peak) {
        List<Counter> ceilings = new ArrayList<>();
        long free = capacity(resource) - peak - others[resource];
        for (int decider = 0; decider < heard.length; decider++) {
            if (decider != self) {
                ceilings.add(new Counter(decider, resource, heard[decider][resource] + free / (heard.length - 1)));
            }
        }
        return ceilings;
    }

    long reserved(int resource) {
        return own[resource] + others[resource];
    }

    @Override
    public long capacity(int resource) {
        return Math.min(capacity[resource], healthy[resource]);
    }

    @Override
    public long used(int resource) {
        return Math.max(0, reserved(resource)) + booked[resource];
    }

    @Override
    public long free(int resource) {
        return Math.max(0, capacity(resource) - used(resource));
    }

    @Override
    public boolean reachable(int resource) {
        return reachable[resource];
    }
}
