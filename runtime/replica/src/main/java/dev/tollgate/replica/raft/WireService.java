package dev.tollgate.replica.raft;

import dev.tollgate.replica.wire.Wire;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Future;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.Int64Value;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The follower's end of each wire. Requests pass the same filter as gRPC's, and the thread that has synced the entries sends
 * the reply. Any fault closes the wire, and the leader goes on over gRPC.
 */
record WireService(InboundFilter filter, long incarnation) implements Wire.Receiver {
    private static final Logger LOG = LoggerFactory.getLogger(WireService.class);

    @Override
    public void opened(Wire wire) {
        wire.send(Int64Value.of(incarnation));
    }

    @Override
    public void received(Wire wire, ByteBuffer message) throws IOException {
        Future<?> unused = filter.append(AppendEntriesRequestProto.parseFrom(message))
                .whenComplete((reply, fault) -> {
                    if (fault == null) {
                        wire.send(reply);
                    } else {
                        LOG.debug("An append failed.", fault);
                        wire.close();
                    }
                });
    }

    @Override
    public void closed(Wire wire, Throwable cause) {
        LOG.debug("A leader's wire has closed.", cause);
    }
}
