package dev.tollgate.server.routing;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.liveness.Agent;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Recipient;
import dev.tollgate.spare.sites.CellReservations;
import dev.tollgate.spare.sites.SpareMessage;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mesh;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Peers;
import dev.tollgate.transport.Shed;
import dev.tollgate.transport.Tls;
import dev.tollgate.worker.SiteHealth;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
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
    private final Mesh<Packet> mesh;
    private final Addressing addressing;
    private final Sightings sightings;
    private final List<CellRoute> routes = new CopyOnWriteArrayList<>();

    private final BulkyMessages unsent = new BulkyMessages(Math.max(64 << 20, HEAP_BYTES / 8));

    private final LoadShedder.Memory memory = new LoadShedder.Memory(
            new RecentIds(Math.min(16 << 20, HEAP_BYTES / 64)),
            new RecentIds(Math.min(4 << 20, HEAP_BYTES / 128)),
            new Shed.Counts());
    private final UpgradeReports reports = new UpgradeReports();

    private final ProbeCounts probes = new ProbeCounts();

    private final OlderNodes olderNodes = new OlderNodes();

    private final WitnessCall witnessCall = new WitnessCall();

    private final Set<String> unlistedSites = ConcurrentHashMap.newKeySet();

    private final Set<String> replacedCells = ConcurrentHashMap.newKeySet();
    private volatile Peers peers;
    private volatile Runnable behind = () -> {};
    private volatile @Nullable ReplicaHandler desk;
    private volatile @Nullable SiteAgent agent;
    private volatile BiConsumer<SpareMessage, Consumer<SpareMessage>> spare = (message, back) -> {};

    public Switchboard(EventLoops loops, NodeConfig config, @Nullable Tls tls, Sightings sightings) {
        this.loops = loops;
        this.sightings = sightings;
        this.config = config;
        peers = new Peers(config);
        addressing = new Addressing(config, sightings, this::generationOf);
        mesh = new Mesh<>(loops, tls, Packet.class, this::unpack);
        use(config.founding());
    }

    void use(ClusterConfig latest) {
        addressing.learn(latest);
        useCells(latest.cells());
        latest.owners()
                .restores()
                .forEach(restore -> replacedCells.add(restore.history().cell()));
    }

    /** Null unless a replica in this process has applied a batch. */
    @Nullable
    Estate estateOfReplica() {
        ReplicaHandler replica = desk;
        return replica == null ? null : replica.estate();
    }

    /** Cells are only added, unless the version that added one was lost with its author. */
    private synchronized void useCells(List<Cell> cells) {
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

    /** As far as this node has seen that cell commit. */
    public long generationOf(String cell) {
        CellRoute route = routeTo(cell);
        return route == null ? Recipient.UNKNOWN_GENERATION : route.generation();
    }

    /** The same for the first cell, even if this node has restarted since and has no ID yet. */
    public long firstGeneration() {
        return sightings.firstGeneration();
    }

    private @Nullable CellRoute routeTo(@Nullable String cell) {
        for (CellRoute route : routes) {
            if (route.cellName.equals(cell)) {
                return route;
            }
        }
        return null;
    }

    private CellRoute route(int index, Cell cell) {
        return new CellRoute(
                index, cell.name(), likelyLeader(cell), new ReplicasOf(cell.name()), unsent, sightings, memory);
    }

    Envelope.@Nullable InForce inForceAt(int cell) {
        return routes.get(cell).inForce();
    }

    /** Until that cell's leader is heard again. */
    void forgetInForceAt(int cell) {
        routes.get(cell).forgetInForce();
    }

    /** Counts every cell that this node has heard of, in any version. */
    int cellCount() {
        return routes.size();
    }

    /** Open queries that may wait under the new rules must not count as a backlog. */
    void tenantsChanged() {
        routes.forEach(route -> route.shedder.forgetOpenQueries());
    }

    /** Runs it now and then, on a loop. */
    void repeat(Runnable step) {
        loops.next().runOnContext(ignored -> loops.vertx().setPeriodic(SWEEP_MS, timer -> step.run()));
    }

    /** Ends the threads that read this replica's history for other nodes. */
    public void stopReading() {
        ReplicaHandler replica = desk;
        if (replica != null) {
            replica.stopReading();
        }
    }

    /** Called when the leader in this process writes to a cell that the node has not heard of. */
    void whenBehind(Runnable catchUp) {
        behind = catchUp;
    }

    public void start() throws IOException {
        mesh.listen(Address.parse(config.listen().mesh()));
        repeat(() -> routes.forEach(CellRoute::sweep));
    }

    /** Call it before the node opens its data. It returns at once in a cluster that no older release has run. */
    public void requireNoOlderReplica() throws IOException {
        if (config.founding().featureLevel() < FeatureLevel.OLDEST) {
            Map<String, Connection<Packet>> called = new TreeMap<>();
            for (NodeConfig.Peer peer : peers.serving()) {
                if (peer.role() == NodeConfig.Role.REPLICA) {
                    called.put(peer.name(), mesh.to(peer.mesh()));
                    call(peer.name(), 0);
                }
            }
            olderNodes.requireNoneAmong(called);
        }
    }

    /** Makes this process answer the probes for its site, each once its healthy millicores have been counted. */
    public void serveAsAgent(Supplier<Optional<SiteHealth.Count>> health, Consumer<CellReservations> reservations) {
        agent = new SiteAgent(loops.vertx(), config, this, health, reservations);
    }

    /** Sets who gets the messages about spare, each with the way back to its sender. */
    public void whenSpare(BiConsumer<SpareMessage, Consumer<SpareMessage>> receiver) {
        spare = receiver;
    }

    public void serveAsReplica(int cell, LocalReplica replica) {
        addressing.follow(replica);
        desk = new ReplicaHandler(config.name(), cell, replica);
        witnessCall.start(
                loops.vertx(),
                () -> peers.serving().stream()
                        .filter(peer -> !Objects.equals(peer.cell(), config.cell()))
                        .toList(),
                replica::otherSites,
                node -> call(node, cell),
                replica::witnessesHeard);
    }

    /** Has that node ask this replica who leads, and so tell what it knows. */
    public void call(String node, int ownCell) {
        send(node, new Envelope.WhoLeads(config.name(), FeatureLevel.LATEST, null, ownCell, HEAP_BYTES, false));
    }

    public void usePeers(Peers changed) {
        peers = changed;
    }

    /** Answers exactly once, on any thread, by the deadline. */
    public void ask(int cell, Request request, Estate estate, Deadline deadline, Consumer<Answer> done) {
        SiteAgent here = agent;
        Request sent = here != null && request instanceof Request.Submit submit
                ? here.sendAhead(submit, cell, estate)
                : request;
        routes.get(cell).shedder.ask(sent, estate, deadline, done);
    }

    @Nullable
    String siteOf(String node) {
        NodeConfig.Peer peer = peers.named(node);
        return peer == null ? null : peer.site();
    }

    /** From the leader in this process. */
    public void tellThatItWaits(Request.Asker asker) {
        ReplicaHandler replica = desk;
        if (replica != null) {
            replica.tellThatItWaits(asker);
        }
    }

    /** The page holds every event in the range that was committed before this call. */
    public void readEvents(int cell, Envelope.EventRange range, Deadline deadline, Consumer<Envelope.Reply> done) {
        routes.get(cell).call(new Request.Sync(), range, CellRoute.Manner.AHEAD, deadline, done);
    }

    public void sendToCell(int cell, Message.Gossip gossip) {
        if (cell < routes.size()) {
            routes.get(cell).tell(gossip);
        } else {
            behind.run();
        }
    }

    public void sendToSite(String site, Message.Probe probe) {
        probes.add(probe);
        tellAny(peers.agentsAt(site), NodeConfig.Peer::mesh, probe);
    }

    public ProbeCounts probes() {
        return probes;
    }

    /** To each agent of the site, which this node may be. */
    public void sendToAgents(String site, SpareMessage message) {
        sendToOtherAgents(site, message);
        if (config.role() == NodeConfig.Role.AGENT && site.equals(config.site())) {
            send(config.name(), new Envelope.Spare(message));
        } else if (peers.agentsAt(site).isEmpty() && unlistedSites.add(site)) {
            LOG.warn(
                    "No agent at {} is among this node's peers, so queries that use it get no spare here. Run `tollgate configure` again.",
                    site);
        }
    }

    public void sendToOtherAgents(String site, SpareMessage message) {
        Envelope envelope = new Envelope.Spare(message);
        peers.agentsAt(site).forEach(peer -> mesh.spareTo(peer.mesh()).send(addressing.to(peer, envelope)));
    }

    /** An old generation that comes back gets no echo, and so admits nothing before it has heard of its fence. */
    @Override
    public void sendToNode(String node, Message.Echo echo) {
        NodeConfig.Peer peer = peers.named(node);
        if (peer != null && (peer.cell() == null || !replacedCells.contains(peer.cell()))) {
            mesh.expressTo(peer.mesh()).send(addressing.to(peer, new Envelope.Tell(echo)));
        }
    }

    @Override
    public void sendAcrossLink(String neighbour, Message message) {
        tellAny(peers.agentsOverLinkTo(neighbour), agent -> requireNonNull(agent.meshOverLink()), message);
    }

    private void tellAny(List<NodeConfig.Peer> agents, Function<NodeConfig.Peer, String> address, Message message) {
        Envelope envelope = new Envelope.Tell(message);
        mesh.sendToAny(agents, address, agent -> addressing.to(agent, envelope));
    }

    /** The other replicas and agents that have not reported, lately and since then, that they can run the level. */
    public List<NodeConfig.Peer> peersBelow(int featureLevel, long sinceMs) {
        return reports.below(featureLevel, peers.serving(), sinceMs, Monotonic.millis());
    }

    /** The ID that this node has, or else the one that the other replicas and agents have reported. */
    public @Nullable String clusterIdInUse() {
        String own = addressing.cluster();
        return own != null ? own : reports.clusterIdOf(peers.serving());
    }

    /** What this node has turned away or dropped, apart from its replica. */
    public Shed.Counts shed() {
        return memory.shed();
    }

    /** Whether a request about the ID would now pass every throttle, since this node has seen it hold a lease. */
    boolean knowsLeaseOf(String id) {
        return memory.passes().contains(id, Monotonic.millis());
    }

    public long openCalls() {
        return routes.stream().mapToLong(CellRoute::openCalls).sum();
    }

    /** How many messages this node has dropped for that reason, since they were not for it. */
    public long droppedMessages(Recipient.Mismatch reason) {
        return addressing.dropped(reason);
    }

    public long provenConnections() {
        return mesh.provenCount();
    }

    /** Answers every open request as unavailable. */
    public void abandonCalls() {
        routes.forEach(CellRoute::abandon);
    }

    /** The only way in from the mesh. */
    private void unpack(Packet packet, Connection<Packet> from) {
        if (from.isDialled()) {
            olderNodes.heard(packet);
        }
        if (addressing.accepts(packet)) {
            WayBack back = (answer, left) -> from.send(addressing.answer(packet, answer), left);
            if (from.isDialled() || !turnsAwayAsACopy(packet, back)) {
                noteReport(packet);
                noteLeader(packet);
                receive(packet.envelope(), back);
            }
            return;
        }
        Packet bounce = addressing.bounce(packet);
        if (bounce != null) {
            from.send(bounce);
        }
    }

    /**
     * A cluster that was made from a copy of this one's files has its ID and its names, and differs only in its addresses.
     * So a caller's word of another log, which could stop a cell, is checked at the addresses in this node's own file.
     */
    private boolean turnsAwayAsACopy(Packet packet, WayBack back) {
        Packet.Header header = packet.header();
        if (header == null) {
            return false;
        }
        Envelope envelope = packet.envelope();
        ReplicaHandler replica = desk;
        if (replica != null
                && envelope instanceof Envelope.WhoLeads question
                && replica.mayBeOfAnotherLog(question.seen())) {
            call(header.from(), requireNonNull(question.seen()).cell());
            replica.sayIfLeading(question, back);
            return true;
        }
        if (replica != null && envelope instanceof Envelope.Ask ask && replica.mayBeOfAnotherLog(ask.seen())) {
            call(header.from(), ask.cell());
            back.send(new Envelope.Declined(
                    ask.cell(), ask.call(), config.name(), "This node has seen another log of the cell."));
            return true;
        }
        Envelope.Commit claimed = envelope instanceof Envelope.Leads hint ? hint.committed() : header.log();
        if (claimed != null
                && claimed.cell() < routes.size()
                && routes.get(claimed.cell()).doubts(claimed)) {
            addressing.drop(packet, Recipient.Mismatch.GENERATION);
            return true;
        }
        return false;
    }

    private void noteLeader(Packet packet) {
        Packet.Header header = packet.header();
        if (header != null
                && packet.envelope() instanceof Envelope.Tell tell
                && tell.message() instanceof Message.Gossip gossip
                && gossip.cell() < routes.size()) {
            routes.get(gossip.cell()).gossipedBy(header.from(), gossip.epoch());
        }
    }

    private void noteReport(Packet packet) {
        if (packet.envelope() instanceof Envelope.WhoLeads question && question.node() != null) {
            String clusterId = requireNonNull(packet.header()).to().cluster();
            reports.heard(question.node(), question.featureLevel(), clusterId, Monotonic.millis());
        }
    }

    private void receive(Envelope envelope, WayBack back) {
        ReplicaHandler replica = desk;
        if (envelope instanceof Envelope.Reply reply) {
            routes.get(reply.cell()).finish(reply);
        } else if (envelope instanceof Envelope.Spare about) {
            spare.accept(about.message(), answer -> back.send(new Envelope.Spare(answer)));
        } else if (envelope instanceof Envelope.Waits notice) {
            routes.get(notice.cell()).waits(notice);
        } else if (envelope instanceof Envelope.Declined declined) {
            routes.get(declined.cell()).declined(declined);
        } else if (envelope instanceof Envelope.Leads hint) {
            routes.get(hint.cell()).hinted(hint);
        } else if (envelope instanceof Envelope.Bounced bounced) {
            CellRoute route = routeTo(bounced.wanted().cell());
            if (route != null) {
                route.bounced(bounced.wanted().node());
            }
        } else if (envelope instanceof Envelope.WhoLeads call && call.startingIn() != null) {
            if (call.startingIn() < routes.size()) {
                back.send(routes.get(call.startingIn()).question());
            }
        } else if (replica != null) {
            replica.receive(envelope, back);
            if (envelope instanceof Envelope.WhoLeads question && question.node() != null) {
                witnessCall.heard(question.node(), WitnessCall.Memory.of(question));
                if (sharesCellWith(question.node())) {
                    replica.heapReported(question.node(), question.heapBytes());
                }
            }
        } else if (envelope instanceof Envelope.Tell tell) {
            SiteAgent here = agent;
            if (here != null) {
                here.receive(tell.message());
            }
        } else if (envelope instanceof Envelope.Ask ask) {
            back.send(new Envelope.Declined(ask.cell(), ask.call(), config.name(), "Its replicas are starting."));
        }
    }

    private boolean send(String node, Envelope envelope) {
        if (node.equals(config.name())) {
            receive(envelope, (answer, left) -> {
                left.run();
                receive(answer, (unheard, gone) -> gone.run());
            });
            return true;
        }
        NodeConfig.Peer peer = peers.named(node);
        return peer != null && mesh.to(peer.mesh()).send(addressing.to(peer, envelope));
    }

    private @Nullable Connection<Packet> connectionTo(String node) {
        NodeConfig.Peer peer = peers.named(node);
        return peer == null ? null : mesh.to(peer.mesh());
    }

    private boolean sharesCellWith(String node) {
        NodeConfig.Peer peer = peers.named(node);
        return peer != null && peer.role() == NodeConfig.Role.REPLICA && Objects.equals(peer.cell(), config.cell());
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
        public @Nullable Connection<Packet> connectionTo(String name) {
            return Switchboard.this.connectionTo(name);
        }

        @Override
        public @Nullable Connection<Packet> bulkConnectionTo(String name) {
            NodeConfig.Peer peer = peers.named(name);
            return peer == null ? null : mesh.bulkTo(peer.mesh());
        }

        @Override
        public @Nullable Connection<Packet> crowdConnectionTo(String name) {
            NodeConfig.Peer peer = peers.named(name);
            return peer == null ? null : mesh.crowdTo(peer.mesh());
        }

        @Override
        public Envelope.WhoLeads whoLeads(Envelope.@Nullable Commit seen, boolean recalled) {
            return new Envelope.WhoLeads(config.name(), FeatureLevel.LATEST, seen, null, HEAP_BYTES, recalled);
        }

        @Override
        public @Nullable Packet address(String name, Envelope envelope) {
            NodeConfig.Peer peer = peers.named(name);
            return peer == null ? null : addressing.to(peer, envelope);
        }

        @Override
        public boolean send(String name, Envelope envelope) {
            return Switchboard.this.send(name, envelope);
        }
    }
}
