package dev.tollgate.client;

import dev.tollgate.formats.JsonList;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.http.HttpClientConnection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls of one pace, for one node and one home site. While few requests are in flight and a connection is free, a call
 * leaves at once, with any that were made at the same moment. Otherwise calls gather, and leave in one batch.
 */
final class Lane implements Connections.User {
    private static final int FLIGHTS_PER_MS_OF_GATHERING = 16;

    /** Past this, gathering grows steeply, or a slow cell would soon hold every connection and delay even its 429s. */
    private static final int MANY_FLIGHTS = 80;

    private static final int EAGER_GATHERING_MS = 4;
    private static final int MAX_BATCH_OPS = 1000;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final Context context;
    private final Transport transport;
    private final NodeState node;
    private final BiConsumer<Call, Reply> replies;
    private final Queue<Call> gathered = new ArrayDeque<>();
    private final Call.Pace pace;
    private final ClientOptions.Batching batching;
    private int flights;

    Lane(
            Context context,
            Transport transport,
            NodeState node,
            Call.Pace pace,
            ClientOptions.Batching batching,
            BiConsumer<Call, Reply> replies) {
        this.context = context;
        this.transport = transport;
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
            context.owner().setTimer(gatherMs, timer -> node.whenFree(this));
        } else {
            // Calls that have been made already, and are queued for this loop, can still join it.
            context.runOnContext(turn -> node.whenFree(this));
        }
    }

    @Override
    public Call.Pace pace() {
        return pace;
    }

    @Override
    public Future<?> use(HttpClientConnection connection) {
        HttpRequest alone = (gathered.size() == 1 && batching != ClientOptions.Batching.ALWAYS)
                        || batching == ClientOptions.Batching.NEVER
                        || pace == Call.Pace.DOCUMENT
                ? gathered.element().alone()
                : null;
        List<Call> calls = new ArrayList<>();
        if (alone != null) {
            calls.add(gathered.remove());
        }
        HttpRequest request = alone != null ? alone : batch(calls);
        if (!gathered.isEmpty()) {
            context.runOnContext(turn -> node.whenFree(this));
        }
        flights++;
        return new Flight(node, calls, replies)
                .start(transport.send(connection, node.url, request), alone == null)
                .andThen(ended -> flights--);
    }

    @Override
    public void refuse(String why) {
        List<Call> calls = List.copyOf(gathered);
        gathered.clear();
        for (Call call : calls) {
            call.sentUs = ClientClock.micros();
            replies.accept(call, Reply.none(why));
        }
    }

    static int gatheringMs(int flights) {
        int excess = Math.max(0, flights - MANY_FLIGHTS);
        return (flights + excess * excess / 2) / FLIGHTS_PER_MS_OF_GATHERING;
    }

    private HttpRequest batch(List<Call> calls) {
        byte[] body = JsonList.write("ops", () -> takeInto(calls), MAX_BATCH_BYTES);
        return new HttpRequest("POST", "/v1/batch?timeout_s=" + pace.timeoutS, body);
    }

    private Call.@Nullable Operation takeInto(List<Call> calls) {
        if (gathered.isEmpty() || calls.size() == MAX_BATCH_OPS) {
            return null;
        }
        Call call = gathered.remove();
        calls.add(call);
        return call.leaving();
    }
}
