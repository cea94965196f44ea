package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Promise 1: the live admissions of all cells together stay within each capacity and quota in force. */
public final class NeverOverbooked implements Invariant {
    private record Live(int cell, double leaseS, Map<String, Long> held) {}

    private final World world;
    private final Map<Integer, ClusterConfig> charters = new HashMap<>();
    private final Map<String, Long> capacity = new HashMap<>();
    private final Map<String, Live> live = new LinkedHashMap<>();

    NeverOverbooked(World world) {
        this.world = world;
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Amend amend) {
            if (charters.isEmpty()) {
                Estate founding = new Estate(amend.charter());
                amend.charter()
                        .resources()
                        .forEach(name -> capacity.put(
                                name,
                                founding.resource(founding.resourceIndex(name)).capacity()));
            }
            charters.put(cell, amend.charter());
        } else if (event instanceof Event.Capacity changed) {
            capacity.put(changed.resource(), changed.capacity());
            check(changed.resource());
        } else if (event instanceof Event.Admit admit) {
            Map<String, Long> held = Holdings.of(admit, requireNonNull(charters.get(cell)));
            live.put(admit.id(), new Live(cell, admit.query().leaseS(), held));
            held.keySet().forEach(this::check);
        } else if (event instanceof Event.Release release) {
            live.remove(release.id());
        }
    }

    private void check(String resource) {
        long reserved = live.values().stream()
                .filter(this::mayStillRun)
                .mapToLong(admission -> admission.held.getOrDefault(resource, 0L))
                .sum();
        long limit = capacity.getOrDefault(resource, 0L);
        if (reserved > limit) {
            throw new Violation(this, resource + " has " + reserved + " reserved of " + limit);
        }
    }

    /** A stopped cell releases nothing, but its holders cannot renew, and so must stop. */
    private boolean mayStillRun(Live admission) {
        ReplicaGroup home = world.group(admission.cell);
        return !home.isStopped() || world.scheduler().now() <= home.stoppedAt() + Scheduler.micros(admission.leaseS);
    }
}
