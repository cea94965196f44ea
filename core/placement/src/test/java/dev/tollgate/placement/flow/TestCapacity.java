package dev.tollgate.placement.flow;

import dev.tollgate.model.Estate;
import dev.tollgate.placement.AvailableCapacity;
import java.util.HashSet;
import java.util.Set;

/** An idle estate that a test fills and breaks by name. */
final class TestCapacity implements AvailableCapacity {
    private final Estate estate;
    private final long[] used;
    private final Set<Integer> silent = new HashSet<>();

    TestCapacity(Estate estate) {
        this.estate = estate;
        used = new long[estate.resourceCount()];
    }

    TestCapacity fill(double share, String... names) {
        for (String name : names) {
            used[estate.resourceIndex(name)] = Math.round(share * capacity(estate.resourceIndex(name)));
        }
        return this;
    }

    TestCapacity silence(String name) {
        silent.add(estate.resourceIndex(name));
        return this;
    }

    @Override
    public long capacity(int resource) {
        return estate.resource(resource).capacity();
    }

    @Override
    public long used(int resource) {
        return used[resource];
    }

    @Override
    public long free(int resource) {
        return Math.max(0, capacity(resource) - used(resource));
    }

    @Override
    public boolean reachable(int resource) {
        return !silent.contains(resource);
    }
}
