package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import dev.tollgate.replica.raft.Consensus;
import dev.tollgate.replica.raft.machine.ConsensusListener;
import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.ratis.Epochs;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.raft.recovery.Hearing;
import dev.tollgate.replica.store.CheckpointForgery;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Identity;
import dev.tollgate.replica.store.Position;
import dev.tollgate.transport.NodeConfig;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Writes a cell's log as a release before this one would. This release's leader decides nothing below feature level 4, so
 * here the replicas run with no leader's thread, and the test proposes the records. Real replicas can then open the folders.
 */
final class OldRelease implements ConsensusListener {
    final List<Consensus> replicas = new ArrayList<>();
    final List<DataFolder> folders = new ArrayList<>();
    final List<Closeable> claims = new ArrayList<>();
    volatile CompletableFuture<Void> failureMayReturn = CompletableFuture.completedFuture(null);
    volatile boolean applyingFails;
    volatile Throwable fault;
    Consensus leader;
    long epoch;
    long seq;

    private final BlockingQueue<Applied> applied = new LinkedBlockingQueue<>();
    private final TestCell cell;

    /** The first {@code eager} replicas take a checkpoint after 80 kB of log, and the others after 300 kB. */
    OldRelease(TestCell cell, int size, int eager) throws IOException {
        this.cell = cell;
        for (int replica = 0; replica < size; replica++) {
            DataFolder data = new DataFolder(
                    cell.folder(replica), Identity.of(cell.config(replica).founding(), "eu"));
            folders.add(data);
            claims.add(data.claim());
            cell.handOutTicket(replica);
            data.redeem(cell.ticket(replica));
            replicas.add(start(replica, replica < eager));
        }
    }

    Consensus start(int replica, boolean eager) throws IOException {
        NodeConfig config = cell.config(replica);
        int index = new Estate(config.founding()).cellIndex("eu");
        Consensus consensus = new Consensus(
                config,
                Members.of(config, config.founding().cells().get(index)),
                folders.get(replica),
                Snapshot.founding(config.founding(), index),
                new RaftTuning(eager ? 80_000 : 300_000, 6, Duration.ofHours(1), 16 << 20),
                this);
        consensus.start();
        consensus.witnessesHeard(Hearing.ENOUGH);
        return consensus;
    }

    /** Logs a note of that length, and waits for the checkpoint that it causes at those of these replicas that exist. */
    void checkpoint(int noteLength, int... at) {
        long from = leader.committed().index();
        apply(new Entry.Note(new double[noteLength]));
        Arrays.stream(at)
                .filter(replica -> replica < replicas.size())
                .forEach(replica -> TestCell.awaitTrue(() -> checkpointedIndex(replica) > from));
    }

    private long checkpointedIndex(int replica) {
        try {
            Position latest = new Checkpoints(folders.get(replica)).latestPosition();
            return latest == null ? -1 : latest.index();
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }

    /** It leaves the checkpoints as 0.4.0 wrote them. */
    void stop() throws IOException {
        for (int replica = 0; replica < replicas.size(); replica++) {
            replicas.get(replica).close();
            if (checkpointedIndex(replica) >= 0) {
                CheckpointForgery.dropStaleShares(folders.get(replica));
            }
            claims.get(replica).close();
        }
        assertThat(fault).isNull();
    }

    /** Through whichever replica leads. The opening says nothing of its leader's level, as none did up to 0.5.0. */
    Applied apply(Entry... entries) {
        return TestCell.await(() -> replicas.stream()
                .filter(replica -> replica.leadingTerm() != Consensus.NOT_LEADING)
                .findFirst()
                .flatMap(leading -> {
                    leader = leading;
                    long term = leading.leadingTerm();
                    if (term != Consensus.NOT_LEADING && Epochs.termOf(epoch) != term) {
                        epoch = Epochs.next(term, epoch);
                        seq = -1;
                        commit(List.of());
                    }
                    return commit(List.of(entries));
                }));
    }

    /** Empty if the lead was lost. */
    private Optional<Applied> commit(List<Entry> entries) {
        leader.propose(new Batch(epoch, ++seq, System.currentTimeMillis(), entries));
        try {
            while (true) {
                Applied next = applied.poll(100, TimeUnit.MILLISECONDS);
                if (next != null && next.epoch() == epoch && next.seq() == seq) {
                    return Optional.of(next);
                } else if (next == null && leader.leadingTerm() != Epochs.termOf(epoch)) {
                    return Optional.empty();
                }
            }
        } catch (InterruptedException interrupted) {
            throw new AssertionError(interrupted);
        }
    }

    @Override
    public void applied(Applied result) {
        if (applyingFails) {
            throw new IllegalStateException("planted");
        }
        applied.add(result);
    }

    @Override
    public void failed(Throwable cause) {
        fault = fault == null ? cause : fault;
        failureMayReturn.join();
    }

    /** So that the preferred leader does not take the lead in the middle of the test's log. */
    @Override
    public boolean estateIsCalm() {
        return false;
    }

    @Override
    public boolean has(Capability capability) {
        return false;
    }

    @Override
    public void lost(long doubtful) {}

    @Override
    public void leadChanged() {}

    @Override
    public void historyReplaced() {}

    @Override
    public void entryWanted() {}
}
