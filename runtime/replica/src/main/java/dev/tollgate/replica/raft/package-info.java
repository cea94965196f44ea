/**
 * The ledger on Apache Ratis. Nothing outside this module sees a Ratis type.
 *
 * <p>Raft assumes that a disk never goes back in time. Tollgate does not, so it needs more from Ratis than the public API
 * gives. Before you upgrade Ratis, check this list and run this module's tests. Each entry is a class, what it relies
 * on, and the test that would fail.
 *
 * <ul>
 *   <li>{@code RaftTransport}: a custom {@code RpcType} can wrap the gRPC services, so that the restart rule sees every
 *       call (any test of a cell).
 *   <li>{@code InboundFilter}: which {@code RaftServer} methods those services call, and that a vote with no last entry
 *       counts ({@code RatisInternalsTest}).
 *   <li>{@code OutboundFilter}: pre-votes pass through {@code RaftServerRpc}, where they are answered locally
 *       ({@code RatisInternalsTest}). {@code resetProxy} makes a new channel, without gRPC's back-off
 *       ({@code TwinTest}). Ratis interrupts a request for a vote when its election ends, so only the other calls need
 *       a short deadline.
 *   <li>{@code AppendGate}: with {@code append-entries.compose.enabled} off, a request's entries are in the log when
 *       the call returns, and a heartbeat acknowledges nothing ({@code AppendGateTest}).
 *   <li>{@code RaftMessages}: unknown protobuf fields, which identify the sending process and carry its claims, pass
 *       through ({@code RatisInternalsTest}).
 *   <li>{@code LocalLog}: the synced index counts replaced entries until the append that replaces them is answered
 *       ({@code AppendGateTest}). A refused vote request saves its term, and a follower accepts
 *       {@code startLeaderElection} from itself ({@code RatisInternalsTest}).
 *   <li>{@code StoredVoters}: the name and format of {@code raft-meta.conf}, which Ratis reads before its log
 *       ({@code VotersTest}).
 *   <li>{@code Growth}: a new leader drops the old half of a joint configuration at once, so voters are added one at a
 *       time ({@code VotersTest}). Pausing elections keeps a new replica from shutting down
 *       ({@code RatisInternalsTest}), and must last until an install has set the voters ({@code VotersTest}). Its
 *       failed appender is not restarted, so the leader steps down ({@code FiveReplicasTest}, only if that race
 *       occurs).
 *   <li>{@code Swaps}: Ratis feeds a new peer before it gives it a vote, tells a removed one nothing, and gives no vote
 *       to a candidate that the voter's log does not name ({@code StandbysTest}).
 *   <li>{@code StandIn}: a follower takes entries and notices from a sender that is no voter, and forgets that sender
 *       in the next term ({@code RestoreTest}).
 *   <li>{@code CheckQuorum}: the leader records each follower's last answer ({@code ReplicationTest}).
 *   <li>{@code Appender}: {@code setSnapshotIndex} lowers a follower's match index, so that one that lost data is
 *       refilled ({@code RepairTest}). For a peer that is being added, {@code onFollowerSuccessAppendEntries} only
 *       checks its progress ({@code StandbysTest}).
 *   <li>{@code StaleTail}: after a refusal, the appender may go back further than the follower asks
 *       ({@code StaleTailTest}).
 *   <li>{@code CheckpointKeeper}: how Ratis answers a notice to install a snapshot, which the follower copies itself
 *       ({@code RefillTest}). It takes the voters in any notice ({@code RatisInternalsTest}), installs only if they
 *       include the leader ({@code VotersTest}), and empties the log writer's queue as it installs
 *       ({@code HungDiskTest}).
 *   <li>{@code Consensus}: a division accepts client requests directly, and {@code ExitUtils.disableSystemExit} stops
 *       Ratis from ending the process ({@code ReplicationTest}).
 *   <li>{@code ReplicaAddresses}: the shaded gRPC's name resolvers, which let addresses change ({@code RepairTest}).
 *   <li>{@code LedgerMachine}: {@code flush} precedes each sync of the log, and {@code takeSnapshot} only sets how far
 *       to purge ({@code SegmentRollTest}, {@code RepairTest}). Each applied change of voters is announced
 *       ({@code VotersTest}), and each entry holds its proposer's ID ({@code LostCellTest}).
 *   <li>{@code StaleLog}, {@code Segment}: the names and the reader of segment files, and the size of a record, to drop
 *       a stale log and find damage ({@code RepairTest}, {@code InspectionTest}).
 *   <li>{@code Engine}: a server can be closed, and another opened on the same port and folder ({@code RestoreTest}).
 *   <li>{@code RaftListener}: the customizer may replace the listening channel, whose event loops are NIO's. Without
 *       it, a connection that arrives during a close can hold that up for good ({@code ClosingTest}).
 *   <li>{@code RaftTls}: gRPC asks for a TLS engine on its channel's event loop, so that a revocation can find and
 *       close that channel ({@code SecurityTest}).
 *   <li>{@code LogKeeper}: an appender that cannot read an entry is started again, and a log may be purged at any time
 *       ({@code DamageTest}).
 *   <li>{@code RatisSettings}: a full queue of pending writes refuses proposals, and the log writer's blocks with the
 *       log locked, so both limits are set high ({@code ReplicationTest}, {@code AppendGateTest}). While the private
 *       field {@code firstElectionSinceStartup} is set, a candidate reads its timeouts from the properties
 *       ({@code SlowVotesTest}). Calls take their deadline from the properties that {@code InboundFilter} gives.
 * </ul>
 */
package dev.tollgate.replica.raft;
