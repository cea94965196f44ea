package dev.tollgate.cli;

import dev.tollgate.console.Wording;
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

    /** Whether no cell holds more than the capacity, or can come to: the owner has taken it up, and its loans are back. What is closed must have no work on spare either. */
    boolean settled(Resource resource) {
        ResourceView seen = byName.get(resource.name());
        return seen != null
                && known(resource)
                && seen.healthy() <= resource.capacity()
                && seen.reserved() + seen.lentIdle() <= resource.capacity()
                && (resource.capacity() > 0
                        || (seen.onSpare() == 0 && mayRunUnseen(resource).isEmpty()));
    }

    /** Work on spare needs no loan, so only its own cell knows of it. These cells have not said whether they have any, and a fence does not stop it. */
    private List<CapacityView.CellView> mayRunUnseen(Resource resource) {
        boolean hasSpare = resource.kind() == Resource.Kind.COMPUTE || resource.kind() == Resource.Kind.LINK;
        return view.cells().stream()
                .filter(cell -> hasSpare && (cell.fenced() ? cell.leasesEndInS() > 0 : !cell.reachable()))
                .toList();
    }

    /** Nobody reports a fenced cell's resources, so they count only if they are closed, or have just been lowered. */
    List<String> unsettled(Estate before, Estate estate) {
        return IntStream.range(0, estate.resourceCount())
                .filter(index -> estate.isOpen(index) && !estate.isLifted(index))
                .filter(index -> !isLost(estate.resource(index)) || mustDrain(index, before, estate))
                .mapToObj(estate::resource)
                .filter(resource -> !settled(resource))
                .map(resource -> resource.name() + ": " + remainder(resource))
                .toList();
    }

    private static boolean mustDrain(int index, Estate before, Estate after) {
        long capacity = after.resource(index).capacity();
        return capacity == 0
                || (index < before.resourceCount()
                        && capacity < before.resource(index).capacity());
    }

    private boolean isLost(Resource resource) {
        return view.cells().get(resource.owner()).fenced();
    }

    /** Why the resource has not settled. */
    String remainder(Resource resource) {
        ResourceView seen = byName.get(resource.name());
        if (seen == null || !known(resource)) {
            return isLost(resource)
                    ? "its cell is fenced, so give it to another with 'cell move'"
                    : "its cell does not report it";
        }
        long excess = seen.reserved() + seen.lentIdle() - resource.capacity();
        if (resource.capacity() == 0 && seen.onSpare() > 0) {
            return Wording.amount(resource.name(), excess + seen.onSpare()) + " to go, "
                    + Wording.amount(resource.name(), seen.onSpare()) + " of that on spare";
        }
        if (resource.capacity() == 0 && excess <= 0 && !mayRunUnseen(resource).isEmpty()) {
            CapacityView.CellView cell = mayRunUnseen(resource).get(0);
            return cell.fenced()
                    ? "work of the fenced cell " + cell.name() + " may run there on spare for " + cell.leasesEndInS()
                            + " s more"
                    : "work of the silent cell " + cell.name() + " may run there on spare";
        }
        return excess > 0 ? Wording.amount(resource.name(), excess) + " to go" : "its cell has yet to hear of it";
    }
}
