package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.replay.world.LeaderProcess;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Promise 2: an ID has one committed decision, every answer gives that one, and only its own query gets a 200. */
public final class DecisionsNeverChange implements Invariant {
    private record First(@Nullable Query query, Decision decision) {}

    private final Map<String, First> committed = new HashMap<>();

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Admit admit) {
            add(new First(admit.query(), admit.decision()));
        } else if (event instanceof Event.Reject reject) {
            add(new First(reject.query(), reject.decision()));
        }
    }

    @Override
    public void answered(LeaderProcess leader, Request request, Answer answer, long askedAt) {
        QueryRecord record = Answers.recordOf(answer);
        if (record == null) {
            return;
        }
        First first = committed.get(record.id());
        if (first == null || !first.decision.equals(record.decision())) {
            throw new Violation(this, "a client was told " + record + ", but the log has " + first);
        }
        if (request instanceof Request.Submit submit) {
            boolean same = first.query == null || first.query.equals(submit.query());
            if (same == (answer instanceof Answer.Conflict)) {
                throw new Violation(this, submit + " got " + answer + ", though the log has " + first.query);
            }
        }
    }

    private void add(First decided) {
        if (committed.put(decided.decision.id(), decided) != null) {
            throw new Violation(this, decided.decision.id() + " was decided twice");
        }
    }
}
