package dev.tollgate.replica.raft.machine;

import dev.tollgate.replica.raft.ratis.Proposal;
import dev.tollgate.replica.store.EncodedBatch;
import dev.tollgate.replica.store.Threads;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * Decoding is a quarter of applying, and needs no ledger. So while a replica has a backlog, a second thread decodes the next
 * batch beside the one that is being applied. A replica that keeps up never wakes it. One thread makes all the calls.
 */
final class ReadAhead {
    /** A smaller batch is decoded in about the time that waking a thread takes. */
    static final int LEAST_BYTES = 8 << 10;

    private static final long IDLE_S = 5;

    private record Begun(ByteString bytes, CompletableFuture<EncodedBatch> batch) {}

    /** Its thread ends when it is idle, so it needs no closing. */
    private final Executor thread = new ThreadPoolExecutor(
            0, 1, IDLE_S, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), Threads.named("read-ahead"));

    private @Nullable Begun begun;

    /**
     * Gives what those bytes say, whatever was expected.
     *
     * @param next the content of the entry that is likely to follow
     */
    EncodedBatch read(ByteString bytes, @Nullable ByteString next) {
        Begun early = begun;
        begun = next != null && next.size() >= LEAST_BYTES && Proposal.isWhole(next)
                ? new Begun(next, CompletableFuture.supplyAsync(() -> decode(next), thread))
                : null;
        // A fault comes again here, on the thread that knows what to do about it.
        EncodedBatch decoded = early != null && early.bytes.equals(bytes)
                ? early.batch.exceptionally(fault -> null).join()
                : null;
        return decoded != null ? decoded : decode(bytes);
    }

    private static EncodedBatch decode(ByteString bytes) {
        return EncodedBatch.read(bytes.toByteArray());
    }
}
