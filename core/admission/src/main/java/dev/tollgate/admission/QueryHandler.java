package dev.tollgate.admission;

import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Decisions;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers clients. Every reply that can change comes from applying an entry, so it is durable and linearizable. */
final class QueryHandler {
    private static final int MAX_UNDECIDED = 200_000;
    private static final int MAX_CALLERS_PER_ID = 64;
    /** A query that does not wait is decided well within this, so a longer timeout needs no timer. */
    private static final long SURELY_DECIDED_MS = 5000;

    private static final Answer TOO_BULKY = new Answer.Overloaded(
            "The cell holds too many undecided queries with many inputs or long labels. A shorter one would be taken.");

    private final LeaderContext term;
    private final Decisions decisions;
    private final Pipeline pipeline;
    private final Map<String, Attempt> undecided = new LinkedHashMap<>();
    private final Bulk bulk = new Bulk();

    QueryHandler(LeaderContext term, Decisions decisions) {
        this.term = term;
        this.decisions = decisions;
        pipeline = new Pipeline(term, found -> decided(found.record().id(), found), this::shed);
    }

    Pipeline pipeline() {
        return pipeline;
    }

    /**
     * The ID is looked up before its query is checked, so that an old ID answers under any later topology. A lease is
     * told only by an entry that was proposed after the request came, since it may have run down or ended meanwhile.
     */
    void submit(Query query, long timeoutMs, Consumer<Answer> reply) {
        Attempt attempt = undecided.get(query.id());
        if (attempt != null && !attempt.admissionProposed()) {
            join(attempt, query, timeoutMs, reply);
            return;
        }
        Decided known = decisions.find(query.id());
        if (known == null && attempt == null) {
            start(query, timeoutMs, reply);
        } else if (known != null && known.settled()) {
            reply.accept(answer(query, known.query(), known.record()));
        } else {
            ask(new Entry.Read(query.id()), query.id(), reply, found -> answer(query, found.query(), found.record()));
        }
    }

    /** Reads, completes or cancels. */
    void act(Entry entry, String id, Consumer<Answer> reply) {
        ask(entry, id, reply, found -> new Answer.Recorded(found.record()));
    }

    void renew(String id, Consumer<Answer> reply) {
        ask(
                new Entry.Renew(id),
                id,
                reply,
                found -> found.record().mayRun()
                        ? new Answer.Recorded(found.record())
                        : new Answer.Conflict(found.record()));
    }

    void quote(Query query, Consumer<Answer> reply) {
        Answer obstacle = obstacle(query);
        reply.accept(obstacle != null ? obstacle : new Answer.Quoted(pipeline.quote(query)));
    }

    void resign() {
        undecided.values().forEach(attempt -> attempt.callers.forEach(caller -> caller.reply.accept(Leader.RESIGNED)));
        undecided.clear();
    }

    private void start(Query query, long timeoutMs, Consumer<Answer> reply) {
        Answer obstacle = obstacle(query);
        if (obstacle != null) {
            reply.accept(obstacle);
            return;
        }
        if (!bulk.tryAdd(query)) {
            reply.accept(TOO_BULKY);
            return;
        }
        Attempt attempt = pipeline.start(query);
        undecided.put(query.id(), attempt);
        join(attempt, query, timeoutMs, reply);
    }

    private @Nullable Answer obstacle(Query query) {
        LedgerView books = term.stocks().books();
        if (books.fenced(books.cell())) {
            return new Answer.Gone("This ID's cell is fenced. Use an ID with the @SITE of another cell.");
        }
        if (pipeline.overloaded() || undecided.size() >= MAX_UNDECIDED) {
            return Leader.OVERLOADED;
        }
        try {
            books.estate().checkSites(query);
            Takeovers.check(query, books.estate(), decisions);
            return null;
        } catch (InvalidInputException fault) {
            return new Answer.Invalid(fault.field(), fault.problem());
        }
    }

    private void join(Attempt attempt, Query query, long timeoutMs, Consumer<Answer> reply) {
        if (attempt.callers.size() >= MAX_CALLERS_PER_ID) {
            tellPending(attempt.callers.remove(0));
        }
        Attempt.Caller caller =
                new Attempt.Caller(query, reply, term.proposals().nextSeq());
        attempt.callers.add(caller);
        if (attempt.query.maxWaitS() > 0 || timeoutMs < SURELY_DECIDED_MS) {
            caller.timeout = term.time().timeout(term.time().now() + timeoutMs * Timeline.MILLISECOND, () -> {
                if (attempt.callers.remove(caller)) {
                    tellPending(caller);
                }
            });
        }
    }

    /** Only a commit since the request came shows that no later leader has decided the ID. */
    private void tellPending(Attempt.Caller caller) {
        Answer pending = new Answer.Pending(caller.query.id());
        if (term.proposals().hasApplied(caller.nextSeq)) {
            caller.reply.accept(pending);
        } else {
            term.proposals()
                    .add(
                            new Entry.Read(caller.query.id()),
                            caller.reply,
                            outcome -> outcome instanceof Outcome.Found found
                                    ? answer(caller.query, found.query(), found.record())
                                    : pending);
        }
    }

    private void ask(Entry entry, String id, Consumer<Answer> reply, Function<Outcome.Found, Answer> answer) {
        term.proposals().add(entry, reply, outcome -> {
            if (outcome instanceof Outcome.Found found) {
                decided(id, found);
                return answer.apply(found);
            }
            return undecided.containsKey(id) ? new Answer.Pending(id) : new Answer.Unknown(id);
        });
    }

    private void decided(String id, Outcome.Found found) {
        Attempt attempt = undecided.remove(id);
        if (attempt != null) {
            bulk.remove(attempt.query);
            pipeline.finish(attempt);
            attempt.callers.forEach(caller -> caller.answer(answer(caller.query, found.query(), found.record())));
            attempt.callers.clear();
        }
    }

    /** Forgets a query of which nothing was proposed, and which a rejection would blame on the wrong party. */
    private void shed(Attempt attempt) {
        if (undecided.remove(attempt.query.id()) != null) {
            bulk.remove(attempt.query);
        }
        pipeline.finish(attempt);
        attempt.callers.forEach(caller -> caller.answer(Leader.OVERLOADED));
        attempt.callers.clear();
    }

    /** The rejection of an ID that was cancelled before any query came answers every query. */
    private static Answer answer(Query asked, @Nullable Query recorded, QueryRecord record) {
        return recorded == null || asked.repeats(recorded) ? new Answer.Recorded(record) : new Answer.Conflict(record);
    }
}
