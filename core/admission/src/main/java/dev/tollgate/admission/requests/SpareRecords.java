package dev.tollgate.admission.requests;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Parts;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Decisions;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.SpareBook;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Lease;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.SpareNote;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Logs nodes' {@link SpareNote}s, and adds to a stopped query's record why it was stopped. */
public final class SpareRecords {
    private static final Answer NOTED = new Answer.Noted();

    private final LeaderContext context;
    private final Decisions decisions;

    /** A copy of the ledger's, the oldest first. */
    private final Map<String, Lease.Preempted> stops = new LinkedHashMap<>();

    private final Map<String, Lease.Preempted> underWay = new HashMap<>();

    public SpareRecords(LeaderContext context, Decisions decisions, Applied opening) {
        this.context = context;
        this.decisions = decisions;
        takeUp(opening);
    }

    public void register(Parts parts) {
        parts.serve(Request.NoteSpare.class, this::note);
        parts.serve(Request.CheckLeases.class, this::check);
    }

    public void takeUp(Applied applied) {
        for (SpareBook.Stop stop : applied.stops()) {
            stops.put(stop.id(), stop.why());
            if (stops.size() > SpareBook.MOST_STOPS) {
                stops.remove(stops.keySet().iterator().next());
            }
        }
    }

    /** Wraps a request's reply, which may be called on another thread. Its entry follows those of the stops that are under way. */
    public Consumer<Answer> explaining(Request request, Consumer<Answer> reply) {
        Lease.Preempted why = request instanceof Request.OfId about && !(stops.isEmpty() && underWay.isEmpty())
                ? stops.getOrDefault(about.id(), underWay.get(about.id()))
                : null;
        if (why == null) {
            return reply;
        }
        return answer -> {
            if (answer instanceof Answer.Recorded yes) {
                reply.accept(new Answer.Recorded(explained(yes.record(), why)));
            } else if (answer instanceof Answer.Conflict no) {
                reply.accept(new Answer.Conflict(explained(no.record(), why)));
            } else {
                reply.accept(answer);
            }
        };
    }

    /** Work that was done before the stop reached it has not been stopped. */
    private static QueryRecord explained(QueryRecord record, Lease.Preempted why) {
        Lease lease = record.lease();
        return lease == null || lease.state() == Lease.State.COMPLETED
                ? record
                : new QueryRecord(record.decision(), lease.withPreempted(why));
    }

    private void note(Request.NoteSpare request, Consumer<Answer> reply) {
        if (!context.states().estate().has(Capability.METERED_SPARE)) {
            reply.accept(NOTED);
            return;
        }
        List<SpareNote> known =
                request.notes().stream().filter(this::wasAdmitted).toList();
        known.stream()
                .filter(note -> note.stop() != null)
                .forEach(note -> underWay.putIfAbsent(note.id(), note.stop()));
        context.proposals().add(new Entry.NoteSpare(request.run(), request.number(), known), reply, outcome -> {
            known.stream().filter(note -> note.stop() != null).forEach(note -> underWay.remove(note.id()));
            return NOTED;
        });
    }

    /** The barrier keeps a deposed leader from saying that they are all held. */
    private void check(Request.CheckLeases request, Consumer<Answer> reply) {
        context.proposals()
                .add(
                        new Entry.Barrier(),
                        reply,
                        outcome -> new Answer.NotHeld(request.ids().stream()
                                .filter(id -> context.leases().find(id) == null)
                                .toList()));
    }

    private boolean wasAdmitted(SpareNote note) {
        if (context.leases().find(note.id()) != null) {
            return true;
        }
        Outcome.Settled settled = decisions.peek(note.id());
        return settled != null && settled.ending() != null;
    }
}
