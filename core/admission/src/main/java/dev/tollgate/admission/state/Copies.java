package dev.tollgate.admission.state;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** A list of resources as another room has them. A site may have thousands of pools, and most plans read only the first. */
final class Copies extends AbstractList<ResourceState> implements RandomAccess {
    private final List<ResourceState> originals;
    private final Room room;

    private Copies(List<ResourceState> originals, Room room) {
        this.originals = originals;
        this.room = room;
    }

    static List<ResourceState> of(List<ResourceState> originals, Room room) {
        return originals.isEmpty() ? originals : new Copies(originals, room);
    }

    @Override
    public ResourceState get(int place) {
        return room.get(originals.get(place).index);
    }

    @Override
    public int size() {
        return originals.size();
    }
}
