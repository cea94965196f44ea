package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Promise 1: the live admissions of all cells together stay within each capacity and quota in force. And a leader that
 * knows of a lower capacity admits nothing above it, though it is not in force yet, but for a replacement that takes no more of it.
 */
public final class NeverOverbooked implements Invariant {
    private record Live(String id, int cell, double leaseS, Estate estate, Map<String, Long> held) {}

    private final World world;
    private final Capacities capacities;
    private final Map<String, Live> live = new LinkedHashMap<>();
    private final Map<String, Long> promisedUntil = new HashMap<>();
    /** By ID, the most that it or any query that it replaced has held. */
    private final Map<String, Map<String, Long>> rooms = new HashMap<>();

    /** By owner and borrower, the latest. */
    private final Map<List<Integer>, Long> writeOffs = new HashMap<>();

    NeverOverbooked(World world, Capacities capacities) {
        this.world = world;
        this.capacities = capacities;
        capacities.onNewQuota(name -> live.values().forEach(admission -> admission.held.remove(name)));
    }

    @Override
    public void answered(LeaderProcess leader, Request request, Answer answer, long askedAt) {
        QueryRecord record = Answers.recordOf(answer);
        if (record != null && record.lease() != null && record.lease().remainingS() > 0) {
            promisedUntil.merge(
                    record.id(), askedAt + Scheduler.micros(record.lease().remainingS()), Math::max);
        }
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Capacity changed) {
            check(changed.resource(), changed.capacity());
        } else if (event instanceof Event.Admit admit) {
            Estate estate = capacities.estateOf(cell);
            Map<String, Long> held = Holdings.of(admit, estate.charter());
            Map<String, Long> room = rooms.getOrDefault(admit.query().replaces(), Map.of());
            Map<String, Long> most = new HashMap<>(room);
            held.forEach((resource, amount) -> most.merge(resource, amount, Math::max));
            rooms.put(admit.id(), most);
            live.put(admit.id(), new Live(admit.id(), cell, admit.query().leaseS(), estate, held));
            held.forEach((resource, amount) -> {
                if (amount > 0) {
                    check(
                            resource,
                            amount > room.getOrDefault(resource, 0L)
                                    ? capacities.limitFor(admit.id(), resource)
                                    : capacities.inForce(resource));
                }
            });
        } else if (event instanceof Event.Release release) {
            live.remove(release.id());
        } else if (event instanceof Event.Loan loan && loan.lapse() != null) {
            Estate estate = capacities.estateOf(cell);
            writeOffs.put(List.of(estate.cellIndex(loan.owner()), estate.cellIndex(loan.borrower())), loan.lapse());
        }
    }

    private void check(String resource, long limit) {
        long reserved = live.values().stream()
                .filter(admission -> mayStillRun(admission) && !hasLapsed(admission, resource))
                .mapToLong(admission -> admission.held.getOrDefault(resource, 0L))
                .sum();
        if (reserved > limit) {
            throw new Violation(this, resource + " has " + reserved + " reserved of " + limit);
        }
    }

    /** Its loan has been written off, its cell has yet to hear of that, and its holder has had to stop. */
    private boolean hasLapsed(Live admission, String resource) {
        if (!admission.held.containsKey(resource)
                || promisedUntil.getOrDefault(admission.id, 0L)
                        > world.scheduler().now()) {
            return false;
        }
        int owner = admission
                .estate
                .resource(admission.estate.resourceIndex(resource))
                .owner();
        return writeOffs.getOrDefault(List.of(owner, admission.cell), 0L)
                > world.group(admission.cell).books().loans().terms().lapsesHeardFrom(owner);
    }

    /** A stopped cell releases nothing, but its holders cannot renew, and so must stop. */
    private boolean mayStillRun(Live admission) {
        ReplicaGroup home = world.group(admission.cell);
        return !home.isStopped() || world.scheduler().now() <= home.stoppedAt() + Scheduler.micros(admission.leaseS);
    }
}
