package dev.tollgate.cli;

import dev.tollgate.model.CapacityView;
import dev.tollgate.model.CapacityView.ResourceView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** What is held of each resource now, set against a capacity that may have been lowered. */
final class Occupancy {
    private final CapacityView view;
    private final Map<String, ResourceView> byName = new HashMap<>();

    Occupancy(CapacityView view) {
        this.view = view;
        view.resources().forEach(resource -> byName.put(resource.name(), resource));
    }

    long reserved(Resource resource) {
        ResourceView seen = byName.get(resource.name());
        return seen == null ? 0 : seen.reserved();
    }

    /** Only the owner knows of every loan. */
    boolean known(Resource resource) {
        return view.cells().get(resource.owner()).reachable();
    }

    /** A silent cell may use any part of its loan. */
    String reservedText(Resource resource) {
        ResourceView seen = byName.get(resource.name());
        String bound = seen != null && seen.stranded() > 0 ? "up to " : "";
        return known(resource) ? bound + Wording.amount(resource.name(), reserved(resource)) : "?";
    }

    /** Whether no cell holds more than the capacity, or can come to: the owner has taken it up, and its loans are back. */
    boolean settled(Resource resource) {
        ResourceView seen = byName.get(resource.name());
        return seen != null
                && known(resource)
                && seen.healthy() <= resource.capacity()
                && seen.reserved() + seen.lentIdle() <= resource.capacity();
    }

    /** A fenced cell's resources are left out: they are lost, and will never be reported again. */
    List<String> unsettled(Estate estate) {
        return IntStream.range(0, estate.resourceCount())
                .filter(index -> estate.isOpen(index) && !estate.isLifted(index))
                .mapToObj(estate::resource)
                .filter(resource -> !view.cells().get(resource.owner()).fenced() && !settled(resource))
                .map(resource -> resource.name() + ": " + remainder(resource))
                .toList();
    }

    /** Why the resource has not settled. */
    String remainder(Resource resource) {
        ResourceView seen = byName.get(resource.name());
        if (seen == null || !known(resource)) {
            return "its cell does not report it";
        }
        long excess = seen.reserved() + seen.lentIdle() - resource.capacity();
        return excess > 0 ? Wording.amount(resource.name(), excess) + " to go" : "its cell has yet to hear of it";
    }
}
