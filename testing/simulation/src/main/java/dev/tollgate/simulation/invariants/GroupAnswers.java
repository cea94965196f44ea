package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.GroupRenewal;
import dev.tollgate.model.Lease;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Watcher;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Shows a group's answer to the invariants as a renewal of each lease that it promises time to, so they hold both to one standard. */
public final class GroupAnswers implements Watcher {
    private final List<Invariant> invariants;
    private final GroupStatements statements = new GroupStatements();
    private final Map<String, Decision> admissions = new HashMap<>();

    public GroupAnswers(List<Invariant> invariants) {
        this.invariants = invariants;
    }

    @Override
    public void requested(LeaderProcess leader, Request request) {
        statements.requested(request);
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Admit admit) {
            admissions.put(admit.id(), admit.decision());
        }
    }

    @Override
    public void answered(LeaderProcess leader, Request request, Answer answer, long askedAt) {
        for (Answer.Recorded one : oneByOne(answer)) {
            Request renew = new Request.Renew(one.record().id());
            invariants.forEach(invariant -> invariant.requested(leader, renew));
            invariants.forEach(invariant -> invariant.answered(leader, renew, one, askedAt));
        }
    }

    @Override
    public void delivered(Answer answer, long sentAt) {
        oneByOne(answer).forEach(one -> invariants.forEach(invariant -> invariant.delivered(one, sentAt)));
    }

    private List<Answer.Recorded> oneByOne(Answer answer) {
        if (!(answer instanceof Answer.GroupRenewed renewed)) {
            return List.of();
        }
        GroupRenewal renewal = renewed.renewal();
        Lease lease = new Lease(Lease.State.HELD, renewal.remainingS());
        return statements.renewed(renewal.group(), renewal.round(), renewal.notRenewed()).stream()
                .map(id -> new Answer.Recorded(new QueryRecord(admissionOf(id), lease)))
                .toList();
    }

    private Decision admissionOf(String id) {
        Decision admission = admissions.get(id);
        if (admission == null) {
            throw new Violation(this, id + " was renewed in a group, though it was never admitted");
        }
        return admission;
    }
}
