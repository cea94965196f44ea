package dev.tollgate.client;

import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Json;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Speed;
import dev.tollgate.model.TenantLimit;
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
            @Nullable Double waitedS) {
        Operation(Op op, @Nullable String id, @Nullable Query query, @Nullable Actual actual) {
            this(op, id, query, actual, null);
        }
    }

    static final List<Pace> PACES = List.of(Pace.values());
    /** A floor allows for more than this, so a shorter wait is not worth telling. */
    private static final long BRIEF_WAIT_US = 100_000;

    private static final TenantLimit NO_DEFAULTS = new TenantLimit(TenantLimit.OTHERS, null, null, null);

    Pace pace;
    final Class<?> replyType;
    /** Null for a call that is not about an ID. */
    final @Nullable Operation operation;
    /** Empty for a call that is not about an ID. */
    final String id;

    final CompletableFuture<Reply> answer = new CompletableFuture<>();
    final long startedUs = ClientClock.micros();
    private final @Nullable HttpRequest document;
    private @Nullable Map<NodeState, Long> barredUntilUs;
    private @Nullable Map<NodeState, Integer> stalls;
    long sentUs;
    /** When a node last said that the query waits. */
    long waitingAtUs;

    int failures;
    /** A node of an earlier release has refused {@code waited_s}, so the next attempt leaves it out. */
    private boolean omitsWait;

    private boolean toldWait;

    private Call(Pace pace, Class<?> type, String id, @Nullable Operation operation, @Nullable HttpRequest document) {
        this.pace = pace;
        this.replyType = type;
        this.id = id;
        this.operation = operation;
        this.document = document;
    }

    static Call submit(Query query) {
        Pace pace = longestWaitS(query) > 0 ? Pace.MAY_WAIT : Pace.DECISION;
        return new Call(pace, QueryRecord.class, query.id(), new Operation(Op.SUBMIT, null, query, null), null);
    }

    static Call about(Op op, String id, @Nullable Actual actual) {
        Pace pace = op == Op.RENEW ? Pace.RENEWAL : Pace.QUICK;
        return new Call(pace, QueryRecord.class, QueryId.check(id), new Operation(op, id, null, actual), null);
    }

    static Call speed(String id) {
        return new Call(Pace.SPEED, Speed.class, id, new Operation(Op.SPEED, id, null, null), null);
    }

    static Call document(HttpRequest request, Class<?> type) {
        return new Call(Pace.DOCUMENT, type, "", null, request);
    }

    /** By the query's own terms. Its tenant's defaults may let it wait longer. */
    private static double longestWaitS(Query query) {
        return NO_DEFAULTS.longestWaitS(query);
    }

    @Nullable
    Query query() {
        return operation == null ? null : operation.query();
    }

    /** When the cluster should have answered, had nothing gone wrong. */
    long dueUs() {
        Query query = query();
        return startedUs + (query == null ? 0 : (long) (longestWaitS(query) * 1e6));
    }

    /** The operation as it is to leave now. A submit says how long it has waited, which a new leader cannot know. */
    Operation leaving() {
        Operation asked = requireNonNull(operation);
        long waitedUs = asked.query() == null || omitsWait ? 0 : ClientClock.micros() - startedUs;
        omitsWait = false;
        toldWait = waitedUs > BRIEF_WAIT_US;
        return toldWait ? new Operation(Op.SUBMIT, null, asked.query(), null, Math.rint(waitedUs / 1e3) / 1e3) : asked;
    }

    /** Whether the reply only says that its node does not know {@code waited_s}. The call should then go again. */
    boolean dropsWaitAfter(Reply reply) {
        omitsWait = toldWait && reply.status() == 400 && reply.detail().startsWith("waited_s:");
        return omitsWait;
    }

    /** The call as a request of its own. Null for the IDs "." and "..", which a path cannot carry. */
    @Nullable
    HttpRequest alone() {
        if (operation == null || id.equals(".") || id.equals("..")) {
            return document;
        }
        String path = "/v1/queries/" + id.replace("+", "%2B");
        String timeout = "?timeout_s=" + pace.timeoutS;
        Query query = operation.query();
        Actual actual = operation.actual();
        if (query != null) {
            Double waitedS = leaving().waitedS();
            return new HttpRequest(
                    "PUT", path + timeout + (waitedS == null ? "" : "&waited_s=" + waitedS), Json.bytes(query));
        } else if (operation.op() == Op.GET) {
            return HttpRequest.get(path + timeout);
        }
        String action = "/" + operation.op().name().toLowerCase(Locale.ROOT);
        return new HttpRequest(
                "POST", path + action + timeout, actual == null ? new byte[0] : Json.bytes(Map.of("actual", actual)));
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
