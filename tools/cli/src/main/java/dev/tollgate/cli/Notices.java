package dev.tollgate.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Prints on a thread of its own, so that a stream which nobody reads holds up nothing else. */
final class Notices implements AutoCloseable {
    private static final long BRIEFLY_MS = 1000;

    interface Notice {
        void print() throws IOException;
    }

    private final CompletableFuture<?> interrupted;
    private final Executor printer = Executors.newSingleThreadExecutor(task -> {
        Thread thread = new Thread(task, "notices");
        thread.setDaemon(true);
        return thread;
    });
    private CompletableFuture<?> printed = CompletableFuture.completedFuture(true);

    Notices(CompletableFuture<?> interrupted) {
        this.interrupted = interrupted;
    }

    void add(Notice notice) {
        printed = CompletableFuture.runAsync(
                        () -> {
                            try {
                                notice.print();
                            } catch (IOException fault) {
                                throw new UncheckedIOException(fault);
                            }
                        },
                        printer)
                .handle((done, fault) -> true);
    }

    void awaitBriefly() {
        printed.thenApply(done -> true)
                .completeOnTimeout(false, BRIEFLY_MS, TimeUnit.MILLISECONDS)
                .join();
    }

    /** Waits for the reader as any program would, unless this one has been told to end. */
    @Override
    public void close() {
        CompletableFuture.anyOf(printed, interrupted).join();
        awaitBriefly();
    }
}
