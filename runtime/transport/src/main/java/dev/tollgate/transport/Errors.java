package dev.tollgate.transport;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An {@link Error}, such as a thread that cannot start, leaves work half done, so a node must end. But executors and
 * futures only store what a task throws. These calls log it instead, and a node ends at any Error in its log.
 */
public final class Errors {
    private static final Logger LOG = LoggerFactory.getLogger(Errors.class);

    /** Causes may form a ring. */
    private static final int MOST_CAUSES = 20;

    private Errors() {}

    /**
     * Whether it is an Error, or was caused by one. A stack that overflowed and was caught is not: it fails only its own
     * request, and one deeply nested input must not end each node that it is sent to.
     */
    public static boolean isFatal(@Nullable Throwable fault) {
        Throwable cause = fault;
        for (int depth = 0; cause != null && !(cause instanceof Error) && depth < MOST_CAUSES; depth++) {
            cause = cause.getCause();
        }
        return cause instanceof Error && !(cause instanceof StackOverflowError);
    }

    public static void reportIfFatal(@Nullable Throwable fault) {
        if (isFatal(fault)) {
            LOG.error("A task has failed.", fault);
        }
    }

    /** For a future whose failure nobody looks at, or only another node. */
    public static <T> CompletableFuture<T> watched(CompletableFuture<T> future) {
        return future.whenComplete((result, fault) -> reportIfFatal(fault));
    }

    /** For a scheduled task. One that is repeated would otherwise end in silence at its first fault. */
    public static Runnable logged(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException | Error fault) {
                LOG.error("A task has failed.", fault);
            }
        };
    }
}
