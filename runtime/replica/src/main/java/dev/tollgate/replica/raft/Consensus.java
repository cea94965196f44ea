package dev.tollgate.replica.raft;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.CapacityView;
import dev.tollgate.replica.activity.Activity;
import dev.tollgate.replica.raft.machine.ConsensusListener;
import dev.tollgate.replica.raft.peers.CoreSupply;
import dev.tollgate.replica.raft.peers.Duty;
import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.ratis.Proposal;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.raft.ratis.ReplicaAddresses;
import dev.tollgate.replica.raft.recovery.Hearing;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.DiskHistory;
import dev.tollgate.replica.store.LogStanding;
import dev.tollgate.replica.store.Majority;
import dev.tollgate.replica.store.OtherSites;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Seal;
import dev.tollgate.replica.store.Terms;
import dev.tollgate.replica.store.Threads;
import dev.tollgate.transport.Errors;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Peers;
import dev.tollgate.transport.Tls;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This replica's part in its cell's Raft group. */
public final class Consensus implements AutoCloseable {
    public static final long NOT_LEADING = -1;

    private static final Logger LOG = LoggerFactory.getLogger(Consensus.class);

    private final ConsensusListener listener;
    private final ClientId proposerId = ClientId.randomId();
    private final ExecutorService proposer = Executors.newSingleThreadExecutor(Threads.named("proposer"));
    private final @Nullable Tls tls;
    private final ReplicaAddresses addresses;
    private final Engine.Setting setting;
    private final Seal seal;

    /** Held while the engine is replaced or closed. */
    private final Object lifecycle = new Object();

    private volatile Engine engine;
    private boolean closed;
    private long calls;

    public Consensus(
            NodeConfig config,
            Members members,
            DataFolder data,
            Snapshot founding,
            RaftTuning tuning,
            ConsensusListener listener)
            throws IOException {
        // Otherwise Ratis ends the process when a port is taken, or when any thread at all dies.
        ExitUtils.disableSystemExit();
        this.listener = listener;
        tls = config.security() == null ? null : new Tls(config.security());
        expectCallers(config);
        addresses = new ReplicaAddresses(members.addresses());
        setting = new Engine.Setting(
                requireNonNull(config.listen().raft()), data, founding, tuning, tls, addresses, listener);
        seal = Seal.open(data);
        try {
            engine = new Engine(setting, members, seal);
        } catch (IOException | RuntimeException fault) {
            IOUtils.cleanup(LOG, seal);
            throw fault;
        }
    }

    /** Its first chore may already want the engine replaced, which must wait until that has started whole. */
    public void start() throws IOException {
        synchronized (lifecycle) {
            engine.start(this::startAgainEmpty);
        }
    }

    /** Ratis can give up neither a checkpoint nor entries whose terms match the leader's, so it is opened anew. */
    private void startAgainEmpty() {
        synchronized (lifecycle) {
            try {
                if (!closed) {
                    replaceEngine();
                }
            } catch (IOException | RuntimeException fault) {
                listener.failed(fault);
            }
        }
    }

    private void replaceEngine() throws IOException {
        Engine before = engine;
        before.close();
        seal.remove();
        seal.noteSynced(Position.NONE.index());
        LOG.warn(
                "No other replica can vouch that this folder's records are of this cell's history. They are set aside in"
                        + " {}, for you to delete, and this replica copies the cell's records from the others.",
                setting.data().setRecordsAside());
        Engine empty = new Engine(setting, before.participant.members(), seal);
        synchronized (this) {
            empty.participant.takeOver(before.participant);
            engine = empty;
        }
        start();
    }

    /** Returns at once. The batch comes back to the listener as applied, or its epoch as lost. */
    public void propose(Batch batch) {
        Future<?> unused = CompletableFuture.completedFuture(batch)
                .thenComposeAsync(this::submitPieces, proposer)
                .whenComplete((reply, fault) -> {
                    if (fault != null || !reply.isSuccess()) {
                        Errors.reportIfFatal(fault);
                        LOG.debug("A proposal failed.", fault != null ? fault : reply.getException());
                        listener.lost(batch.epoch());
                    }
                });
    }

    /** Only the last reply matters: if a piece fails, so do all after it. */
    private CompletableFuture<RaftClientReply> submitPieces(Batch batch) {
        List<CompletableFuture<RaftClientReply>> replies = Proposal.of(engine.machine.encode(batch)).stream()
                .map(this::submit)
                .toList();
        return replies.get(replies.size() - 1);
    }

    private CompletableFuture<RaftClientReply> submit(Proposal proposal) {
        RaftServer.Division division = engine.log.division();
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
        DivisionInfo info = engine.log.division().getInfo();
        long term = info.getCurrentTerm();
        boolean hasTheCellsLedger =
                engine.participant.ledgerCheck.verdictIn(term).serves();
        return info.isLeaderReady() && engine.participant.witnesses.satisfied() && hasTheCellsLedger
                ? term
                : NOT_LEADING;
    }

    /** Whether it has won an election, even if it has committed nothing yet. */
    public boolean elected() {
        DivisionInfo info = engine.log.division().getInfo();
        return info.isLeader()
                && (engine.participant.witnesses.satisfied() || !info.isLeaderReady())
                && !engine.participant
                        .ledgerCheck
                        .verdictIn(info.getCurrentTerm())
                        .disputed();
    }

    /** Has this replica make way for one that is fit to lead, and not be handed the lead for a while. */
    public void leaderKeepsFailing() {
        engine.participant.fitness.leaderKeepsFailing();
    }

    /** See {@code Departure}. */
    public void prepareToStop() throws IOException, InterruptedException {
        engine.participant.prepareToStop();
    }

    public @Nullable String leader() {
        RaftPeerId leader = engine.log.division().getInfo().getLeaderId();
        return leader == null || engine.participant.isIdle() ? null : leader.toString();
    }

    /** The cell's replicas as this one sees them, or none unless it leads. */
    public List<CapacityView.ReplicaView> replicas() {
        return ReplicaStates.of(engine.participant);
    }

    public Duty duty() {
        return engine.participant.lineups.duty(engine.participant.members());
    }

    /** This replica's own, as in {@link CapacityView.ReplicaView}. */
    public List<String> ailments() {
        return engine.participant.fitness.vitals().ailments();
    }

    /** Null on a system that does not show it. */
    public @Nullable CoreSupply coreSupply() {
        return engine.participant.fitness.vitals().supply();
    }

    /** Why it neither votes nor answers, or is not safe to restart. Null once it has applied its log and is sealed. */
    public @Nullable String obstacle() {
        if (engine.participant.isIdle()) {
            return engine.participant.obstacle();
        }
        String copying = engine.keeper.obstacle();
        String obstacle = copying != null ? copying : engine.participant.obstacle();
        obstacle = obstacle != null ? obstacle : engine.participant.ledgerCheck.obstacle();
        // An operator restarts what is ready, and a cell with most of its folders unsealed would wait for an override.
        obstacle = obstacle == null && engine.participant.awaitsSeal() ? "it has yet to seal its folder" : obstacle;
        return obstacle != null ? obstacle : engine.participant.lagNow().obstacle();
    }

    /** The last entry that is known here to be committed. */
    public Position committed() {
        return engine.log.applied();
    }

    /** What tells a term that is applied here from one of the same number on other disks. Zero if it is not known. */
    public long stampOf(long term) {
        return engine.machine.terms().stampOf(term);
    }

    public long origin() {
        return engine.machine.terms().origin();
    }

    /** Takes note that a node has seen that entry of this cell's log committed. */
    public void witnessed(String node, Position entry, long stamp) {
        engine.participant.witnesses.heard(node, entry, stamp);
    }

    /** The sites whose nodes a starting cell does not wait for. Empty until the cell has reached feature level 2. */
    public Optional<OtherSites.Names> otherSites() {
        return engine.machine.otherSites();
    }

    public synchronized void witnessesHeard(Hearing hearing) {
        engine.participant.witnesses.advance(hearing);
    }

    /** Whether a stored file is damaged, and not yet replaced. */
    public boolean isDamaged() {
        return engine.isDamaged();
    }

    public Activity activity() {
        return engine.machine.activity();
    }

    /** Null until the history is in segments. */
    public @Nullable LogStanding standing() {
        return engine.machine.standing();
    }

    /** Enough to find the cell's archive, also before the first checkpoint. Null if the generation is not known yet. */
    public @Nullable LogStanding standingAtStart() {
        LogStanding applied = standing();
        long origin = engine.participant.founding.origin();
        return applied != null || origin == Terms.NO_STAMP ? applied : engine.machine.standingOf(origin);
    }

    public DiskHistory history() {
        return engine.machine.history();
    }

    public Majority majority() {
        return engine.eventsCheck;
    }

    public synchronized void readdress(Members moved) {
        addresses.update(moved.addresses());
        engine.participant.use(moved);
    }

    @Override
    public void close() throws IOException {
        synchronized (lifecycle) {
            closed = true;
            proposer.shutdownNow();
            try (tls;
                    addresses;
                    seal) {
                engine.close();
            }
        }
    }

    /** Only the cell's other replicas may call the Raft port. */
    public void expectCallers(NodeConfig config) {
        if (tls != null) {
            tls.expectCallersByName(new Peers(config).replicasOf(String.valueOf(config.cell())));
        }
    }
}
