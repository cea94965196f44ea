package dev.tollgate.replica.raft.ratis;

import dev.tollgate.replica.raft.peers.LeaderContact;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.transport.Tls;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.util.NetUtils;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;

/** Ratis's settings. journal/replication.md gives the reasons at length. */
public final class RatisSettings {
    /** Of Ratis's own timer, which stands in where the {@code ElectionTimer} cannot start an election itself. */
    public static final long ELECTION_MIN_MS = 1000;

    static final long ELECTION_MAX_MS = 1600;
    static final int MAX_ENTRY_BYTES = 2 * Proposal.MAX_BYTES;

    /** Several times what the leader's undecided queries can take on the heap, since their text may be longer encoded. */
    static final long MAX_PENDING_BYTES = 1L << 30;

    /** The default leaves a long link nearly idle. */
    private static final SizeInBytes FLOW_CONTROL_WINDOW = SizeInBytes.valueOf("16MB");

    static {
        // Otherwise gRPC unpacks a native library into the temporary folder, though it is told not to use it.
        System.setProperty("org.apache.ratis.thirdparty.io.netty.transport.noNative", "true");
    }

    private RatisSettings() {}

    public static RaftProperties of(DataFolder data, String listen, RaftTuning tuning) {
        RaftProperties properties = new RaftProperties();
        network(properties, NetUtils.createSocketAddr(listen));
        elections(properties, tuning);
        log(properties, data, tuning);
        return properties;
    }

    /** For gRPC's side of Ratis, which has one deadline for all calls. It must not end a vote before its election ends. */
    public static RaftProperties forCalls(RaftProperties properties) {
        RaftProperties copy = new RaftProperties(properties);
        RaftServerConfigKeys.Rpc.setRequestTimeout(copy, millis(LeaderContact.MOST_PATIENCE * ELECTION_MAX_MS));
        return copy;
    }

    /**
     * Until the cell has a leader, a candidate waits that many times as long for its votes. Ratis reads its timeouts once,
     * but for those of a first election, and has no call to say that there is another.
     */
    public static void lengthenElections(RaftServer.Division division, int factor) {
        RaftProperties properties = division.getRaftServer().getProperties();
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, millis(factor * ELECTION_MAX_MS));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, millis(factor * ELECTION_MIN_MS));
        setFirstElection(division, true);
    }

    public static void stopLengtheningElections(RaftServer.Division division) {
        setFirstElection(division, false);
    }

    /**
     * Ratis deposes a leader that has heard no majority for its longest election timeout, and has no call to change that.
     * This makes it at least as long as given.
     */
    public static void allowSilence(RaftServer.Division division, long silenceMs) {
        TimeDuration usual =
                RaftServerConfigKeys.Rpc.timeoutMax(division.getRaftServer().getProperties());
        RatisPrivates.write(division.properties(), "rpcTimeoutMax", TimeDuration.max(usual, millis(silenceMs)));
    }

    private static void setFirstElection(RaftServer.Division division, boolean isFirst) {
        ((AtomicBoolean) RatisPrivates.read(division, "firstElectionSinceStartup")).set(isFirst);
    }

    /** A connection of its own to another replica's Raft port. */
    public static ManagedChannel dial(String target, @Nullable Tls tls) {
        NettyChannelBuilder channel = NettyChannelBuilder.forTarget(target)
                .proxyDetector(address -> null)
                .flowControlWindow(FLOW_CONTROL_WINDOW.getSizeInt());
        return (tls == null ? channel.usePlaintext() : channel.sslContext(RaftTls.forClient(tls))).build();
    }

    private static void network(RaftProperties properties, InetSocketAddress listen) {
        GrpcConfigKeys.Server.setHost(properties, listen.getHostString());
        GrpcConfigKeys.Server.setPort(properties, listen.getPort());
        GrpcConfigKeys.setUseEpoll(properties, false);
        GrpcConfigKeys.Server.setBossGroupSize(properties, 1);
        GrpcConfigKeys.Server.setWorkerGroupSize(properties, 1);
        GrpcConfigKeys.Client.setWorkerGroupSize(properties, 1);
        GrpcConfigKeys.setFlowControlWindow(properties, FLOW_CONTROL_WINDOW);
        // Ratis's own transfer keeps every piece on the heap, and cannot resume. The follower fetches for itself.
        RaftServerConfigKeys.Log.Appender.setInstallSnapshotEnabled(properties, false);
    }

    private static void elections(RaftProperties properties, RaftTuning tuning) {
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, millis(ELECTION_MIN_MS));
        RaftServerConfigKeys.Rpc.setTimeoutMax(
                properties, millis(tuning.longestElectionTimeout().toMillis()));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, millis(ELECTION_MAX_MS));
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, millis(2000));
        // By default a process that was paused for a minute shuts down.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(36_500, TimeUnit.DAYS));
    }

    private static void log(RaftProperties properties, DataFolder data, RaftTuning tuning) {
        RaftServerConfigKeys.setStorageDir(properties, List.of(data.raft().toFile()));
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES));
        RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES + 8));
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(tuning.segmentBytes()));
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 1);
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf("1MB"));
        // Ratis's queue before the log drops requests, is hidden from votes, and outlasts a term. See AppendGate.
        RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
        // A full queue would block with the log's lock held. A leader's proposals are bounded, and so is AppendGate.
        RaftServerConfigKeys.Log.setQueueElementLimit(properties, Integer.MAX_VALUE);
        RaftServerConfigKeys.Log.setQueueByteLimit(properties, SizeInBytes.valueOf(2 * MAX_PENDING_BYTES));
        // Logging each commit index would double the syncs. The restart rule does not need it.
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
        // A torn record ends the log. The restart rule covers whatever came after it.
        RaftServerConfigKeys.Log.setCorruptionPolicy(
                properties, RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN);
        // The state machine is asked after every apply, and decides for itself when to save and what to purge.
        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, 1);
        RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        // The leader bounds its undecided queries, and sheds load by its own rules. A refusal here would end its epoch.
        RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf(MAX_PENDING_BYTES));
        // No proposal is ever sent twice.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(5000));
    }

    private static TimeDuration millis(long count) {
        return TimeDuration.valueOf(count, TimeUnit.MILLISECONDS);
    }
}
