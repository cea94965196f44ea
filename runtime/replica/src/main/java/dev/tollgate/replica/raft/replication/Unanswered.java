package dev.tollgate.replica.raft.replication;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.raftlog.RaftLog;

/** The requests with entries that one follower has yet to answer. */
final class Unanswered {
    private static final int MOST_REQUESTS = 256;

    /** Enough to fill a long link. */
    private static final long MOST_BYTES = 16 << 20;

    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Sent(long firstIndex, int bytes, long atNanos) {}

    private final Map<Long, Sent> byCall = new LinkedHashMap<>();
    private long bytes;

    void add(AppendEntriesRequestProto request) {
        Sent sent = new Sent(request.getEntries(0).getIndex(), request.getSerializedSize(), System.nanoTime());
        byCall.put(request.getServerRequest().getCallId(), sent);
        bytes += sent.bytes;
    }

    /** Returns the index of its first entry, or {@link RaftLog#INVALID_LOG_INDEX} if it is not among them. */
    long remove(long call) {
        Sent sent = byCall.remove(call);
        if (sent == null) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        bytes -= sent.bytes;
        return sent.firstIndex;
    }

    /** Once none is left, a heartbeat names the last entry that was sent, and a follower that lacks it says so. */
    void forgetOld() {
        long oldestNanos = System.nanoTime() - MEMORY_NANOS;
        while (!byCall.isEmpty()) {
            Map.Entry<Long, Sent> oldest = byCall.entrySet().iterator().next();
            if (oldest.getValue().atNanos - oldestNanos > 0) {
                return;
            }
            remove(oldest.getKey());
        }
    }

    void clear() {
        byCall.clear();
        bytes = 0;
    }

    boolean isEmpty() {
        return byCall.isEmpty();
    }

    boolean isFull() {
        return byCall.size() >= MOST_REQUESTS || bytes >= MOST_BYTES;
    }
}
