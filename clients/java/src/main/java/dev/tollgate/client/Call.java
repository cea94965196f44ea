package dev.tollgate.client;

import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Json;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.GroupRenewal;
import dev.tollgate.model.GroupRound;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Speed;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One thing that the caller asked for, through all its attempts. */
final class Call {
    /** Calls of different paces never share a batch. */
    enum Pace {
        RENEWAL(2),
        HEALTH(0),
        SPEED(1),
        QUICK(3),
        DECISION(5),
        /** Is soon told that it waits, so that it does not keep a connection from newer calls. */
        MAY_WAIT(1),
        WAITING(5),
        DOCUMENT(30);

        /** How long a node may take before it must answer that it cannot say yet. */
        final int timeoutS;

        Pace(int timeoutS) {
            this.timeoutS = timeoutS;
        }
    }

    /** A call about an ID, in the form that it has in a batch. */
    record Operation(
            Op op,
            @Nullable String id,
            @Nullable Query query,
            @Nullable Actual actual,
            @Nullable String holder,
            @Nullable Double waitedS) {
        Operation(Op op, @Nullable String id, @Nullable Query query, @Nullable Actual actual, @Nullable String holder) {
            this(op, id, query, actual, holder, null);
        }
    }

    private record Ending(@Nullable Actual actual, @Nullable String holder) {}

    /**
     * A cell whose commits take longer than a renewal's timeout would answer no try at all, however many there were. So one try
     * at a time may stay open this long, while the retries go on beside it.
     */
    static final int PATIENT_RENEWAL_S = 10;

    static final List<Pace> PACES = List.of(Pace.values());

    Pace pace;
    final Class<?> replyType;
    /** Null for a call that no batch can carry. */
    final @Nullable Operation operation;
    /** Empty for a call that is not about an ID. */
    final String id;

    final CompletableFuture<Reply> answer = new CompletableFuture<>();
    long startedUs;
    private final @Nullable HttpRequest document;
    private @Nullable Map<NodeState, Long> barredUntilUs;
    private @Nullable Map<NodeState, Integer> stalls;
    long sentUs;
    /** When a node last said that the query waits. */
    long waitingAtUs;

    int failures;

    /** Whether a try with {@link #PATIENT_RENEWAL_S} may still be answered. */
    boolean hasPatientTry;

    /** The last that replied or failed to. */
    @Nullable
    NodeState tried;

    private Call(Pace pace, Class<?> type, String id, @Nullable Operation operation, @Nullable HttpRequest document) {
        this.pace = pace;
        this.replyType = type;
        this.id = id;
        this.operation = operation;
        this.document = document;
    }

    static Call submit(Query query) {
        Pace pace = query.longestWaitS() > Query.NO_WAIT_S ? Pace.MAY_WAIT : Pace.DECISION;
        return new Call(pace, QueryRecord.class, query.id(), new Operation(Op.SUBMIT, null, query, null, null), null);
    }

    static Call about(Op op, String id) {
        Pace pace = op == Op.RENEW ? Pace.RENEWAL : Pace.QUICK;
        return new Call(pace, QueryRecord.class, QueryId.check(id), new Operation(op, id, null, null, null), null);
    }

    static Call ending(Op op, String id, @Nullable Actual actual, @Nullable String holder) {
        return new Call(
                Pace.QUICK, QueryRecord.class, QueryId.check(id), new Operation(op, id, null, actual, holder), null);
    }

    static Call speed(String id) {
        return new Call(Pace.SPEED, Speed.class, id, new Operation(Op.SPEED, id, null, null, null), null);
    }

    static Call document(HttpRequest request, Class<?> type) {
        return new Call(Pace.DOCUMENT, type, "", null, request);
    }

    /** No batch carries it. */
    static Call resume(String id, String holder) {
        String path = path(QueryId.check(id)) + "/resume?timeout_s=" + Pace.WAITING.timeoutS;
        HttpRequest request = new HttpRequest("POST", path, Json.bytes(Map.of("holder", holder)));
        return new Call(Pace.DOCUMENT, QueryRecord.class, id, null, request);
    }

    /** Likewise. */
    static Call groupRound(String name, GroupRound round) {
        String path = "/v1/groups/" + name.replace("+", "%2B") + "/renew";
        return new Call(Pace.RENEWAL, GroupRenewal.class, name, null, new HttpRequest("POST", path, Json.bytes(round)));
    }

    static Call queryOf(String id) {
        String path = path(id) + "/query?timeout_s=" + Pace.QUICK.timeoutS;
        return new Call(Pace.DOCUMENT, Query.class, id, null, HttpRequest.get(path));
    }

    /** Of the try that leaves next. */
    int timeoutS() {
        return isDueAPatientTry() ? PATIENT_RENEWAL_S : pace.timeoutS;
    }

    boolean isDueAPatientTry() {
        return pace == Pace.RENEWAL && !hasPatientTry;
    }

    /** Whether a 202 is no answer to it. */
    boolean awaitsDecision() {
        return operation == null ? replyType == QueryRecord.class && !id.isEmpty() : operation.op() == Op.SUBMIT;
    }

    String node() {
        return tried == null ? "" : tried.url.toString();
    }

    boolean onlyReads() {
        return operation != null
                ? operation.op() == Op.GET
                : document != null && document.method().equals("GET");
    }

    boolean endsALease() {
        return operation != null && (operation.op() == Op.COMPLETE || operation.op() == Op.CANCEL);
    }

    @Nullable
    Query query() {
        return operation == null ? null : operation.query();
    }

    /** When the cluster should have answered. Only it knows how long a tenant's default lets a query wait. */
    long dueUs() {
        Query query = query();
        return Math.max(waitingAtUs, startedUs + (query == null ? 0 : (long) (query.longestWaitS() * 1e6)));
    }

    /** The operation as it is to leave now. A submit says how much of its deadline is spent, which a new leader cannot know. */
    Operation leavingAt(long nowUs) {
        Query query = query();
        return query != null && query.mayHaveDeadline()
                ? new Operation(Op.SUBMIT, null, query, null, null, Math.rint((nowUs - startedUs) / 1e3) / 1e3)
                : requireNonNull(operation);
    }

    /** The call as a request of its own. Null for the IDs "." and "..", which a path cannot carry. */
    @Nullable
    HttpRequest alone(long nowUs) {
        String timeout = "?timeout_s=" + timeoutS();
        if (document != null && pace == Pace.RENEWAL) {
            return new HttpRequest(document.method(), document.path() + timeout, document.body());
        }
        if (operation == null || id.equals(".") || id.equals("..")) {
            return document;
        }
        String path = path(id);
        Query query = operation.query();
        if (query != null) {
            Double waitedS = leavingAt(nowUs).waitedS();
            return new HttpRequest(
                    "PUT", path + timeout + (waitedS == null ? "" : "&waited_s=" + waitedS), Json.bytes(query));
        } else if (operation.op() == Op.GET) {
            return HttpRequest.get(path + timeout);
        }
        String action = "/" + operation.op().name().toLowerCase(Locale.ROOT);
        byte[] body = operation.actual() == null && operation.holder() == null
                ? new byte[0]
                : Json.bytes(new Ending(operation.actual(), operation.holder()));
        return new HttpRequest("POST", path + action + timeout, body);
    }

    private static String path(String id) {
        return "/v1/queries/" + id.replace("+", "%2B");
    }

    void bar(NodeState node, long untilUs) {
        if (barredUntilUs == null) {
            barredUntilUs = new HashMap<>();
        }
        barredUntilUs.put(node, untilUs);
    }

    void stalledAt(NodeState node) {
        if (stalls == null) {
            stalls = new HashMap<>();
        }
        stalls.merge(node, 1, Integer::sum);
    }

    /** How often that node has kept it long, and then given no answer. */
    int stallsAt(NodeState node) {
        return stalls == null ? 0 : stalls.getOrDefault(node, 0);
    }

    long barredUntilUs(NodeState node) {
        return barredUntilUs == null ? 0 : barredUntilUs.getOrDefault(node, 0L);
    }
}
