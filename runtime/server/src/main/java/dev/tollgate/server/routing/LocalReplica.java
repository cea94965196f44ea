package dev.tollgate.server.routing;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.model.ArchivedCell;
import dev.tollgate.model.CapacityView.ReplicaView;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Recipient;
import dev.tollgate.replica.DecisionTimes;
import dev.tollgate.replica.HeapShare;
import dev.tollgate.replica.LeaderPace;
import dev.tollgate.replica.archive.ArchiveHealth;
import dev.tollgate.replica.raft.peers.CoreSupply;
import dev.tollgate.replica.raft.peers.Duty;
import dev.tollgate.replica.raft.recovery.Hearing;
import dev.tollgate.replica.store.HistorySize;
import dev.tollgate.replica.store.OtherSites;
import dev.tollgate.replica.store.Position;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Shed;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the server needs of the replica in this process. Any thread may call it, and only reading its history blocks. */
public interface LocalReplica extends HistoryReader, AutoCloseable {
    /** Answers exactly once, and with {@link Answer.Unavailable} if this replica does not lead. */
    void request(Request request, Consumer<Answer> reply);

    void receive(Message message);

    @Nullable
    String leader();

    /** Why it neither votes nor answers, or null once it has caught up. */
    @Nullable
    String obstacle();

    /** Whether a stored file is damaged, and not yet replaced. */
    default boolean isDamaged() {
        return false;
    }

    /** Whether it has seen that a restore has given its cell a new generation. */
    default boolean isReplaced() {
        return false;
    }

    /** How many requests it has turned away for that reason. */
    default long shed(Shed reason) {
        return 0;
    }

    default Duty duty() {
        return Duty.VOTER;
    }

    /** The cell's replicas and standbys as this one sees them, or none unless it leads. */
    default List<ReplicaView> replicas() {
        return List.of();
    }

    /** What is wrong with its disk or processor. */
    default List<String> ailments() {
        return List.of();
    }

    /** Null on a system that does not show it. */
    default @Nullable CoreSupply coreSupply() {
        return null;
    }

    /** The history of an earlier generation of its cell. */
    default HistoryReader restored(ArchivedCell history) {
        throw new IllegalStateException("This replica has no archive.");
    }

    /** The events of earlier generations whose IDs it is still copying. */
    default long unindexedRestoredEvents() {
        return 0;
    }

    default @Nullable ArchiveHealth archiveHealth() {
        return null;
    }

    default HistorySize historySize() {
        return HistorySize.NONE;
    }

    default DecisionTimes decisionTimes() {
        return new DecisionTimes();
    }

    default LeaderPace pace() {
        return new LeaderPace();
    }

    /** Null if it keeps no leases. */
    default @Nullable HeapShare heapShare() {
        return null;
    }

    /** Null until it has applied a batch. */
    default Envelope.@Nullable InForce inForce() {
        return null;
    }

    /** That of {@link #config}, if it has one built. */
    default @Nullable Estate estate() {
        return null;
    }

    /** The configuration in its log. Null until it has applied a batch. */
    default @Nullable ClusterConfig config() {
        return null;
    }

    /** See {@link Recipient#generation}. */
    default long generation() {
        return Recipient.UNKNOWN_GENERATION;
    }

    /** The last entry that it knows to be committed. */
    default Position committed() {
        return Position.NONE;
    }

    /** The same, as other nodes are told of it. */
    default Envelope.Commit lastCommit(int cell) {
        Position entry = committed();
        return new Envelope.Commit(cell, entry.term(), entry.index(), stampOf(entry.term()), generation());
    }

    /** What tells that term from one of the same number on other disks. Zero if it is not known. */
    default long stampOf(long term) {
        return 0;
    }

    /** A node has seen that entry of the cell's log committed. */
    default void witnessed(String node, Position entry, long stamp) {}

    /** The sites whose nodes a starting cell does not wait for. Empty until the cell has reached feature level 2. */
    default Optional<OtherSites.Names> otherSites() {
        return Optional.of(new OtherSites.Names(Set.of(), Set.of()));
    }

    /** The other nodes have had their say since this one started. */
    default void witnessesHeard(Hearing hearing) {}

    void readdress(NodeConfig config);

    /** Completes when it has stopped: with the cause, unless it was closed. */
    CompletableFuture<Void> stopped();

    /** Hands the lead over, if it can. It blocks for up to 3 s. */
    default void prepareToStop() {}

    @Override
    void close();
}
