package dev.tollgate.replica.raft.recovery;

import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.raft.ratis.Proposal;
import dev.tollgate.replica.refill.Protocol;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Voters;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.io.grpc.BindableService;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.jspecify.annotations.Nullable;

/** Lets another replica's {@code StandIn} read this one's log. */
public final class LogService implements BindableService {
    private static final String SERVICE = "tollgate.Log";

    public static final MethodDescriptor<Stretch.Request, Stretch> READ =
            Protocol.call(SERVICE, "Read", Stretch.Request.class, Stretch.class);

    /**
     * Some entries from the index that was asked for.
     *
     * @param previous the entry before them, or null if the log lacks it, and there are then none
     * @param last the end of the whole log
     */
    public record Stretch(
            @Nullable Position previous, List<byte[]> entries, Position last, Position checkpoint, Voters voters) {
        /** The incarnation is that of the process whose status the asker has checked. */
        public record Request(long incarnation, long index) {}
    }

    private final LocalLog log;
    private final long incarnation;

    public LogService(LocalLog log, long incarnation) {
        this.log = log;
        this.incarnation = incarnation;
    }

    @Override
    public ServerServiceDefinition bindService() {
        return ServerServiceDefinition.builder(SERVICE)
                .addMethod(READ, Protocol.answering(request -> log.exclusively(() -> read(request))))
                .build();
    }

    private Stretch read(Stretch.Request request) throws IOException {
        if (request.incarnation != incarnation) {
            throw new IOException("its address leads to another process");
        }
        Position checkpoint = log.checkpointed();
        Position last = log.last();
        Position previous = before(request.index, checkpoint);
        List<byte[]> entries = new ArrayList<>();
        long bytes = 0;
        for (long index = request.index;
                previous != null && index <= last.index() && bytes < Proposal.MAX_BYTES;
                index++) {
            LogEntryProto entry = log.division().getRaftLog().get(index);
            if (entry == null) {
                throw new IOException("its log has lost entry " + index);
            }
            entries.add(entry.toByteArray());
            bytes += entry.getSerializedSize();
        }
        return new Stretch(previous, entries, last, checkpoint, log.namedVoters());
    }

    private @Nullable Position before(long index, Position checkpoint) {
        if (index - 1 == checkpoint.index()) {
            return checkpoint;
        }
        return index == 0 && log.at(0) != null ? Position.NONE : log.at(index - 1);
    }
}
