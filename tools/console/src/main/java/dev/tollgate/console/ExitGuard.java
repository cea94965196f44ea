package dev.tollgate.console;

import java.util.concurrent.CompletableFuture;

/** On Ctrl-C or SIGTERM, asks the command to stop, and keeps the process alive until the command has cleaned up. */
public final class ExitGuard implements AutoCloseable {
    private final CompletableFuture<Boolean> cleanedUp = new CompletableFuture<>();

    public ExitGuard(Runnable stop) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (!cleanedUp.isDone()) {
                stop.run();
                cleanedUp.join();
            }
        }));
    }

    @Override
    public void close() {
        cleanedUp.complete(true);
    }
}
