package dev.tollgate.replica.raft.replication;

import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;

/** A way to send one follower its entries and heartbeats. No call blocks, and one thread calls at a time. */
public interface Line {
    /** Called on the line's own threads. */
    interface Listener {
        void answered(Line line, AppendEntriesReplyProto reply);

        /** It has become ready. */
        void opened();

        void broke(Line line, Throwable cause);
    }

    /** Whether a request with entries would go out now, and not wait in memory. */
    boolean isReady();

    void send(AppendEntriesRequestProto request);

    void close();
}
