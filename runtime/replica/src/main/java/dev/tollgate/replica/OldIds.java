package dev.tollgate.replica;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.replica.raft.machine.Pulse;
import dev.tollgate.replica.store.DiskHistory;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Looking an old ID up can take a read of the disk, and one batch may name thousands. On the leader's thread, or on the one that
 * applies the log, those reads would hold up every renewal. So such a request first has its IDs looked up on a thread of their
 * own, which leaves the result in memory.
 */
final class OldIds implements AutoCloseable {
    static final Answer TOO_MANY = new Answer.Overloaded("The cell is behind with this tenant's look-ups of old IDs.");

    private final RecordReader reader = new RecordReader("read-index", 1);
    private final Supplier<DiskHistory> history;

    OldIds(Supplier<DiskHistory> history) {
        this.history = history;
    }

    /** The ledger has all that another request about a live lease needs, and a group's name is in no index. */
    boolean mayWaitForDisk(Request request, Predicate<String> holdsLease) {
        Query query = queryOf(request);
        if (query != null) {
            return isOnDisk(query.id()) || (query.replaces() != null && isOnDisk(query.replaces()));
        }
        return request instanceof Request.OfId about
                && !(request instanceof Request.RenewGroup)
                && !holdsLease.test(about.id())
                && isOnDisk(about.id());
    }

    /** Runs one of the two, on any thread. */
    void lookUp(Request request, Runnable ready, Runnable refusal) {
        Query query = queryOf(request);
        String id = query != null ? query.id() : ((Request.OfId) request).id();
        Runnable reading = () -> {
            history.get().peek(id);
            if (query != null && query.replaces() != null) {
                history.get().peek(query.replaces());
            }
            ready.run();
        };
        reader.read(QueryId.ownerOf(id), reading, refusal);
    }

    private static @Nullable Query queryOf(Request request) {
        return request instanceof Request.Submit submit
                ? submit.query()
                : request instanceof Request.Quote quote ? quote.query() : null;
    }

    Pulse.Reads reads() {
        return reader.reads();
    }

    private boolean isOnDisk(String id) {
        return history.get().mayWaitForDisk(id);
    }

    @Override
    public void close() {
        reader.close();
    }
}
