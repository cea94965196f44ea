package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A lease ends only when a client ends or replaces it, or when all the time that its holder was promised has really passed. */
public final class LeasesHonoured implements Invariant {
    private record Promise(long askedAt, long until) {}

    private final World world;
    private final Map<String, List<Promise>> promises = new HashMap<>();
    private final Set<Request> endings = new HashSet<>();
    private @Nullable String lastCompleted;
    /** Completed with no request to do so, which only the admission of its replacement can explain. */
    private @Nullable String awaitsSuccessor;

    LeasesHonoured(World world) {
        this.world = world;
    }

    @Override
    public void requested(LeaderProcess leader, Request request) {
        if (request instanceof Request.Complete complete) {
            endings.add(new Request.Complete(complete.id(), null));
        } else if (request instanceof Request.Cancel cancel) {
            endings.add(new Request.Cancel(cancel.id()));
        }
    }

    @Override
    public void committed(int cell, Applied applied) {
        if (awaitsSuccessor != null) {
            throw new Violation(this, awaitsSuccessor + " was completed, though nobody ended or replaced it");
        }
    }

    @Override
    public void answered(LeaderProcess leader, Request request, Answer answer, long askedAt) {
        QueryRecord record = Answers.recordOf(answer);
        if (record != null && record.lease() != null && record.promisesTime()) {
            long until = askedAt + Scheduler.micros(record.lease().remainingS());
            promises.computeIfAbsent(record.id(), id -> new ArrayList<>()).add(new Promise(askedAt, until));
        }
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Admit admit && admit.query().replaces() != null) {
            if (!admit.query().replaces().equals(lastCompleted)) {
                throw new Violation(this, admit.id() + " was admitted without completing the query that it replaces");
            }
            awaitsSuccessor = admit.query().replaces().equals(awaitsSuccessor) ? null : awaitsSuccessor;
            lastCompleted = null;
        } else if (event instanceof Event.Release release) {
            lastCompleted = release.cause() == Lease.State.COMPLETED ? release.id() : null;
            if (!isDue(cell, release.id(), release.cause())) {
                if (lastCompleted == null || awaitsSuccessor != null) {
                    throw new Violation(this, release.id() + " was " + release.cause() + " before its time");
                }
                awaitsSuccessor = lastCompleted;
            }
        }
    }

    private boolean isDue(int cell, String id, Lease.State cause) {
        return switch (cause) {
            case COMPLETED -> endings.contains(new Request.Complete(id, null));
            case CANCELLED -> endings.contains(new Request.Cancel(id));
            case EXPIRED -> promises.getOrDefault(id, List.of()).stream().allMatch(promise -> hasRunOut(cell, promise));
            case HELD -> false;
        };
    }

    /** A jump of the monotonic clock breaks the assumption on clock rates, and may cost a holder one tick. */
    private boolean hasRunOut(int cell, Promise promise) {
        long lostMs = world.group(cell).clockJumpsSince(promise.askedAt) * Ledger.MAX_TICK_MS;
        return world.scheduler().now() + lostMs * Scheduler.MILLISECOND >= promise.until;
    }
}
