package dev.tollgate.server.routing;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.liveness.Agent;
import dev.tollgate.ledger.ClockReading;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.spare.sites.CellReservations;
import dev.tollgate.spare.sites.SpareMessage;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mailbox;
import dev.tollgate.transport.Mesh;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Peers;
import dev.tollgate.transport.Tls;
import io.vertx.core.Context;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins this process's agent or replica, and its clients' requests, to the mesh. Any thread may call it. */
public final class Switchboard implements Agent.Network {
    private static final long SWEEP_MS = 50;
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
    private static final Logger LOG = LoggerFactory.getLogger(Switchboard.class);

    private final EventLoops loops;
    private final NodeConfig config;
    private final EnvelopeCodec codec = new EnvelopeCodec();
    private final Mesh<Envelope> mesh;
    /** Connections of their own, so that no decision queues behind a large answer. */
    private final Mesh<Envelope> reports;

    /** Likewise, so that no probe queues behind claims for spare, and no claim behind a report. */
    private final Mesh<Envelope> claims;

    private final List<CellRoute> routes = new CopyOnWriteArrayList<>();

    private final ReportedLevels levels = new ReportedLevels();

    private final WitnessCall witnessCall = new WitnessCall();

    private final Set<String> unlistedSites = ConcurrentHashMap.newKeySet();

    /** Takes the replies of this process's own replica to the loop that asked, since the leader's thread is the busiest. */
    private final ThreadLocal<Consumer<Envelope>> ownReplies = ThreadLocal.withInitial(this::mailboxOfThisThread);

    private volatile Peers peers;
    private volatile Runnable behind = () -> {};
    private volatile @Nullable ReplicaHandler desk;
    private volatile Consumer<Message> agent = message -> {};
    private volatile BiConsumer<SpareMessage, Consumer<SpareMessage>> spare = (message, back) -> {};

    public Switchboard(EventLoops loops, NodeConfig config, @Nullable Tls tls) {
        this.loops = loops;
        this.config = config;
        peers = new Peers(config);
        mesh = new Mesh<>(loops, tls, codec, (envelope, from) -> receive(envelope, from::send));
        reports = new Mesh<>(loops, tls, Envelope.class, (envelope, from) -> receive(envelope, from::send));
        claims = new Mesh<>(loops, tls, Envelope.class, (envelope, from) -> receive(envelope, from::send));
        useConfig(config.founding());
    }

    /** Cells are only added, unless the version that added one was lost with its author. */
    synchronized void useConfig(ClusterConfig cluster) {
        codec.useLevel(cluster.featureLevel());
        List<Cell> cells = cluster.cells();
        for (int index = 0; index < cells.size(); index++) {
            Cell cell = cells.get(index);
            if (index == routes.size()) {
                routes.add(route(index, cell));
            } else if (!routes.get(index).cellName.equals(cell.name())) {
                routes.set(index, route(index, cell)).abandon();
            }
        }
    }

    String nameOf(int cell) {
        return routes.get(cell).cellName;
    }

    private CellRoute route(int index, Cell cell) {
        return new CellRoute(index, cell.name(), likelyLeader(cell), new ReplicasOf(cell.name()));
    }

    /** Called when the leader in this process writes to a cell that the node has not heard of. */
    void whenBehind(Runnable catchUp) {
        behind = catchUp;
    }

    public void start() throws IOException {
        mesh.listen(Address.parse(requireNonNull(config.listen().mesh())));
        loops.next()
                .runOnContext(
                        ignored -> loops.vertx().setPeriodic(SWEEP_MS, timer -> routes.forEach(CellRoute::sweep)));
    }

    /** Makes this process answer the probes for its site, with the healthy millicores of that moment, if known. */
    public void serveAsAgent(Supplier<OptionalLong> healthyMillicores, Consumer<CellReservations> reported) {
        long run = new SecureRandom().nextLong();
        Agent siteAgent = new Agent(config.site(), this, () -> new ClockReading(run, Monotonic.micros()));
        RecentProbes recent = new RecentProbes();
        agent = message -> {
            if (recent.isRepeat(message, Monotonic.millis())) {
                return;
            }
            if (message instanceof Message.Probe probe && probe.reservations() != null) {
                reported.accept(probe.reservations());
            }
            healthyMillicores.get().ifPresent(healthy -> siteAgent.receive(message, healthy));
        };
    }

    /** Sets who gets the messages about spare, each with the way back to its sender. */
    public void whenSpare(BiConsumer<SpareMessage, Consumer<SpareMessage>> receiver) {
        spare = receiver;
    }

    public void serveAsReplica(int cell, LocalReplica replica) {
        desk = new ReplicaHandler(config.name(), cell, replica);
        Envelope call = new Envelope.WhoLeads(config.name(), FeatureLevel.LATEST, null, cell, HEAP_BYTES);
        witnessCall.start(
                loops.vertx(),
                peers.serving().stream()
                        .filter(peer -> !Objects.equals(peer.cell(), config.cell()))
                        .map(NodeConfig.Peer::name)
                        .toList(),
                node -> send(node, call),
                replica::witnessesHeard);
    }

    public void usePeers(Peers changed) {
        peers = changed;
    }

    /** Answers exactly once, on any thread, by the deadline. */
    public void ask(int cell, Request request, Estate estate, Deadline deadline, Consumer<Answer> done) {
        CellRoute route = routes.get(cell);
        long nowMs = Monotonic.millis();
        // A query that may wait stays open for long, which says nothing about the cell's speed.
        if (!(request instanceof Request.Submit submit
                && estate.rulesOf(submit.query().tenant()).longestWaitS(submit.query()) == 0)) {
            route.call(request, null, deadline, reply -> done.accept(reply.answer()));
        } else if (route.throttle.enter(submit.query().tenant(), nowMs)) {
            route.call(request, null, deadline, reply -> {
                route.throttle.leave(submit.query().tenant(), reply.answer(), nowMs, Monotonic.millis());
                done.accept(reply.answer());
            });
        } else {
            done.accept(Answer.OVERLOADED);
        }
    }

    /** The page holds every event in the range that was committed before this call. */
    public void readEvents(int cell, Envelope.EventRange range, Deadline deadline, Consumer<Envelope.Reply> done) {
        routes.get(cell).call(new Request.Sync(), range, deadline, done);
    }

    public void sendToCell(int cell, Message.Gossip gossip) {
        if (cell < routes.size()) {
            routes.get(cell).tell(gossip);
        } else {
            behind.run();
        }
    }

    public void sendToSite(String site, Message.Probe probe) {
        mesh.sendToAny(peers.agentsAt(site), new Envelope.Tell(probe));
    }

    /** To each agent of the site, which this node may be. */
    public void sendToAgents(String site, SpareMessage message) {
        sendToOtherAgents(site, message);
        if (config.role() == NodeConfig.Role.AGENT && site.equals(config.site())) {
            send(config.name(), new Envelope.Spare(message));
        } else if (peers.agentsAt(site).isEmpty() && unlistedSites.add(site)) {
            LOG.warn("No agent at {} is among this node's peers, so queries that use it get no spare here", site);
        }
    }

    public void sendToOtherAgents(String site, SpareMessage message) {
        for (String address : peers.agentsAt(site)) {
            claims.to(address).send(new Envelope.Spare(message));
        }
    }

    @Override
    public void sendToNode(String node, Message.Echo echo) {
        NodeConfig.Peer peer = peers.named(node);
        if (peer != null) {
            mesh.expressTo(requireNonNull(peer.mesh())).sendTwice(new Envelope.Tell(echo));
        }
    }

    @Override
    public void sendAcrossLink(String neighbour, Message.Crossing crossing) {
        mesh.sendToAny(peers.agentsOverLinkTo(neighbour), new Envelope.Tell(crossing));
    }

    /** The other replicas and agents that have not lately reported that they can run the level. */
    public List<NodeConfig.Peer> peersBelow(int featureLevel) {
        return levels.below(featureLevel, peers.serving(), Monotonic.millis());
    }

    public long openCalls() {
        return routes.stream().mapToLong(CellRoute::openCalls).sum();
    }

    public long provenConnections() {
        return mesh.provenCount();
    }

    /** Ends the threads that read this replica's history for other nodes. */
    public void stopReading() {
        ReplicaHandler replica = desk;
        if (replica != null) {
            replica.stopReading();
        }
    }

    /** Answers every open request as unavailable. */
    public void abandonCalls() {
        routes.forEach(CellRoute::abandon);
    }

    private void receive(Envelope envelope, Consumer<Envelope> back) {
        ReplicaHandler replica = desk;
        if (envelope instanceof Envelope.WhoLeads question && question.node() != null) {
            levels.heard(question.node(), question.featureLevel(), Monotonic.millis());
        }
        if (envelope instanceof Envelope.Reply reply) {
            routes.get(reply.cell()).finish(reply);
        } else if (envelope instanceof Envelope.Spare about) {
            spare.accept(about.message(), answer -> back.accept(new Envelope.Spare(answer)));
        } else if (envelope instanceof Envelope.Declined declined) {
            routes.get(declined.cell()).declined(declined);
        } else if (envelope instanceof Envelope.Leads hint) {
            routes.get(hint.cell()).hinted(hint);
        } else if (envelope instanceof Envelope.WhoLeads call && call.startingIn() != null) {
            if (call.startingIn() < routes.size()) {
                back.accept(routes.get(call.startingIn()).question());
            }
        } else if (replica != null) {
            replica.receive(envelope, back);
            if (envelope instanceof Envelope.WhoLeads question && question.node() != null) {
                witnessCall.heard(question.node());
                if (sharesCellWith(question.node())) {
                    replica.heapReported(question.node(), question.heapBytes());
                }
            }
        } else if (envelope instanceof Envelope.Tell tell) {
            agent.accept(tell.message());
        } else if (envelope instanceof Envelope.Ask ask) {
            back.accept(new Envelope.Declined(ask.cell(), ask.call(), config.name(), "Its replicas are starting."));
        }
    }

    private boolean send(String node, Envelope envelope) {
        if (node.equals(config.name())) {
            receive(envelope, envelope instanceof Envelope.Ask ? ownReplies.get() : this::receiveOwnAnswer);
            return true;
        }
        Connection<Envelope> connection = connectionTo(node);
        return connection != null && connection.send(envelope);
    }

    private Consumer<Envelope> mailboxOfThisThread() {
        Context loop = Objects.requireNonNullElseGet(loops.currentClientLoop(), loops::next);
        return new Mailbox<>(loop, this::receiveOwnAnswer)::post;
    }

    private void receiveOwnAnswer(Envelope answer) {
        receive(answer, unheard -> {});
    }

    private boolean sharesCellWith(String node) {
        NodeConfig.Peer peer = peers.named(node);
        return peer != null && peer.role() == NodeConfig.Role.REPLICA && Objects.equals(peer.cell(), config.cell());
    }

    private @Nullable Connection<Envelope> connectionTo(String node) {
        NodeConfig.Peer peer = peers.named(node);
        return peer == null ? null : mesh.to(requireNonNull(peer.mesh()));
    }

    private @Nullable String likelyLeader(Cell cell) {
        return peers.replicasOf(cell.name()).stream()
                .filter(peer -> cell.replicaSites().indexOf(peer.site()) == 0)
                .map(NodeConfig.Peer::name)
                .findFirst()
                .orElse(null);
    }

    /** Follows the configuration as it changes. */
    private final class ReplicasOf implements CellRoute.Replicas {
        private final String cell;

        ReplicasOf(String cell) {
            this.cell = cell;
        }

        @Override
        public List<String> names() {
            boolean member = config.role() == NodeConfig.Role.REPLICA && cell.equals(config.cell());
            return Stream.concat(
                            member ? Stream.of(config.name()) : Stream.empty(),
                            peers.replicasOf(cell).stream().map(NodeConfig.Peer::name))
                    .toList();
        }

        @Override
        public @Nullable Connection<Envelope> connectionTo(String name) {
            return Switchboard.this.connectionTo(name);
        }

        @Override
        public @Nullable Connection<Envelope> connectionFor(String name, Envelope.Ask ask, boolean busy) {
            NodeConfig.Peer peer = peers.named(name);
            if (peer == null) {
                return null;
            }
            String address = requireNonNull(peer.mesh());
            return ask.isReport() ? reports.to(address) : busy ? mesh.directlyTo(address) : mesh.to(address);
        }

        @Override
        public Envelope.WhoLeads whoLeads(Envelope.@Nullable Commit seen) {
            return new Envelope.WhoLeads(config.name(), FeatureLevel.LATEST, seen, null, HEAP_BYTES);
        }

        @Override
        public boolean send(String name, Envelope envelope) {
            return Switchboard.this.send(name, envelope);
        }
    }
}
