package dev.tollgate.client;

import io.vertx.core.Future;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;

/**
 * Calls of one pace, for one node and one home site. While few requests are in flight and a connection is free, a call
 * leaves at once. Otherwise calls gather, and leave in one batch.
 */
final class Lane implements Connections.User {
    private static final int FLIGHTS_PER_MS_OF_GATHERING = 16;

    private static final int EAGER_GATHERING_MS = 4;
    private static final int MAX_BATCH_OPS = 1000;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final Loop loop;
    private final NodeState node;
    private final BiConsumer<Call, Reply> replies;
    private final Queue<Call> gathered = new ArrayDeque<>();
    private final Call.Pace pace;
    private final ClientOptions.Batching batching;
    private final Spacing spacing = new Spacing();

    Lane(Loop loop, NodeState node, Call.Pace pace, ClientOptions.Batching batching, BiConsumer<Call, Reply> replies) {
        this.loop = loop;
        this.node = node;
        this.pace = pace;
        this.batching = batching;
        this.replies = replies;
    }

    void add(Call call) {
        gathered.add(call);
        if (gathered.size() > 1) {
            return;
        }
        long gatherMs = switch (batching) {
            case ADAPTIVE -> gatheringMs();
            case ALWAYS -> Math.max(EAGER_GATHERING_MS, gatheringMs());
            case NEVER -> 0;
        };
        if (gatherMs > 0) {
            loop.after(gatherMs * 1000, () -> node.whenFree(this));
        } else if (pace == Call.Pace.RENEWAL || pace == Call.Pace.SPEED) {
            loop.execute(() -> node.whenFree(this));
        } else {
            node.whenFree(this);
        }
    }

    @Override
    public Call.Pace pace() {
        return pace;
    }

    @Override
    public boolean goesFirst() {
        return pace == Call.Pace.RENEWAL && spacing.flights() == 0;
    }

    @Override
    public Future<?> use(Transport.Connection connection) {
        HttpRequest alone = (gathered.size() == 1 && batching != ClientOptions.Batching.ALWAYS)
                        || batching == ClientOptions.Batching.NEVER
                        || gathered.element().operation == null
                ? gathered.element().alone(loop.micros())
                : null;
        List<Call> calls = new ArrayList<>();
        if (alone != null) {
            calls.add(gathered.remove());
        }
        HttpRequest request = alone != null ? alone : batch(calls);
        if (!gathered.isEmpty()) {
            loop.execute(() -> node.whenFree(this));
        }
        long nowUs = loop.micros();
        spacing.departed(nowUs);
        return new Flight(node, calls, replies, nowUs)
                .start(connection.send(request), alone == null)
                .andThen(ended -> spacing.landed(nowUs));
    }

    @Override
    public void refuse(String why) {
        List<Call> calls = List.copyOf(gathered);
        gathered.clear();
        for (Call call : calls) {
            call.sentUs = loop.micros();
            replies.accept(call, Reply.none(why));
        }
    }

    /** Renewals and speeds must not wait long, and documents are never batched. */
    private long gatheringMs() {
        boolean spares = pace != Call.Pace.RENEWAL && pace != Call.Pace.SPEED && pace != Call.Pace.DOCUMENT;
        return Math.max(
                spacing.flights() / FLIGHTS_PER_MS_OF_GATHERING, spares ? node.sparingUs(pace, spacing) / 1000 : 0);
    }

    private HttpRequest batch(List<Call> calls) {
        BatchBody body = new BatchBody();
        long nowUs = loop.micros();
        while (!gathered.isEmpty() && calls.size() < MAX_BATCH_OPS && body.size() < MAX_BATCH_BYTES) {
            Call call = gathered.remove();
            body.add(call.leavingAt(nowUs));
            calls.add(call);
        }
        int timeoutS = calls.stream().anyMatch(Call::isDueAPatientTry) ? Call.PATIENT_RENEWAL_S : pace.timeoutS;
        return new HttpRequest("POST", "/v1/batch?timeout_s=" + timeoutS, body.finish());
    }
}
