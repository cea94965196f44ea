package dev.tollgate.audit;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Histories and replies that a test writes out, on sites of 10 cores. Times are in milliseconds. */
final class Story {
    static final Instant ANY_TIME = Instant.EPOCH;

    final Map<String, List<Event>> histories = Map.of("east", new ArrayList<>(), "west", new ArrayList<>());
    final List<Outage> outages = new ArrayList<>();
    private final Map<String, List<Exchange>> records = new HashMap<>();
    private final Map<String, Query> queries = new HashMap<>();
    private final Map<String, Decision> decisions = new HashMap<>();
    String client = "first";

    @Nullable
    Duration skew;

    Story() {
        histories.keySet().forEach(cell -> event(cell, seq -> new Event.Amend(seq, ANY_TIME, Fixtures.charter(10))));
    }

    void event(String cell, LongFunction<Event> atSeq) {
        histories.get(cell).add(atSeq.apply(histories.get(cell).size() + 1));
    }

    /** At site a, by cell east. */
    void admit(String id, int cores) {
        admit("east", Fixtures.query(id, "a", cores), "a");
    }

    void admit(String cell, Query query, String site) {
        admit(cell, query, Fixtures.admission(query, site));
    }

    void admit(String cell, Query query, Decision.Admission admission) {
        queries.put(query.id(), query);
        decisions.put(query.id(), admission);
        event(cell, seq -> new Event.Admit(seq, ANY_TIME, query.id(), query, admission));
    }

    void release(String id, Lease.State cause) {
        event("east", seq -> new Event.Release(seq, ANY_TIME, id, cause, null));
    }

    /** East lends, and both sides log it. */
    void lend(String resource, long lent, long returned) {
        histories.keySet().forEach(cell -> loan(cell, resource, lent, returned));
    }

    void loan(String cell, String resource, long lent, long returned) {
        event(cell, seq -> new Event.Loan(seq, ANY_TIME, resource, "east", "west", lent, returned));
    }

    void held(Op op, String id, long sent, long answered, double remainingS) {
        reply(op, id, sent, answered, 200, new QueryRecord(decisions.get(id), new Lease(Lease.State.HELD, remainingS)));
    }

    void resumed(Op op, String id, long sent, long answered, String holder, double waitS) {
        Lease lease = new Lease(Lease.State.HELD, 30, List.of(), new Lease.Resumed(holder, waitS));
        reply(op, id, sent, answered, 200, new QueryRecord(decisions.get(id), lease));
    }

    /** An ending under the name {@code sent}, whose reply shows the lease still held by {@code holder}. */
    void leftHeld(Op op, String id, long atMs, @Nullable String sent, String holder, double waitS) {
        Lease lease = new Lease(Lease.State.HELD, 30, List.of(), new Lease.Resumed(holder, waitS));
        QueryRecord record = new QueryRecord(decisions.get(id), lease);
        add(new Exchange(op, id, null, "node", atMs * 1000, (atMs + 10) * 1000, 200, record).withHolder(sent));
    }

    void ended(Op op, String id, long sent, long answered, Lease.State state) {
        reply(op, id, sent, answered, 200, new QueryRecord(decisions.get(id), new Lease(state, 0)));
    }

    void reply(Op op, String id, long sent, long answered, int status, @Nullable QueryRecord record) {
        Query query = op == Op.SUBMIT ? queries.get(id) : null;
        add(new Exchange(op, id, query, "node", sent * 1000, answered * 1000, status, record));
    }

    void add(Exchange exchange) {
        records.computeIfAbsent(client, name -> new ArrayList<>()).add(exchange);
    }

    AuditReport audit(EventSource source) throws IOException {
        try (Audit audit = new Audit(skew)) {
            records.forEach((name, exchanges) -> exchanges.forEach(audit.recorder(name)));
            return audit.finish(source, outages);
        }
    }

    /** Each as its promise's number, a colon and the text. */
    List<String> violations() throws IOException {
        return audit(Fixtures.source(histories::get)).examples().stream()
                .map(found -> found.promise().number() + ": " + found.what())
                .toList();
    }
}
