package dev.tollgate.simulation.invariants;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Event;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A version names one configuration for ever, even if the cell that made it is lost. Loans name resources by index, so
 * all running cells must also mean the same by an index. A cell that knows of its own fence makes no version.
 */
public final class OneConfigPerVersion implements Invariant {
    private final World world;
    private final Map<Long, ClusterConfig> byVersion = new HashMap<>();

    private final Set<Integer> shutOut = new HashSet<>();

    OneConfigPerVersion(World world) {
        this.world = world;
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Fence fence
                && fence.cell().equals(world.group(cell).name())) {
            shutOut.add(cell);
        } else if (event instanceof Event.Amend amend) {
            ClusterConfig config = amend.charter();
            if (shutOut.contains(cell) && !byVersion.containsKey(config.version())) {
                throw new Violation(
                        this, "cell " + cell + " made version " + config.version() + " after its own fence");
            }
            if (!byVersion.computeIfAbsent(config.version(), version -> config).equals(config)) {
                throw new Violation(this, "version " + config.version() + " names two configurations");
            }
            running().forEach(other -> compare(config, other));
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
        if (!one.resources().subList(0, shared).equals(other.resources().subList(0, shared))) {
            throw new Violation(this, "versions " + one.version() + " and " + other.version() + " have forked");
        }
    }

    private List<ClusterConfig> running() {
        return world.groups().stream()
                .filter(group -> !group.isStopped())
                .map(ReplicaGroup::books)
                .map(view -> view.estate().charter())
                .toList();
    }
}
