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

    /** Past this, gathering grows steeply, or a slow cell would soon hold every connection and delay even its 429s. */
    private static final int MANY_FLIGHTS = 80;

    private static final int EAGER_GATHERING_MS = 4;
    private static final int MAX_BATCH_OPS = 1000;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final Loop loop;
    private final NodeState node;
    private final BiConsumer<Call, Reply> replies;
    private final Queue<Call> gathered = new ArrayDeque<>();
    private final Call.Pace pace;
    private final ClientOptions.Batching batching;
    private int flights;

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
        int gatherMs = switch (batching) {
            case ADAPTIVE -> gatheringMs(flights);
            case ALWAYS -> Math.max(EAGER_GATHERING_MS, gatheringMs(flights));
            case NEVER -> 0;
        };
        if (gatherMs > 0) {
            loop.after(gatherMs * 1000L, () -> node.whenFree(this));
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
        flights++;
        return new Flight(node, calls, replies, loop.micros())
                .start(connection.send(request), alone == null)
                .andThen(ended -> flights--);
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

    static int gatheringMs(int flights) {
        int excess = Math.max(0, flights - MANY_FLIGHTS);
        return (flights + excess * excess / 2) / FLIGHTS_PER_MS_OF_GATHERING;
    }

    private HttpRequest batch(List<Call> calls) {
        BatchBody body = new BatchBody();
        long nowUs = loop.micros();
        while (!gathered.isEmpty() && calls.size() < MAX_BATCH_OPS && body.size() < MAX_BATCH_BYTES) {
            Call call = gathered.remove();
            body.add(call.leavingAt(nowUs));
            calls.add(call);
        }
        return new HttpRequest("POST", "/v1/batch?timeout_s=" + pace.timeoutS, body.finish());
    }
}
