package dev.tollgate.testbed.cluster;

import java.io.IOException;

/** Cleans up exactly once: when closed, or when Ctrl-C or SIGTERM ends the JVM first. */
public final class OnExit implements AutoCloseable {
    /** What must not be left undone. */
    public interface Cleanup {
        void run() throws IOException, InterruptedException;
    }

    private final Cleanup cleanup;
    private final Thread hook = new Thread(this::closeAtExit, "cleanup");
    private boolean over;

    public OnExit(Cleanup cleanup) {
        this.cleanup = cleanup;
        Runtime.getRuntime().addShutdownHook(hook);
    }

    /** Runs a step that makes something to clean up, so that the cleanup cannot pass it by. */
    public synchronized void unlessOver(Cleanup step) throws IOException, InterruptedException {
        if (over) {
            throw new IOException("interrupted");
        }
        step.run();
    }

    /** There is no longer anything to clean up. */
    public synchronized void dismiss() {
        over = true;
    }

    @Override
    public synchronized void close() throws IOException {
        try {
            if (!over) {
                over = true;
                runDespiteInterrupt(cleanup);
            }
        } finally {
            removeHook();
        }
    }

    /** A test that has timed out is interrupted, and must still clean up. */
    static void runDespiteInterrupt(Cleanup cleanup) throws IOException {
        boolean interrupted = Thread.interrupted();
        try {
            cleanup.run();
        } catch (InterruptedException again) {
            interrupted = true;
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void removeHook() {
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException exiting) {
            // The hook has started, and will find nothing to do.
        }
    }

    private void closeAtExit() {
        try {
            close();
        } catch (IOException fault) {
            System.err.println("could not clean up: " + fault);
        }
    }
}
