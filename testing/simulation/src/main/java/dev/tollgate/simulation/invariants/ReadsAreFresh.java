package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.HashMap;
import java.util.Map;

/**
 * An answer never hides a decision or an ending that was committed before the request came, nor makes one up. A restored cell
 * lacks the endings that were not archived, so {@link ArchivedIdsStay} judges what it says of old leases.
 */
public final class ReadsAreFresh implements Invariant {
    private record Ending(long at, Lease.State cause) {}

    private final World world;
    private final Scheduler scheduler;
    private final Map<String, Long> decidedAt = new HashMap<>();
    private final Map<String, Ending> endings = new HashMap<>();

    ReadsAreFresh(World world) {
        this.world = world;
        scheduler = world.scheduler();
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Admit admit) {
            decidedAt.put(admit.id(), scheduler.now());
        } else if (event instanceof Event.Reject reject) {
            decidedAt.put(reject.id(), scheduler.now());
        } else if (event instanceof Event.Release release) {
            endings.put(release.id(), new Ending(scheduler.now(), release.cause()));
        }
    }

    @Override
    public void answered(LeaderProcess leader, Request request, Answer answer, long askedAt) {
        if (answer instanceof Answer.Unknown unknown) {
            checkUndecided(unknown.id(), askedAt);
        } else if (answer instanceof Answer.Pending pending) {
            checkUndecided(pending.id(), askedAt);
        }
        QueryRecord record = Answers.recordOf(answer);
        if (record != null && record.lease() != null && !isOfEarlierGeneration(record.id(), leader.cell())) {
            Ending ending = endings.get(record.id());
            boolean fresh = record.held()
                    ? ending == null || ending.at >= askedAt
                    : ending != null && ending.cause == record.lease().state();
            if (!fresh) {
                throw new Violation(this, request + " got " + record.lease() + ", but the log has " + ending);
            }
        }
    }

    private boolean isOfEarlierGeneration(String id, int cell) {
        Estate estate = world.group(cell).books().estate();
        return !estate.restores().isEmpty()
                && estate.homeOf(id) != cell
                && estate.latestGenerationOf(estate.homeOf(id)) == cell;
    }

    private void checkUndecided(String id, long askedAt) {
        if (decidedAt.getOrDefault(id, Scheduler.NEVER) < askedAt) {
            throw new Violation(this, id + " was said to have no decision, after it had one");
        }
    }
}
