package dev.tollgate.server;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.model.ArchivedCell;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.DateCorrection;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.replica.store.Position;
import dev.tollgate.server.routing.Envelope;
import dev.tollgate.server.routing.HistoryReader;
import dev.tollgate.server.routing.LocalReplica;
import dev.tollgate.server.routing.Switchboard;
import dev.tollgate.transport.NodeConfig;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** A replica that a test steers. While it leads, it admits at once whatever it is not told to hold. */
final class ScriptedReplica implements LocalReplica, Node.ReplicaStarter {
    record Held(Request request, Consumer<Answer> reply) {}

    private static final Placement PLACEMENT = new Placement(
            List.of(
                    new Placement.Part(0, 0.75, "fra", List.of("fra"), List.of("fra")),
                    new Placement.Part(0, 0.25, "iad", List.of("fra", "iad"), List.of("iad"))),
            new Placement.Reserved(Map.of("fra", 3000L, "iad", 1000L), Map.of("fra>iad", 33_334L)),
            0.0025);

    final BlockingQueue<Held> held = new LinkedBlockingQueue<>();
    final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
    final AtomicLong requests = new AtomicLong();
    volatile Predicate<Request> holds = request -> false;
    /** False stands for a leader that has yet to plan what it holds. */
    volatile boolean saysThatQueriesWait = true;
    /** Null leaves a request to the usual script. */
    volatile Function<Request, Answer> answers = request -> null;

    volatile Runnable onPrepareToStop = () -> {};
    volatile Envelope.InForce inForce;
    final BlockingQueue<Position> witnessed = new LinkedBlockingQueue<>();
    volatile ClusterConfig config;
    volatile long generation;
    volatile Position committed = Position.NONE;
    volatile List<Event> history = List.of();
    volatile List<DateCorrection> corrections = List.of();
    volatile String leader;
    volatile Switchboard network;
    private volatile String name;

    ScriptedReplica(String leader) {
        this.leader = leader;
    }

    static Answer admission(String id) {
        return new Answer.Recorded(
                new QueryRecord(new Decision.Admission(id, PLACEMENT, 0.31, 1), new Lease(Lease.State.HELD, 29.5)));
    }

    @Override
    public LocalReplica start(NodeConfig config, Switchboard switchboard) {
        name = config.name();
        network = switchboard;
        return this;
    }

    @Override
    public void request(Request request, Consumer<Answer> reply) {
        requests.incrementAndGet();
        if (!name.equals(leader)) {
            reply.accept(new Answer.Unavailable("It does not lead."));
        } else if (holds.test(request)) {
            held.add(new Held(request, reply));
            if (saysThatQueriesWait && request instanceof Request.Submit submit) {
                network.tellThatItWaits(submit.asker());
            }
        } else if (answers.apply(request) != null) {
            reply.accept(answers.apply(request));
        } else {
            reply.accept(admission(
                    request instanceof Request.Submit submit ? submit.query().id() : name));
        }
    }

    @Override
    public void receive(Message message) {
        messages.add(message);
    }

    @Override
    public String leader() {
        return leader;
    }

    @Override
    public void prepareToStop() {
        onPrepareToStop.run();
    }

    @Override
    public String obstacle() {
        return null;
    }

    @Override
    public List<Event> events(long after, int limit) {
        return history.stream().skip(after).limit(Math.min(limit, 7)).toList();
    }

    @Override
    public Chronology chronology() {
        return new Chronology(corrections, List.of(), List.of(), List.of());
    }

    @Override
    public HistoryReader restored(ArchivedCell lost) {
        return (after, limit) -> List.of();
    }

    @Override
    public Envelope.InForce inForce() {
        return inForce;
    }

    @Override
    public ClusterConfig config() {
        return config;
    }

    @Override
    public long generation() {
        return generation;
    }

    @Override
    public Position committed() {
        return committed;
    }

    @Override
    public void witnessed(String node, Position entry, long stamp) {
        witnessed.add(entry);
    }

    @Override
    public void readdress(NodeConfig config) {}

    @Override
    public CompletableFuture<Void> stopped() {
        return new CompletableFuture<>();
    }

    @Override
    public void close() {}
}
