package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Ownership;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.HashMap;
import java.util.Map;

/**
 * A new generation gives each archived ID its record, and says of any other old ID only that it is lost. It promises no time
 * on an old lease, and shows one as expired only once its holder's time has run out, and then for good.
 */
public final class ArchivedIdsStay implements Invariant {
    private final World world;
    private final Map<String, Long> decidedIn = new HashMap<>();
    private final Map<String, Event.Release> releases = new HashMap<>();
    private final Map<String, Long> promisedUntil = new HashMap<>();
    private final Map<String, Long> shownExpiredAt = new HashMap<>();

    ArchivedIdsStay(World world) {
        this.world = world;
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Admit admit) {
            decided(cell, admit.id(), admit.seq());
        } else if (event instanceof Event.Reject reject) {
            decided(cell, reject.id(), reject.seq());
        } else if (event instanceof Event.Release release) {
            releases.put(release.id(), release);
        }
    }

    @Override
    public void answered(LeaderProcess leader, Request request, Answer answer, long askedAt) {
        Estate estate = world.group(leader.cell()).books().estate();
        QueryRecord record = Answers.recordOf(answer);
        if (!(request instanceof Request.OfId about) || !estate.knowsHomeOf(about.id())) {
            return;
        }
        int home = estate.homeOf(about.id());
        if (home == leader.cell() && record != null && record.lease() != null && record.promisesTime()) {
            promisedUntil.merge(
                    about.id(), askedAt + Scheduler.micros(record.lease().remainingS()), Math::max);
        }
        Ownership.Restore restore = estate.restoreOf(home);
        if (restore == null
                || estate.latestGenerationOf(home) != leader.cell()
                || answer instanceof Answer.Unavailable
                || answer instanceof Answer.Overloaded) {
            return;
        }
        if (!isRight(request, about.id(), answer, restore.history().lastSeq(), askedAt)) {
            throw new Violation(this, request + " got " + answer + " after the restore of " + restore.history());
        }
    }

    private void decided(int cell, String id, long seq) {
        Estate estate = world.group(cell).books().estate();
        if (!estate.restores().isEmpty() && estate.knowsHomeOf(id) && estate.homeOf(id) != cell) {
            throw new Violation(this, "cell " + cell + " decided " + id + ", which is another generation's");
        }
        decidedIn.put(id, seq);
    }

    private boolean isRight(Request request, String id, Answer answer, long lastSeq, long askedAt) {
        if (decidedIn.getOrDefault(id, Long.MAX_VALUE) > lastSeq) {
            return answer instanceof Answer.Lost;
        }
        Event.Release release = releases.get(id);
        Lease.State ending = release != null && release.seq() <= lastSeq ? release.cause() : null;
        boolean onlyReads = request instanceof Request.Submit || request instanceof Request.Get;
        boolean mayBeOpen = ending == null && shownExpiredAt.getOrDefault(id, Scheduler.NEVER) >= askedAt;
        QueryRecord record = Answers.recordOf(answer);
        if (record == null) {
            return answer instanceof Answer.Lost && !onlyReads && mayBeOpen;
        } else if (record.lease() == null || ending != null) {
            return record.lease() == null || record.lease().state() == ending;
        } else if (record.held()) {
            return onlyReads && mayBeOpen && !record.promisesTime();
        }
        long now = world.scheduler().now();
        shownExpiredAt.putIfAbsent(id, now);
        return record.lease().state() == Lease.State.EXPIRED && now >= promisedUntil.getOrDefault(id, 0L);
    }
}
