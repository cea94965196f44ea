package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.Terms;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Promise 1: the live admissions of all cells together stay within each capacity and quota in force. And a leader that
 * knows of a lower capacity admits nothing above it, though it is not in force yet, but for a replacement that takes no more of it.
 */
public final class NeverOverbooked implements Invariant {
    private record Live(String id, int cell, double leaseS, Map<String, Long> held) {}

    private final World world;
    private final Capacities capacities;
    private final Lines lines;
    private final Map<String, Live> live = new LinkedHashMap<>();
    private final Map<String, Long> promisedUntil = new HashMap<>();
    /** By ID, of ended queries too. */
    private final Map<String, Map<String, Long>> holdings = new HashMap<>();

    private final Map<String, HeldLease> leases = new HashMap<>();

    /** By owner and borrower, the latest. */
    private final Map<List<Integer>, Long> writeOffs = new HashMap<>();

    /** By owner and borrower, the term that ended with the latest. An heir that has lent nothing itself writes no event. */
    private final Map<List<Integer>, Terms.Granted> lapsedTerms = new HashMap<>();

    NeverOverbooked(World world, Capacities capacities, Lines lines) {
        this.lines = lines;
        this.world = world;
        this.capacities = capacities;
        capacities.onNewQuota(name -> holdings.values().forEach(held -> held.remove(name)));
    }

    @Override
    public void committed(int cell, Applied applied) {
        applied.held().forEach(lease -> leases.put(lease.id(), lease));
        applied.books().loans().terms().granted().forEach((borrower, term) -> {
            if (term.lapsed()) {
                lapsedTerms.put(List.of(cell, borrower), term);
            }
        });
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
            String old = admit.query().replaces();
            Map<String, Long> held = Holdings.of(admit, estate.charter(), holdings.getOrDefault(old, Map.of()));
            Map<String, Long> room = new HashMap<>();
            for (String id : old == null ? List.<String>of() : lines.roomOf(old)) {
                holdings.getOrDefault(id, Map.of())
                        .forEach((resource, amount) -> room.merge(resource, amount, Math::max));
            }
            holdings.put(admit.id(), held);
            live.put(admit.id(), new Live(admit.id(), cell, admit.query().leaseS(), held));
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
        HeldLease lease = leases.get(admission.id);
        if (lease == null
                || !admission.held.containsKey(resource)
                || promisedUntil.getOrDefault(admission.id, 0L)
                        > world.scheduler().now()) {
            return false;
        }
        LedgerView home = world.group(admission.cell).books();
        Estate estate = home.estate();
        Terms terms = home.loans().terms();
        return Arrays.stream(lease.claims().resources())
                .filter(index -> estate.successor(index) == estate.resourceIndex(resource))
                .anyMatch(index -> terms.termOwnersOf(index, estate).stream()
                        .anyMatch(owner -> (owner == estate.resource(index).owner()
                                        ? writeOffs.getOrDefault(List.of(owner, admission.cell), 0L)
                                        : heirsWriteOff(lapsedTerms.get(List.of(owner, admission.cell)), lease, index))
                                > terms.lapsesHeardFrom(owner)));
    }

    /** Its number, or 0 if it does not end the lease: the term did not list the closed resource, or the lease is pinned. */
    private static long heirsWriteOff(Terms.@Nullable Granted term, HeldLease lease, int closed) {
        return term != null && term.request().passedOn().contains(closed) && lease.pinnedMs() <= term.lapsedToMs()
                ? term.lapses()
                : 0;
    }

    /** A stopped cell releases nothing, but its holders cannot renew, and so must stop. Nor can those of one that is outwaited. */
    private boolean mayStillRun(Live admission) {
        ReplicaGroup home = world.group(admission.cell);
        if (home.archive().graceIsOver()) {
            return promisedUntil.getOrDefault(admission.id, 0L)
                    > world.scheduler().now();
        }
        return !home.isStopped() || world.scheduler().now() <= home.stoppedAt() + Scheduler.micros(admission.leaseS);
    }
}
