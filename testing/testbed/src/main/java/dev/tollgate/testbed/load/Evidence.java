package dev.tollgate.testbed.load;

import dev.tollgate.audit.Audit;
import dev.tollgate.audit.RecordFile;
import dev.tollgate.model.Exchange;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hands exchanges to the audit, and perhaps to a file, away from the clients' threads, whose delays count as waits. */
final class Evidence implements Consumer<Exchange>, Closeable {
    private static final long DRAIN_MS = 20;
    private static final int MOST_FOR_ONE_THREAD = 4000;

    private final Queue<Exchange> recent = new ConcurrentLinkedQueue<>();
    private final Consumer<Exchange> readers;
    private final @Nullable RecordFile file;
    private final CompletableFuture<Void> drained;
    private volatile boolean closed;

    Evidence(Audit audit, @Nullable Path record) throws IOException {
        file = record == null ? null : new RecordFile(record);
        Consumer<Exchange> recorder = audit.recorder(record == null ? "load" : String.valueOf(record.getFileName()));
        readers = file == null ? recorder : recorder.andThen(file);
        drained = CompletableFuture.runAsync(this::drainUntilClosed, task -> new Thread(task, "evidence").start());
    }

    @Override
    public void accept(Exchange exchange) {
        recent.add(exchange);
    }

    @Override
    public void close() throws IOException {
        closed = true;
        try (file) {
            drained.join();
        }
    }

    private void drainUntilClosed() {
        while (!closed) {
            drain();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(DRAIN_MS));
        }
        drain();
    }

    private void drain() {
        List<Exchange> some = new ArrayList<>();
        for (Exchange next = recent.poll(); next != null; next = recent.poll()) {
            some.add(next);
        }
        (some.size() > MOST_FOR_ONE_THREAD ? some.parallelStream() : some.stream()).forEach(readers);
    }
}
