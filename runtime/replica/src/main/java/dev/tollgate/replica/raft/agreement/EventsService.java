package dev.tollgate.replica.raft.agreement;

import dev.tollgate.replica.raft.machine.DigestTrail;
import dev.tollgate.replica.raft.machine.LedgerMachine;
import dev.tollgate.replica.refill.Protocol;
import dev.tollgate.replica.store.Checksum;
import dev.tollgate.replica.store.StoredEvents;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.apache.ratis.thirdparty.io.grpc.BindableService;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.util.function.CheckedFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Shows this replica's stored events to a leader's {@link EventsCheck}. It never holds up the applying of the log. */
public final class EventsService implements BindableService {
    private static final String SERVICE = "tollgate.Events";

    /** So that a hung disk does not gather threads. */
    private static final int MOST_READS = 8;

    static final MethodDescriptor<Range, Sum> SUM = Protocol.call(SERVICE, "Sum", Range.class, Sum.class);
    static final MethodDescriptor<Range, Page> READ = Protocol.call(SERVICE, "Read", Range.class, Page.class);
    static final MethodDescriptor<Outvoted, Sum> OUTVOTE = Protocol.call(SERVICE, "Outvote", Outvoted.class, Sum.class);

    /** The name and the generation keep a wrong address from counting one replica twice, or another cell's. */
    record Range(String replica, long generation, long firstSeq, long lastSeq) {}

    /** @param blocks null if the events have yet to be written here */
    record Sum(@Nullable Checksum blocks) {}

    record Page(List<byte[]> blocks) {}

    /** Most voters have another event {@code seq} than the blocks with that checksum. */
    record Outvoted(Range range, Checksum blocks, long seq) {}

    private final String self;
    private final LedgerMachine machine;
    private final Semaphore reads = new Semaphore(MOST_READS);

    public EventsService(String self, LedgerMachine machine) {
        this.self = self;
        this.machine = machine;
    }

    @Override
    public ServerServiceDefinition bindService() {
        return ServerServiceDefinition.builder(SERVICE)
                .addMethod(SUM, Protocol.answering(this::sum))
                .addMethod(
                        READ,
                        Protocol.answering(
                                range -> read(range, own -> new Page(own.page(range.firstSeq, range.lastSeq)))))
                .addMethod(OUTVOTE, Protocol.answering(this::giveWay))
                .build();
    }

    private Sum sum(Range range) throws IOException {
        return read(range, own -> new Sum(own.has(range.lastSeq) ? own.checksum(range.firstSeq, range.lastSeq) : null));
    }

    /** Gives up this replica's history, unless that has been replaced since it was compared. */
    Sum giveWay(Outvoted word) throws IOException {
        DigestTrail trail = machine.trail();
        Sum now = sum(word.range);
        if (word.blocks.equals(now.blocks) && machine.overrule(trail, true)) {
            LoggerFactory.getLogger(EventsService.class)
                    .error(
                            "This replica's ledger has parted from its cell's: most voters have stored another event {}."
                                    + " It does not lead until it has copied the leader's.",
                            word.seq);
        }
        return now;
    }

    private <T> T read(Range range, CheckedFunction<StoredEvents, T, IOException> reader) throws IOException {
        if (!range.replica.equals(self) || range.generation != machine.terms().origin()) {
            throw new IOException("its address leads to another replica");
        }
        if (!reads.tryAcquire()) {
            throw new IOException("its disk is behind with earlier reads");
        }
        try {
            return reader.apply(StoredEvents.in(machine.history()));
        } catch (IllegalStateException closed) {
            throw new IOException("its history is being replaced", closed);
        } finally {
            reads.release();
        }
    }
}
