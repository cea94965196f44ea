package dev.tollgate.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A client's one thread, and its clock. Tests put one in virtual time in its place. */
interface Loop extends Executor {
    long micros();

    /** Only the loop's thread calls it. */
    void after(long delayUs, Runnable task);

    /** Only the loop's thread calls it. */
    void every(long periodUs, Runnable task);

    /** Whether the calling thread may wait. */
    boolean mayBlock();

    /** As {@link BlockingClient#await}. */
    <T> T await(CompletableFuture<T> future);

    /** Ends the timers. */
    void close();
}
