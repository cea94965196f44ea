package dev.tollgate.replica;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.LeaseMemory;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Outbox;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.SideWork;
import dev.tollgate.admission.leader.Leader;
import dev.tollgate.admission.requests.DraftedVersion;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.ArchiveMark;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.ArchivedCell;
import dev.tollgate.model.Capability;
import dev.tollgate.model.CapacityView.ReplicaView;
import dev.tollgate.model.Cell;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Problem;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.placement.Policy;
import dev.tollgate.replica.archive.ArchiveHealth;
import dev.tollgate.replica.archive.Archiver;
import dev.tollgate.replica.archive.EarlierGenerations;
import dev.tollgate.replica.archive.Grace;
import dev.tollgate.replica.archive.WholeHistory;
import dev.tollgate.replica.raft.Consensus;
import dev.tollgate.replica.raft.machine.ConsensusListener;
import dev.tollgate.replica.raft.machine.DecisionSums;
import dev.tollgate.replica.raft.machine.Pulse;
import dev.tollgate.replica.raft.peers.CoreSupply;
import dev.tollgate.replica.raft.peers.Duty;
import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.ratis.Epochs;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.raft.recovery.Hearing;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.HistorySize;
import dev.tollgate.replica.store.Identity;
import dev.tollgate.replica.store.Inspection;
import dev.tollgate.replica.store.OtherSites;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Threads;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Shed;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica of a cell. It keeps the ledger, and decides queries while it leads. Any thread may call it. */
public final class Replica implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    private static final int ARCHIVE_READS_AT_ONCE = 8;
    private static final Duration ARCHIVE_TIMEOUT = Duration.ofSeconds(5);
    private static final Answer JUST_WOKEN = new Answer.Unavailable(
            "It was paused, and is asking its archive whether the cell has been restored since.");

    /** How a leader reaches the rest of the cluster. No call may block. */
    public interface Network {
        void sendToCell(int cell, Message.Gossip gossip);

        void sendToSite(String site, Message.Probe probe);

        /** See {@link Outbox#waits}. */
        default void waits(Request.Asker asker) {}
    }

    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final AtomicReference<IOException> failure = new AtomicReference<>();
    private final Unrest unrest = new Unrest();
    private volatile @Nullable LedgerView ledger;
    private volatile Runnable onHistoryReplaced = () -> {};
    private final Cell cell;
    private final DataFolder data;
    private final Closeable claim;
    private final Consensus consensus;
    private final LeaderThread leaderThread;
    private final Inquiries inquiries;
    private final TopologyDesk topologies;
    private final HeapShare heapShare;
    private final DecisionTimes decisionTimes = new DecisionTimes();
    private final LeaderPace pace = new LeaderPace();
    private final RecordReader records = new RecordReader("read-records", 1);
    private final RecordReader archivedRecords = new RecordReader("read-archive", ARCHIVE_READS_AT_ONCE);
    private final @Nullable ObjectStore archive;
    private final WholeHistory history;
    private final EarlierGenerations earlierGenerations;
    private final @Nullable Archiver archiver;
    private final HistoryComparison comparison;
    private final Grace grace;

    /** Returns once it listens. It takes part once it has heard from the cell's other replicas. */
    public static Replica start(NodeConfig config, Path ticket, Policy policy, Network network) throws IOException {
        return start(config, ticket, policy, network, RaftTuning.DEFAULT);
    }

    static Replica start(NodeConfig config, Path ticket, Policy policy, Network network, RaftTuning tuning)
            throws IOException {
        Replica replica = new Replica(config, ticket, policy, network, tuning);
        replica.startParts();
        return replica;
    }

    /** A part that fails at once has the replica closed, which must wait until all have started. */
    private synchronized void startParts() throws IOException {
        try {
            consensus.start();
        } catch (IOException | RuntimeException fault) {
            close();
            throw explain("cannot start", fault);
        }
        leaderThread.start();
        inquiries.start();
        if (archiver != null) {
            archiver.start();
        } else {
            comparison.start();
        }
    }

    private Replica(NodeConfig config, Path ticket, Policy policy, Network network, RaftTuning tuning)
            throws IOException {
        int index = cellIndex(config);
        archive = config.archive() == null ? null : openArchive(config.archive());
        cell = config.founding().cells().get(index);
        Members members = Members.of(config, cell);
        data = new DataFolder(Path.of(requireNonNull(config.dataDir())), Identity.of(config.founding(), cell.name()));
        grace = new Grace(data.graceFile(), config.name());
        try {
            claim = data.claim();
        } catch (FileSystemException fault) {
            throw explain("cannot start", fault);
        }
        try {
            data.redeem(ticket);
            Snapshot founding = Snapshot.founding(config.founding(), index);
            consensus = new Consensus(config, members, data, founding, tuning, new Wiring(network));
        } catch (IOException | RuntimeException fault) {
            claim.close();
            if (fault instanceof InvalidInputException invalid) {
                throw invalid;
            }
            throw explain("cannot start", fault);
        }
        history = new WholeHistory(cell.name(), consensus::history, consensus::standing, archive);
        earlierGenerations = new EarlierGenerations(
                archive, config.founding().clusterId(), data.scratch().resolve("restored"));
        archiver = archive == null
                ? null
                : new Archiver(
                        archive,
                        consensus,
                        history,
                        this::ledger,
                        data.scratch().resolve("uploads"),
                        grace,
                        requireNonNull(config.archive()).graceOrDefaultS());
        comparison = new HistoryComparison(consensus);
        heapShare = new HeapShare(config.name(), () -> consensus.activity().leaseBytes());
        leaderThread = new LeaderThread(
                consensus,
                (opening, now) -> new Leader(
                        opening, config.name(), history.behind(consensus.activity()), policy, new Wiring(network), now),
                archiver == null ? () -> true : archiver::mayLead,
                cellsNamedIn(config),
                this::fail);
        inquiries = new Inquiries(consensus, history, leaderThread);
        topologies = new TopologyDesk(this::ledger, leaderThread);
    }

    /** It sends nothing, so it works while the store is down. */
    public static ObjectStore openArchive(NodeConfig.Archive archive) {
        try {
            String credentials = archive.credentialsFile();
            return ObjectStore.open(archive.url(), credentials == null ? null : Path.of(credentials), ARCHIVE_TIMEOUT);
        } catch (IllegalArgumentException wrong) {
            throw new InvalidInputException("archive", "cannot be used: " + wrong.getMessage() + ".");
        }
    }

    private static int cellsNamedIn(NodeConfig config) {
        return (int) config.peers().stream()
                .map(NodeConfig.Peer::cell)
                .filter(Objects::nonNull)
                .distinct()
                .count();
    }

    private static int cellIndex(NodeConfig config) {
        if (config.dataDir() == null || config.listen().raft() == null) {
            throw new InvalidInputException(
                    config.dataDir() == null ? "data_dir" : "listen.raft", "is missing. A replica needs it.");
        }
        List<String> cells = config.founding().cells().stream().map(Cell::name).toList();
        if (config.cell() == null || !cells.contains(config.cell())) {
            throw new InvalidInputException("cell", "must be one of " + cells + ".");
        }
        return cells.indexOf(config.cell());
    }

    /** Answers exactly once, maybe on the leader's thread, so {@code reply} must be quick. */
    public void request(Request request, Consumer<Answer> reply) {
        if (archiver != null && archiver.mayHaveMissedARestore()) {
            reply.accept(JUST_WOKEN);
        } else if (DraftedVersion.isNeededFor(request)) {
            topologies.request(request, reply);
        } else {
            inquiries.request(request, reply);
        }
    }

    /** Whether it has seen that a restore has given its cell a new generation. */
    public boolean isReplaced() {
        return archiver != null && archiver.isClosed();
    }

    public void receive(Message message) {
        if (message instanceof Message.Gossip gossip) {
            unrest.heard(gossip.cell(), Monotonic.millis());
        }
        leaderThread.receive(message);
    }

    /** The name of the node that leads the cell, as far as this one knows. */
    public @Nullable String leader() {
        return stopped.isDone() ? null : consensus.leader();
    }

    /** Why this replica neither votes nor answers, or null once it has caught up. */
    public @Nullable String obstacle() {
        return consensus.obstacle();
    }

    /** The ledger after the last batch that this replica applied while it led, or later. Null before the first. */
    public @Nullable LedgerView ledger() {
        return ledger;
    }

    public Duty duty() {
        return consensus.duty();
    }

    /** The cell's replicas and standbys as this one sees them, or none unless it leads. */
    public List<ReplicaView> replicas() {
        return consensus.replicas();
    }

    /** What is wrong with its disk or processor. */
    public List<String> ailments() {
        return consensus.ailments();
    }

    public @Nullable CoreSupply coreSupply() {
        return consensus.coreSupply();
    }

    /** Whether a stored file is damaged, and not yet replaced. */
    public boolean isDamaged() {
        return consensus.isDamaged();
    }

    /**
     * The events that this replica has applied, which on a follower may lag. It reads the disk or the archive, and so may block.
     * Large events end the page early, so only an empty one marks the end.
     *
     * @throws IllegalStateException while a checkpoint is being installed, and once stopped
     */
    public List<Event> events(long after, int limit) {
        try {
            return history.events(after, limit);
        } catch (CompletionException | RejectedExecutionException fault) {
            throw new IllegalStateException("The history is closed.", fault);
        }
    }

    /** It is run, and must not block, when events that were read here turn out not to be the cell's. */
    public void onHistoryReplaced(Runnable action) {
        onHistoryReplaced = action;
    }

    public EarlierGenerations earlierGenerations() {
        return earlierGenerations;
    }

    public ArchiveHealth archiveHealth() {
        return history.health();
    }

    public HistorySize historySize() {
        return consensus.history().size();
    }

    /** What this replica has applied about an ID. It may read the disk, or the archive. */
    public @Nullable Decided find(String id) {
        return history.find(id);
    }

    /** It sees only those that {@link #events} has given, or could. It may read the disk, or the archive. */
    public Event.@Nullable Admit admission(String id) {
        return history.admission(id);
    }

    public DecisionTimes decisionTimes() {
        return decisionTimes;
    }

    public LeaderPace pace() {
        return pace;
    }

    /** How many requests it has turned away for that reason, while it led. */
    public long shed(Shed reason) {
        return leaderThread.shed.of(reason);
    }

    public HeapShare heapShare() {
        return heapShare;
    }

    /** The last entry that this replica knows to be committed. Every answer so far rests on it, or on earlier ones. */
    public Position committed() {
        return consensus.committed();
    }

    /** What tells a term that is applied here from one of the same number on other disks. Zero if it is not known. */
    public long stampOf(long term) {
        return consensus.stampOf(term);
    }

    /** What tells this cell's log from any other that was founded under its name. Zero until that is applied here. */
    public long generation() {
        return consensus.origin();
    }

    /** Takes note that a node has seen that entry committed. A replica that lacks it does not lead. */
    public void witnessed(String node, Position entry, long stamp) {
        consensus.witnessed(node, entry, stamp);
    }

    /** The sites whose nodes a starting cell does not wait for. Empty until the cell has reached feature level 2. */
    public Optional<OtherSites.Names> otherSites() {
        return consensus.otherSites();
    }

    /** Tells the replica how far the other nodes have had their say. Until then a cell that has no leader elects none. */
    public void witnessesHeard(Hearing hearing) {
        consensus.witnessesHeard(hearing);
    }

    /** Takes up new addresses of the cell's other replicas, and new replicas. */
    public void readdress(NodeConfig config) {
        consensus.expectCallers(config);
        consensus.readdress(Members.of(config, cell));
    }

    /** Completes when the replica has stopped: with an {@link IOException} that says why, unless it was closed. */
    public CompletableFuture<Void> stopped() {
        return stopped.copy();
    }

    /** The caller may be a thread that closing waits for. */
    private void fail(Throwable cause) {
        IOException explained = explain("has stopped, and acknowledges nothing more", cause);
        if (!stopped.isDone() && failure.compareAndSet(null, explained)) {
            leaderThread.close();
            Inspection.noteFault(data, cause);
            LOG.error(explained.getMessage(), cause);
            stopped.completeExceptionally(explained);
            Threads.named("replica-stop").newThread(this::close).start();
        }
    }

    private IOException explain(String what, Throwable fault) {
        Throwable root = fault;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        String cure = root instanceof BindException
                ? "Free the port in listen.raft, or choose another."
                : "If the disk is full or read-only, mend that and start it again. If the data is damaged, start it with"
                        + " an empty folder, and it copies the cell's data from the other replicas.";
        return new IOException("The replica in " + data.root() + " " + what + ": " + root + ". " + cure, fault);
    }

    /** Hands the lead over, if it has it and another replica can take it, and does not seek it again. It may take 3 s. */
    public void prepareToStop() {
        try {
            if (!stopped.isDone()) {
                consensus.prepareToStop();
            }
        } catch (IOException | RuntimeException fault) {
            LOG.warn("The lead could not be handed over.", fault);
        } catch (InterruptedException hurried) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public synchronized void close() {
        leaderThread.close();
        inquiries.close();
        topologies.close();
        records.close();
        archivedRecords.close();
        comparison.close();
        stopped.complete(null);
        try (claim;
                archive;
                earlierGenerations) {
            if (archiver != null) {
                archiver.close();
            }
            consensus.close();
        } catch (IOException fault) {
            LOG.warn("The replica did not close cleanly.", fault);
        }
    }

    /** Joins the leader to the log and the network. */
    private final class Wiring implements Outbox, ConsensusListener {
        private final PlannerPool planners =
                new PlannerPool(Runtime.getRuntime().availableProcessors(), () -> leaderThread.wake());
        private final Network network;

        Wiring(Network network) {
            this.network = network;
        }

        @Override
        public void propose(Batch batch) {
            consensus.propose(batch);
        }

        @Override
        public void sendToCell(int to, Message.Gossip gossip) {
            network.sendToCell(to, gossip);
        }

        @Override
        public void sendToSite(String site, Message.Probe probe) {
            network.sendToSite(site, probe);
        }

        @Override
        public void waits(Request.Asker asker) {
            network.waits(asker);
        }

        @Override
        public void fault(String what, RuntimeException cause) {
            LOG.error(what, cause);
        }

        @Override
        public void lookUp(String owner, Runnable reading, Runnable refusal) {
            records.read(owner, reading, refusal);
        }

        @Override
        public void lookUpInArchive(String owner, Runnable reading, Runnable refusal) {
            archivedRecords.read(owner, reading, refusal);
        }

        @Override
        public @Nullable Decided findRestored(ArchivedCell of, String id) {
            return earlierGenerations.find(of, id);
        }

        @Override
        public boolean isReplaced() {
            return Replica.this.isReplaced();
        }

        @Override
        public boolean lacksArchive() {
            LedgerView view = ledger;
            return archive == null && view != null && view.progress().archived() != null;
        }

        /** A leader that cannot upload must not decide on its followers' grace, or a restore would lose all of that. */
        @Override
        public double graceLeftS() {
            return archive == null ? 0 : grace.leftMs() / 1000.0;
        }

        @Override
        public void boundByGrace(int longestLeaseS) {
            grace.bound(longestLeaseS);
        }

        @Override
        public long graceLeftMs() {
            return grace.leftMs();
        }

        @Override
        public void heardOfGrace(long askedMs, long leftMs) {
            grace.learn(askedMs, leftMs);
        }

        @Override
        public @Nullable ArchiveMark uploaded() {
            return archiver == null ? null : archiver.uploaded();
        }

        @Override
        public boolean hasArchivedVersion(long version) {
            return archiver != null && archiver.hasVersion(version);
        }

        @Override
        public List<Problem> archiveProblems() {
            return lacksArchive()
                    ? List.of(history.health().notConfigured())
                    : history.health().problems();
        }

        @Override
        public void decidedAfter(long planning, long securing, long waiting, long committing) {
            decisionTimes.add(planning, securing, waiting, committing);
        }

        @Override
        public void lostOnTour() {
            pace.lostOnTours.incrementAndGet();
        }

        @Override
        public void beats(long length) {
            pace.beatMicros = length;
        }

        @Override
        public LeaseMemory leaseMemory() {
            return heapShare;
        }

        @Override
        public long salt() {
            return ThreadLocalRandom.current().nextLong();
        }

        @Override
        public long overrides() {
            return Epochs.overridesBefore(consensus.committed().term());
        }

        @Override
        public boolean isOutOfDisk() {
            return inquiries.isOutOfDisk();
        }

        @Override
        public long stopwatch() {
            return System.nanoTime() / 1000;
        }

        @Override
        public SideWork beginSideBySide(int pieces, List<IntConsumer> hands) {
            return planners.begin(pieces, hands);
        }

        @Override
        public double mostOwnPlanning() {
            return planners.mostOwnPlanning();
        }

        @Override
        public boolean wantsOutcomes(long epoch) {
            return leaderThread.leads(epoch);
        }

        @Override
        public void followed(LedgerView books) {
            ledger = books;
        }

        @Override
        public void applied(Applied applied) {
            ledger = applied.books();
            leaderThread.applied(applied);
        }

        @Override
        public void lost(long epoch) {
            leaderThread.lost(epoch);
        }

        @Override
        public void leadChanged() {
            leaderThread.wake();
        }

        @Override
        public void historyReplaced() {
            onHistoryReplaced.run();
        }

        @Override
        public String regionOf(String site) {
            LedgerView applied = ledger;
            int index = applied == null ? Estate.NONE : applied.estate().siteIndex(site);
            return applied == null || index == Estate.NONE
                    ? site
                    : applied.estate().site(index).region();
        }

        @Override
        public DecisionSums decided() {
            return decisionTimes.totals();
        }

        @Override
        public @Nullable Path leaderThread() {
            return leaderThread.procFolder;
        }

        @Override
        public @Nullable Pulse leaderPulse() {
            return leaderThread.pulse(records.reads());
        }

        @Override
        public void entryWanted() {
            leaderThread.request(new Request.Sync(), answer -> {});
        }

        @Override
        public boolean has(Capability capability) {
            LedgerView applied = ledger;
            return applied != null && applied.estate().has(capability);
        }

        @Override
        public boolean estateIsCalm() {
            return unrest.calm(Monotonic.millis());
        }

        @Override
        public void failed(Throwable cause) {
            fail(cause);
        }
    }
}
