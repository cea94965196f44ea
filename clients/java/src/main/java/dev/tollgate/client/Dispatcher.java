package dev.tollgate.client;

import dev.tollgate.model.Exchange;
import dev.tollgate.model.GroupRenewal;
import dev.tollgate.model.QueryId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Picks a node for each call, and sends the call again until it has an answer. It runs on one event loop. */
final class Dispatcher {
    private static final long WATCH_US = 50_000;
    private static final long FIRST_PAUSE_US = 25_000;
    private static final long LONGEST_PAUSE_US = 800_000;
    /** How long a call avoids a node that failed it without a Retry-After. */
    private static final long AVOID_US = 250_000;
    /** Two nodes that each take this long to fail could pass a call to and fro, while a third is sound. */
    private static final long STALL_US = 500_000;

    /** With fewer calls open, their requests cost too little to be worth sharing. */
    private static final int OPEN_CALLS_TO_SHARE = 64;

    /** A dead cell's calls keep their batches open, so a site shares only for this long after its last answer. */
    private static final long SHARE_AFTER_ANSWER_US = 100_000;

    private static final String ANSWERING_SITES = "@";

    /** No batch carries a group's round, so those have lanes of their own. */
    private static final String GROUPS_OF = "groups of ";

    private record Home(NodeState node, @Nullable String site) {}

    /** The site stands for the ID's home, so that a cell that is down holds up no other cell's calls. Speeds come from a node's memory, so all share a lane. */
    private record LaneKey(
            NodeState node, Call.Pace pace, @Nullable String site) {}

    private final Loop loop;
    private final ClientOptions options;
    private final List<NodeState> nodes;
    private final Map<LaneKey, Lane> lanes = new HashMap<>();
    private final Map<Home, Long> sharesUntilUs = new HashMap<>();
    private final Set<Call> open = new HashSet<>();
    private final SubmitQueue submits;
    private long answeredUs = Long.MIN_VALUE;
    private boolean closed;

    Dispatcher(Loop loop, Transport transport, ClientOptions options) {
        this.loop = loop;
        this.options = options;
        submits = new SubmitQueue(loop);
        nodes = options.urls().stream()
                .map(url -> new NodeState(url, loop, transport))
                .toList();
        loop.every(WATCH_US, () -> nodes.forEach(node -> node.watch(loop.micros(), answeredUs)));
    }

    /** Any thread may call it. */
    CompletableFuture<Reply> ask(Call call) {
        loop.execute(() -> start(call));
        return call.answer;
    }

    /** The answers to the completions and cancellations that are under way. */
    List<CompletableFuture<Reply>> endings() {
        return open.stream().filter(Call::endsALease).map(call -> call.answer).toList();
    }

    void start(Call call) {
        call.startedUs = loop.micros();
        if (closed) {
            fail(call, "The client is closed.");
        } else {
            open.add(call);
            send(call);
        }
    }

    void close() {
        closed = true;
        List.copyOf(open).forEach(call -> fail(call, "The client was closed before the answer came."));
        nodes.forEach(NodeState::close);
        submits.finish();
    }

    private void send(Call call) {
        if (call.query() == null) {
            sendNow(call);
            return;
        }
        long queuedUs = loop.micros();
        submits.add(call.failures > 0, () -> {
            if (loop.micros() > Math.max(giveUpUs(call), queuedUs + STALL_US)) {
                fail(call, "The client has more submits than it can send in time.");
            } else {
                sendNow(call);
            }
        });
    }

    private void sendNow(Call call) {
        if (call.answer.isDone()) {
            open.remove(call);
            return;
        }
        long nowUs = loop.micros();
        NodeState node = choose(call, nowUs);
        if (call.barredUntilUs(node) > nowUs) {
            sendLater(call, call.barredUntilUs(node) - nowUs);
            return;
        }
        lanes.computeIfAbsent(
                        new LaneKey(node, call.pace, laneOf(call, node, nowUs)),
                        key -> new Lane(
                                loop, node, call.pace, options.batching(), (sent, reply) -> replied(node, sent, reply)))
                .add(call);
    }

    /** A lane for each site would leave a busy client's batches nearly empty, so the sites that are answering share one. */
    private @Nullable String laneOf(Call call, NodeState node, long nowUs) {
        if (call.pace == Call.Pace.SPEED) {
            return null;
        }
        String site = QueryId.siteOf(call.id);
        if (call.replyType == GroupRenewal.class) {
            return GROUPS_OF + site;
        }
        return mayShare(call) && nowUs < sharesUntilUs.getOrDefault(new Home(node, site), Long.MIN_VALUE)
                ? ANSWERING_SITES
                : site;
    }

    /** Never a renewal, since one that another cell held up could cost a lease. */
    private boolean mayShare(Call call) {
        return open.size() >= OPEN_CALLS_TO_SHARE && (call.pace == Call.Pace.DECISION || call.pace == Call.Pace.QUICK);
    }

    /**
     * Of the nodes that are up and will take the call now, the most preferred that has stalled it least. If there is
     * none, the first to take it again.
     */
    private NodeState choose(Call call, long nowUs) {
        NodeState best = null;
        for (NodeState node : nodes) {
            if (node.up() && call.barredUntilUs(node) <= nowUs) {
                if (call.stallsAt(node) == 0) {
                    return node;
                }
                best = best == null || call.stallsAt(node) < call.stallsAt(best) ? node : best;
            }
        }
        return best != null ? best : Collections.min(nodes, Comparator.comparingLong(call::barredUntilUs));
    }

    private void replied(NodeState node, Call call, Reply reply) {
        if (call.query() != null && reply.status() == Exchange.NO_REPLY) {
            submits.add(true, () -> takeReply(node, call, reply));
        } else {
            takeReply(node, call, reply);
        }
    }

    private void takeReply(NodeState node, Call call, Reply reply) {
        long nowUs = loop.micros();
        call.tried = node;
        record(node, call, reply, nowUs);
        if (reply.status() == 429) {
            node.answeredOverloaded(nowUs);
        }
        if (reply.status() == 202 && call.awaitsDecision()) {
            call.waitingAtUs = nowUs;
            call.pace = call.operation == null ? call.pace : Call.Pace.WAITING;
            sendLater(call, call.sentUs + FIRST_PAUSE_US - nowUs);
        } else if (reply.inconclusive() && !shed(call, reply)) {
            retry(node, call, reply, nowUs);
        } else {
            answeredUs = call.pace == Call.Pace.SPEED ? answeredUs : nowUs;
            if (reply.status() == 200 && mayShare(call)) {
                sharesUntilUs.put(new Home(node, QueryId.siteOf(call.id)), nowUs + SHARE_AFTER_ANSWER_US);
            }
            open.remove(call);
            call.answer.complete(reply);
        }
    }

    private boolean shed(Call call, Reply reply) {
        return !options.retryBusy() && reply.status() == 429 && call.query() != null && call.failures == 0;
    }

    private void retry(NodeState node, Call call, Reply reply, long nowUs) {
        long retryAfterUs = (long) (reply.retryAfterS() * 1e6);
        long pauseUs = Math.min(LONGEST_PAUSE_US, FIRST_PAUSE_US << Math.min(call.failures, 10));
        pauseUs = call.failures++ == 0 ? 0 : ThreadLocalRandom.current().nextLong(pauseUs / 2, pauseUs);
        // A 503 speaks for one node. A 429 mostly speaks for the cell, which other nodes would only load further.
        pauseUs += reply.status() == 429 ? retryAfterUs : 0;
        call.bar(node, nowUs + (retryAfterUs > 0 ? retryAfterUs : AVOID_US));
        // A node that is down is avoided anyway. Once its cell has a leader again, it is the best place for the call.
        if (reply.status() != 429 && node.up() && nowUs - call.sentUs > STALL_US) {
            call.stalledAt(node);
        }
        long soonestUs = Math.max(nowUs + pauseUs, call.barredUntilUs(choose(call, nowUs)));
        long giveUpUs = giveUpUs(call);
        String why = "No node gave an answer. The last one tried was " + node.url + ": " + reply.detail();
        if (soonestUs > giveUpUs || nodes.stream().allMatch(NodeState::untrusted)) {
            fail(call, why);
            return;
        }
        sendLater(call, pauseUs);
        if (call.onlyReads() && !closed && allAreDown()) {
            cutShort(call, giveUpUs - nowUs, why);
        }
    }

    private long giveUpUs(Call call) {
        return call.dueUs() + options.patience().toMillis() * 1000;
    }

    /** A try at a frozen node takes seconds to fail. One that could change something is waited for, since its answer matters. */
    private void cutShort(Call read, long afterUs, String why) {
        int failures = read.failures;
        loop.after(afterUs, () -> {
            if (read.failures == failures && allAreDown()) {
                fail(read, why);
            }
        });
    }

    private boolean allAreDown() {
        return nodes.stream().noneMatch(NodeState::up);
    }

    private void sendLater(Call call, long pauseUs) {
        if (closed) {
            return;
        }
        if (pauseUs <= 0) {
            loop.execute(() -> send(call));
        } else {
            loop.after(pauseUs, () -> send(call));
        }
    }

    private void fail(Call call, String message) {
        open.remove(call);
        call.answer.completeExceptionally(TollgateException.unanswered(message));
    }

    private void record(NodeState node, Call call, Reply reply, long nowUs) {
        if (call.operation != null && call.pace != Call.Pace.SPEED) {
            options.recorder()
                    .accept(new Exchange(
                                    call.operation.op(),
                                    call.id,
                                    call.query(),
                                    node.url.toString(),
                                    call.sentUs,
                                    nowUs,
                                    reply.status(),
                                    reply.record())
                            .withHolder(call.operation.holder()));
        }
    }
}
