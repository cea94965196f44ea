package dev.tollgate.replica.raft;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.CapacityView;
import dev.tollgate.replica.activity.Activity;
import dev.tollgate.replica.refill.CheckpointService;
import dev.tollgate.replica.refill.Refill;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.DiskHistory;
import dev.tollgate.replica.store.Folders;
import dev.tollgate.replica.store.Founding;
import dev.tollgate.replica.store.Inspection;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Scrub;
import dev.tollgate.replica.store.Threads;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Peers;
import dev.tollgate.transport.Tls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** This replica's part in its cell's Raft group. */
public final class Consensus implements AutoCloseable {
    public static final long NOT_LEADING = -1;

    private static final long SCRUB_PAUSE_MS = 5000;

    /** Each has a thread, since a hung disk holds up some. */
    private static final int CHORES = 5;

    /** Called from any thread. No call may block. */
    public interface Listener {
        /** In the order of the log, whoever proposed it. */
        void applied(Applied applied);

        /** A batch of that epoch may not have been applied. */
        void lost(long epoch);

        void leadChanged();

        /** A starting replica waits for a new entry, which this leader should write even if it has nothing to say. */
        void entryWanted();

        /** False while another cell changes its leader, which is a bad moment for this one to do so by choice. */
        boolean estateIsCalm();

        /** The replica cannot go on, and must be closed. */
        void failed(Throwable cause);
    }

    /** Work that is done again and again, and may wait for another replica. */
    private interface Chore {
        /** Returns the milliseconds until the next step. */
        long step() throws IOException;
    }

    private final Listener listener;
    private final LocalLog log = new LocalLog();
    private final Participant participant;
    private final ClientId proposerId = ClientId.randomId();
    private final ExecutorService proposer = Executors.newSingleThreadExecutor(Threads.named("proposer"));
    private final ScheduledExecutorService watcher =
            Executors.newScheduledThreadPool(CHORES, Threads.named("raft-watcher"));
    private final @Nullable Tls tls;
    private final ReplicaAddresses addresses;
    private final LedgerMachine machine;
    private final CheckpointKeeper keeper;
    private final LogKeeper logKeeper;
    private final RaftServer server;
    private @Nullable Path setAside;
    private volatile boolean closed;
    private long calls;

    public Consensus(
            NodeConfig config,
            Members members,
            DataFolder data,
            Snapshot founding,
            RaftTuning tuning,
            Listener listener)
            throws IOException {
        // Otherwise Ratis ends the process when a port is taken, or when any thread at all dies.
        ExitUtils.disableSystemExit();
        Founding checked = new Founding(data, founding.charter());
        setAside = Inspection.of(data);
        this.listener = listener;
        Checkpoints checkpoints = new Checkpoints(data);
        RaftProperties properties =
                RatisSettings.of(data, requireNonNull(config.listen().raft()), tuning);
        Parameters parameters = new Parameters();
        tls = config.security() == null ? null : new Tls(config.security());
        if (tls != null) {
            RatisSettings.secure(parameters, tls);
            expectCallers(config);
        }
        addresses = new ReplicaAddresses(members.addresses());
        machine = new LedgerMachine(data, founding, tuning, checkpoints, log, listener);
        participant = new Participant(log, members, data, checked, machine::terms, tuning, listener);
        Refill refill = new Refill(
                data,
                checkpoints,
                () -> participant.members().others(),
                name -> RatisSettings.dial(addresses.target(name), tls));
        Scrub scrub = new Scrub(data, checkpoints, SCRUB_PAUSE_MS);
        keeper = new CheckpointKeeper(refill, scrub, machine, log, listener::failed);
        logKeeper = new LogKeeper(scrub, machine, log);
        RaftTransport.install(new RaftTransport.Parts(addresses, participant, keeper), properties, parameters);
        GrpcConfigKeys.Server.setServicesCustomizer(
                parameters,
                (services, types) -> services.addService(new CheckpointService(data, checkpoints))
                        .addTransportFilter(participant.connectionWatch()));
        RaftGroupId group = RaftGroupId.valueOf(data.identity().group());
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(members.self()))
                .setGroup(RaftGroup.valueOf(group, members.peers()))
                .setStateMachine(machine)
                .setProperties(properties)
                .setParameters(parameters)
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build();
        log.attach(server.getDivision(group));
    }

    public void start() throws IOException {
        server.start();
        keeper.start();
        CheckQuorum checkQuorum = new CheckQuorum(log);
        watcher.execute(() -> repeat(participant::maintain));
        watcher.execute(() -> repeat(participant::watchLeader));
        watcher.execute(() -> repeat(checkQuorum::step));
        watcher.execute(() -> repeat(() -> participant.watchFitness(isDamaged())));
        watcher.execute(() -> repeat(this::tendFiles));
    }

    private long tendFiles() throws IOException {
        if (setAside != null && participant.hasRecoveredAll()) {
            Folders.delete(setAside);
            setAside = null;
        }
        return logKeeper.step();
    }

    private void repeat(Chore chore) {
        try {
            Future<?> unused = watcher.schedule(() -> repeat(chore), chore.step(), TimeUnit.MILLISECONDS);
        } catch (IOException | RuntimeException fault) {
            if (!closed) {
                listener.failed(fault);
            }
        }
    }

    /** Returns at once. The batch comes back to the listener as applied, or its epoch as lost. */
    public void propose(Batch batch) {
        Future<?> unused = CompletableFuture.completedFuture(batch)
                .thenComposeAsync(this::submitPieces, proposer)
                .whenComplete((reply, fault) -> {
                    if (fault != null || !reply.isSuccess()) {
                        LoggerFactory.getLogger(Consensus.class)
                                .debug("A proposal failed.", fault != null ? fault : reply.getException());
                        listener.lost(batch.epoch());
                    }
                });
    }

    /** Only the last reply matters: if a piece fails, so do all after it. */
    private CompletableFuture<RaftClientReply> submitPieces(Batch batch) {
        List<CompletableFuture<RaftClientReply>> replies =
                Proposal.of(batch).stream().map(this::submit).toList();
        return replies.get(replies.size() - 1);
    }

    private CompletableFuture<RaftClientReply> submit(Proposal proposal) {
        RaftServer.Division division = log.division();
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(proposerId)
                .setServerId(division.getId())
                .setGroupId(division.getMemberId().getGroupId())
                .setCallId(++calls)
                .setMessage(proposal)
                .setType(RaftClientRequest.writeRequestType())
                .build();
        try {
            // The server's own method would only pass it to another thread, and wait.
            return ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request);
        } catch (IOException fault) {
            return CompletableFuture.failedFuture(fault);
        }
    }

    /** The term in which this replica leads, or {@link #NOT_LEADING}. */
    public long leadingTerm() {
        DivisionInfo info = log.division().getInfo();
        return info.isLeaderReady() && participant.witnesses.satisfied() ? info.getCurrentTerm() : NOT_LEADING;
    }

    /** Whether it has won an election, even if it has committed nothing yet. */
    public boolean elected() {
        DivisionInfo info = log.division().getInfo();
        return info.isLeader() && (participant.witnesses.satisfied() || !info.isLeaderReady());
    }

    public @Nullable String leader() {
        RaftPeerId leader = log.division().getInfo().getLeaderId();
        return leader == null ? null : leader.toString();
    }

    /** The cell's replicas as this one sees them, or none unless it leads. */
    public List<CapacityView.ReplicaView> replicas() {
        return ReplicaStates.of(log.division());
    }

    /** Why it neither votes nor answers, or null once it has caught up. */
    public @Nullable String obstacle() {
        String copying = keeper.obstacle();
        return copying != null ? copying : participant.obstacle();
    }

    /** The last entry that is known here to be committed. */
    public Position committed() {
        return log.applied();
    }

    /** What tells a term that is applied here from one of the same number on other disks. Zero if it is not known. */
    public long stampOf(long term) {
        return machine.terms().stampOf(term);
    }

    /** Takes note that a node has seen that entry of this cell's log committed. */
    public void witnessed(String node, Position entry, long stamp) {
        participant.witnesses.heard(node, entry, stamp);
    }

    public void witnessesHeard(Hearing hearing) {
        participant.witnesses.advance(hearing);
    }

    /** Whether a stored file is damaged, and not yet replaced. */
    public boolean isDamaged() {
        return keeper.isDamaged() || logKeeper.isDamaged();
    }

    public Activity activity() {
        return machine.activity();
    }

    public DiskHistory history() {
        return machine.history();
    }

    public void readdress(Members moved) {
        addresses.update(moved.addresses());
        participant.use(moved);
    }

    @Override
    public void close() throws IOException {
        closed = true;
        watcher.shutdownNow();
        proposer.shutdownNow();
        participant.close();
        keeper.close();
        try (tls) {
            server.close();
        } finally {
            machine.close();
            addresses.close();
        }
    }

    /** Only the cell's other replicas may call the Raft port. */
    public void expectCallers(NodeConfig config) {
        if (tls != null) {
            tls.expectCallersByName(new Peers(config).replicasOf(String.valueOf(config.cell())));
        }
    }
}
