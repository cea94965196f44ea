package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Resource;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Promise 1: the live admissions of all cells together stay within each capacity and quota in force. And a leader that
 * knows of a lower capacity admits nothing above it, though it is not in force yet.
 */
public final class NeverOverbooked implements Invariant {
    private record Live(String id, int cell, double leaseS, Map<String, Long> held) {}

    private final World world;
    private final Map<Integer, Estate> estates = new HashMap<>();
    private final NavigableMap<Long, Estate> versions = new TreeMap<>();
    private final Map<LeaderProcess, Long> versionTold = new HashMap<>();
    private final Map<String, Long> plannedUnder = new HashMap<>();
    private final Map<String, Long> capacity = new HashMap<>();
    private final Map<String, Live> live = new LinkedHashMap<>();
    private final Map<String, Long> promisedUntil = new HashMap<>();
    private final Map<String, Claims> claims = new HashMap<>();
    /** By owner and borrower, the latest. */
    private final Map<List<Integer>, Long> writeOffs = new HashMap<>();

    NeverOverbooked(World world) {
        this.world = world;
    }

    @Override
    public void told(LeaderProcess leader, int cell, Message.Gossip gossip) {
        versionTold.put(leader, gossip.charterVersion());
    }

    @Override
    public void proposed(LeaderProcess leader, Batch batch) {
        for (Entry entry : batch.entries()) {
            if (entry instanceof Entry.Admit admit) {
                plannedUnder.merge(admit.query().id(), versionTold.getOrDefault(leader, 0L), Math::min);
            }
        }
    }

    @Override
    public void committed(int cell, Applied applied) {
        applied.held().forEach(lease -> claims.put(lease.id(), lease.claims()));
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
        if (event instanceof Event.Amend amend) {
            Estate estate = new Estate(amend.charter());
            if (versions.put(amend.charter().version(), estate) == null && estates.containsKey(cell)) {
                forgetEarlierUseOfNewQuotas(estates.get(cell), estate);
            }
            if (estates.put(cell, estate) == null) {
                found(estate, cell);
            }
        } else if (event instanceof Event.Capacity changed) {
            capacity.put(changed.resource(), changed.capacity());
            check(changed.resource(), changed.capacity());
        } else if (event instanceof Event.Admit admit) {
            Map<String, Long> held =
                    Holdings.of(admit, requireNonNull(estates.get(cell)).charter());
            live.put(admit.id(), new Live(admit.id(), cell, admit.query().leaseS(), held));
            held.forEach((resource, amount) -> {
                long inForce = capacity.getOrDefault(resource, 0L);
                if (amount > 0) {
                    check(
                            resource,
                            Math.min(inForce, highestSince(plannedUnder.getOrDefault(admit.id(), 0L), resource)));
                }
            });
        } else if (event instanceof Event.Release release) {
            live.remove(release.id());
        } else if (event instanceof Event.Loan loan && loan.lapse() != null) {
            Estate estate = requireNonNull(estates.get(cell));
            writeOffs.put(List.of(estate.cellIndex(loan.owner()), estate.cellIndex(loan.borrower())), loan.lapse());
        }
    }

    /** A quota counts only later admissions, even if a lost version had one of that name. */
    private void forgetEarlierUseOfNewQuotas(Estate before, Estate after) {
        after.charter().resources().stream()
                .filter(name -> name.contains(":") && before.resourceIndex(name) == Estate.NONE)
                .forEach(name -> live.values().forEach(admission -> admission.held.remove(name)));
    }

    private void found(Estate estate, int cell) {
        for (int index : estate.ownedBy(cell)) {
            Resource resource = estate.resource(index);
            if (!estate.inherited(index)) {
                capacity.put(resource.name(), resource.capacity());
            }
        }
    }

    /** The owner may already have raised it again. */
    private long highestSince(long version, String resource) {
        return versions.tailMap(version).values().stream()
                .filter(estate -> estate.resourceIndex(resource) != Estate.NONE)
                .mapToLong(estate ->
                        estate.resource(estate.resourceIndex(resource)).capacity())
                .max()
                .orElse(0);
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
        if (writeOffs.isEmpty()
                || promisedUntil.getOrDefault(admission.id, 0L)
                        > world.scheduler().now()) {
            return false;
        }
        LedgerView view = world.group(admission.cell).books();
        return Arrays.stream(claims.getOrDefault(admission.id, Claims.NONE).resources())
                .filter(index -> index < view.estate().resourceCount())
                .mapToObj(view.estate()::resource)
                .filter(held -> held.name().equals(resource) || held.name().endsWith("/" + resource))
                .anyMatch(held -> writeOffs.getOrDefault(List.of(held.owner(), admission.cell), 0L)
                        > view.loans().terms().lapsesHeardFrom(held.owner()));
    }

    /** A stopped cell releases nothing, but its holders cannot renew, and so must stop. */
    private boolean mayStillRun(Live admission) {
        ReplicaGroup home = world.group(admission.cell);
        return !home.isStopped() || world.scheduler().now() <= home.stoppedAt() + Scheduler.micros(admission.leaseS);
    }
}
