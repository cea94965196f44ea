package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.HashMap;
import java.util.Map;

/**
 * At every moment, what a cell's holders have been told that they may use of another cell's resource is still out with
 * that cell in the owner's ledger. So a loan that lapses early is caught even if nobody takes its room.
 */
public final class LoansCoverPromises implements Invariant {
    private record Held(int cell, Estate estate, Claims claims, long until) {}

    private final World world;
    private final Map<String, Held> live = new HashMap<>();
    private boolean loansChanged;

    LoansCoverPromises(World world) {
        this.world = world;
    }

    @Override
    public void recorded(int cell, Event event) {
        loansChanged |= event instanceof Event.Loan;
    }

    @Override
    public void committed(int cell, Applied applied) {
        applied.held()
                .forEach(lease -> live.putIfAbsent(
                        lease.id(), new Held(cell, applied.books().estate(), lease.claims(), 0)));
        applied.released().forEach(ended -> live.remove(ended.decision().id()));
        if (loansChanged) {
            loansChanged = false;
            live.values().stream().filter(held -> held.cell != cell).forEach(this::check);
        }
    }

    @Override
    public void answered(LeaderProcess leader, Request request, Answer answer, long askedAt) {
        QueryRecord record = Answers.recordOf(answer);
        Held held = record == null ? null : live.get(record.id());
        if (record != null && record.lease() != null && held != null) {
            long until = Math.max(
                    held.until, askedAt + Scheduler.micros(record.lease().remainingS()));
            Held promised = new Held(held.cell, held.estate, held.claims, until);
            live.put(record.id(), promised);
            check(promised);
        }
    }

    private void check(Held held) {
        long now = world.scheduler().now();
        for (int resource : held.until > now ? held.claims.resources() : new int[0]) {
            ReplicaGroup owner = world.group(held.estate.resource(resource).owner());
            if (owner.cell() == held.cell || owner.isStopped()) {
                continue;
            }
            long promised = live.values().stream()
                    .filter(other -> other.cell == held.cell && other.until > now)
                    .mapToLong(other -> other.claims.amountOf(resource))
                    .sum();
            LedgerView view = owner.books();
            long out = view.loans().outstanding(resource, held.cell);
            if (promised > out) {
                throw new Violation(
                        this,
                        "the holders of cell %d rely on %d of %s, but its owner has only %d out with it"
                                .formatted(
                                        held.cell,
                                        promised,
                                        view.estate().resource(resource).name(),
                                        out));
            }
        }
    }
}
