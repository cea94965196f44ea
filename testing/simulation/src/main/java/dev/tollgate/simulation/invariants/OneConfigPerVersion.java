package dev.tollgate.simulation.invariants;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Event;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.World;
import java.util.List;

/** Loans name resources by index, so all running cells must mean the same by a version and by an index. */
public final class OneConfigPerVersion implements Invariant {
    private final World world;

    OneConfigPerVersion(World world) {
        this.world = world;
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Amend amend) {
            running().forEach(other -> compare(amend.charter(), other));
        }
    }

    @Override
    public void checkAtRest() {
        if (running().stream().distinct().count() > 1) {
            throw new Violation(this, "an amendment never reached some cell");
        }
    }

    private void compare(ClusterConfig one, ClusterConfig other) {
        int shared = Math.min(one.resources().size(), other.resources().size());
        if (!one.resources().subList(0, shared).equals(other.resources().subList(0, shared))
                || (one.version() == other.version() && !one.equals(other))) {
            throw new Violation(this, "versions " + one.version() + " and " + other.version() + " have forked");
        }
    }

    private List<ClusterConfig> running() {
        return world.groups().stream()
                .filter(group -> !group.isStopped())
                .map(ReplicaGroup::books)
                .map(books -> books.estate().charter())
                .toList();
    }
}
