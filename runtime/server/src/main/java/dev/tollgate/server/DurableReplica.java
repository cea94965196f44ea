package dev.tollgate.server;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.model.ArchivedCell;
import dev.tollgate.model.CapacityView.ReplicaView;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.placement.Policy;
import dev.tollgate.replica.DecisionTimes;
import dev.tollgate.replica.HeapShare;
import dev.tollgate.replica.LeaderPace;
import dev.tollgate.replica.Replica;
import dev.tollgate.replica.archive.ArchiveHealth;
import dev.tollgate.replica.archive.EarlierGenerations;
import dev.tollgate.replica.raft.peers.CoreSupply;
import dev.tollgate.replica.raft.peers.Duty;
import dev.tollgate.replica.raft.recovery.Hearing;
import dev.tollgate.replica.store.HistorySize;
import dev.tollgate.replica.store.OtherSites;
import dev.tollgate.replica.store.Position;
import dev.tollgate.server.routing.Envelope;
import dev.tollgate.server.routing.HistoryReader;
import dev.tollgate.server.routing.LocalReplica;
import dev.tollgate.server.routing.Switchboard;
import dev.tollgate.server.usage.UsageIndex;
import dev.tollgate.server.usage.UsageRange;
import dev.tollgate.transport.FoundingTicket;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Shed;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The real replica, with its log on disk, as a node uses it. */
public final class DurableReplica implements LocalReplica {
    private static final Duration USAGE_PATIENCE = Duration.ofSeconds(5);

    private final Replica replica;
    private final UsageIndex usage;
    private final Path dataDir;
    private final Map<ArchivedCell, Restored> restored = new ConcurrentHashMap<>();

    private DurableReplica(NodeConfig config, Replica replica) {
        this.replica = replica;
        dataDir = Path.of(requireNonNull(config.dataDir()));
        usage = new UsageIndex(
                dataDir.resolve("usage"), replica::events, replica::admission, this::chronology, UsageIndex.BLOCK_SIZE);
        replica.onHistoryReplaced(usage::forget);
        usage.start(() -> replica.obstacle() == null ? replica.ledger() : null);
    }

    /** {@code configFolder} is where a founding ticket would be. */
    public static Node.ReplicaStarter deciding(Policy policy, Path configFolder) {
        return (config, switchboard) -> new DurableReplica(
                config,
                Replica.start(
                        config, FoundingTicket.of(configFolder, config.name()), policy, new Through(switchboard)));
    }

    @Override
    public void request(Request request, Consumer<Answer> reply) {
        replica.request(request, reply);
    }

    @Override
    public void receive(Message message) {
        replica.receive(message);
    }

    @Override
    public @Nullable String leader() {
        return replica.leader();
    }

    @Override
    public @Nullable String obstacle() {
        return replica.obstacle();
    }

    @Override
    public long shed(Shed reason) {
        return replica.shed(reason);
    }

    @Override
    public boolean isReplaced() {
        return replica.isReplaced();
    }

    @Override
    public Duty duty() {
        return replica.duty();
    }

    @Override
    public List<ReplicaView> replicas() {
        return replica.replicas();
    }

    @Override
    public List<String> ailments() {
        return replica.ailments();
    }

    @Override
    public @Nullable CoreSupply coreSupply() {
        return replica.coreSupply();
    }

    @Override
    public boolean isDamaged() {
        return replica.isDamaged();
    }

    @Override
    public List<Event> events(long after, int limit) {
        return replica.events(after, limit);
    }

    @Override
    public Chronology chronology() {
        LedgerView view = replica.ledger();
        return view == null ? Chronology.NONE : view.dates().chronology();
    }

    @Override
    public ArchiveHealth archiveHealth() {
        return replica.archiveHealth();
    }

    @Override
    public HistoryReader restored(ArchivedCell history) {
        return restored.computeIfAbsent(history, first -> {
            EarlierGenerations earlier = replica.earlierGenerations();
            UsageIndex.Events events = (after, limit) -> earlier.events(history, after, limit);
            Path folder = dataDir.resolve("usage-" + history.generation());
            Supplier<Chronology> dates = () -> earlier.chronology(history);
            return new Restored(
                    events,
                    dates,
                    UsageIndex.ofLostCell(
                            folder, events, id -> earlier.admission(history, id), dates, UsageIndex.BLOCK_SIZE));
        });
    }

    @Override
    public long unindexedRestoredEvents() {
        return replica.earlierGenerations().unindexedEvents();
    }

    @Override
    public HistorySize historySize() {
        return replica.historySize();
    }

    @Override
    public Usage.@Nullable Page usage(UsageRange range) {
        return usage.page(range, USAGE_PATIENCE);
    }

    @Override
    public Envelope.@Nullable InForce inForce() {
        LedgerView view = replica.ledger();
        if (view == null) {
            return null;
        }
        int fences = 0;
        for (int cell = 0; cell < view.estate().cellCount(); cell++) {
            fences += view.fenced(cell) ? 1 : 0;
        }
        ClusterConfig config = view.estate().charter();
        return new Envelope.InForce(
                config.version(), config.featureLevel(), fences, view.custody().settledSites());
    }

    @Override
    public @Nullable ClusterConfig config() {
        LedgerView view = replica.ledger();
        return view == null ? null : view.estate().charter();
    }

    @Override
    public @Nullable Estate estate() {
        LedgerView view = replica.ledger();
        return view == null ? null : view.estate();
    }

    @Override
    public long generation() {
        return replica.generation();
    }

    @Override
    public DecisionTimes decisionTimes() {
        return replica.decisionTimes();
    }

    @Override
    public LeaderPace pace() {
        return replica.pace();
    }

    @Override
    public HeapShare heapShare() {
        return replica.heapShare();
    }

    @Override
    public Position committed() {
        return replica.committed();
    }

    @Override
    public long stampOf(long term) {
        return replica.stampOf(term);
    }

    @Override
    public void witnessed(String node, Position entry, long stamp) {
        replica.witnessed(node, entry, stamp);
    }

    @Override
    public Optional<OtherSites.Names> otherSites() {
        return replica.otherSites();
    }

    @Override
    public void witnessesHeard(Hearing hearing) {
        replica.witnessesHeard(hearing);
    }

    @Override
    public void readdress(NodeConfig config) {
        replica.readdress(config);
    }

    @Override
    public CompletableFuture<Void> stopped() {
        return replica.stopped();
    }

    @Override
    public void prepareToStop() {
        replica.prepareToStop();
    }

    @Override
    public void close() {
        replica.close();
        usage.close();
        restored.values().forEach(history -> history.sums.close());
    }

    private record Restored(UsageIndex.Events history, Supplier<Chronology> dates, UsageIndex sums)
            implements HistoryReader {
        @Override
        public Chronology chronology() {
            return dates.get();
        }

        @Override
        public List<Event> events(long after, int limit) {
            return history.read(after, limit);
        }

        @Override
        public Usage.@Nullable Page usage(UsageRange range) {
            return sums.page(range, USAGE_PATIENCE);
        }
    }

    private record Through(Switchboard switchboard) implements Replica.Network {
        @Override
        public void waits(Request.Asker asker) {
            switchboard.tellThatItWaits(asker);
        }

        @Override
        public void sendToCell(int cell, Message.Gossip gossip) {
            switchboard.sendToCell(cell, gossip);
        }

        @Override
        public void sendToSite(String site, Message.Probe probe) {
            switchboard.sendToSite(site, probe);
        }
    }
}
