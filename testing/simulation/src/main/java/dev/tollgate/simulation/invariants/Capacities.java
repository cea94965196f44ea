package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Message;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.replay.world.LeaderProcess;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The versions of the topology, and the limit on each resource, by its name. */
final class Capacities implements Invariant.Bookkeeper {
    private final Map<Integer, Estate> estates = new HashMap<>();
    private final NavigableMap<Long, Estate> versions = new TreeMap<>();
    private final Map<LeaderProcess, Long> versionTold = new HashMap<>();
    private final Map<String, Long> plannedUnder = new HashMap<>();
    private final Map<String, Long> inForce = new HashMap<>();
    private final List<Consumer<String>> listeners = new ArrayList<>();

    /** A quota counts only later admissions, even if a lost version had one of that name. */
    void onNewQuota(Consumer<String> forget) {
        listeners.add(forget);
    }

    Estate estateOf(int cell) {
        return requireNonNull(estates.get(cell));
    }

    /** Lost ones too. */
    Collection<Estate> versionsSince(long version) {
        return versions.tailMap(version).values();
    }

    long inForce(String resource) {
        return inForce.getOrDefault(resource, 0L);
    }

    /** Lower than the one in force if the admission's leader knew of a lower one, unless that has been raised again. */
    long limitFor(String id, String resource) {
        long highest = versionsSince(plannedUnder.getOrDefault(id, 0L)).stream()
                .filter(estate -> estate.resourceIndex(resource) != Estate.NONE)
                .mapToLong(estate ->
                        estate.resource(estate.resourceIndex(resource)).capacity())
                .max()
                .orElse(0);
        return Math.min(inForce(resource), highest);
    }

    @Override
    public void told(LeaderProcess leader, int cell, Message.Gossip gossip) {
        versionTold.put(leader, gossip.charterVersion());
    }

    @Override
    public void proposed(LeaderProcess leader, Batch batch) {
        for (Entry entry : batch.entries()) {
            String bill = Bills.nameOf(entry);
            if (bill != null) {
                plannedUnder.merge(bill, versionTold.getOrDefault(leader, 0L), Math::min);
            }
        }
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Amend amend) {
            Estate estate = new Estate(amend.charter());
            Estate before = estates.put(cell, estate);
            boolean isNew = versions.put(amend.charter().version(), estate) == null;
            if (before == null) {
                found(estate, cell);
            } else if (isNew) {
                estate.charter().resources().stream()
                        .filter(name -> name.contains(":") && before.resourceIndex(name) == Estate.NONE)
                        .forEach(name -> listeners.forEach(forget -> forget.accept(name)));
            }
        } else if (event instanceof Event.Capacity changed) {
            inForce.put(changed.resource(), changed.capacity());
        }
    }

    private void found(Estate estate, int cell) {
        for (int index : estate.ownedBy(cell)) {
            if (!estate.inherited(index)) {
                inForce.put(
                        estate.resource(index).name(), estate.resource(index).capacity());
            }
        }
    }
}
