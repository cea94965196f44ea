package dev.tollgate.cli;

import dev.tollgate.transport.Errors;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.StreamHandler;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Ends a node that cannot go on, so that its supervisor starts it again. Its other threads would keep it alive. */
final class FatalErrors {
    private FatalErrors() {}

    /**
     * Call it before anything is logged. An exception in a library's own thread is only logged: Ratis's appenders end that
     * way, and are replaced.
     */
    static void exitOnAny() {
        System.setProperty("slf4j.internal.verbosity", "warn");
        System.setProperty(LoggerFactory.PROVIDER_PROPERTY_KEY, FatalErrorLog.class.getName());
        // The gRPC inside Ratis logs through the JDK.
        Logger.getLogger("").addHandler(new StreamHandler() {
            @Override
            public synchronized void publish(LogRecord entry) {
                if (entry.getLevel().intValue() >= Level.WARNING.intValue()) {
                    exitIfFatal(entry.getThrown());
                }
            }
        });
        // Ratis sets a handler of its own when this class first loads.
        ExitUtils.disableSystemExit();
        Thread main = Thread.currentThread();
        Thread.setDefaultUncaughtExceptionHandler((thread, fault) -> {
            boolean fatal = thread.equals(main) || fault instanceof Error;
            try {
                LoggerFactory.getLogger(FatalErrors.class)
                        .error(
                                "The thread {} has failed{}.",
                                thread.getName(),
                                fatal ? ", so the node stops" : "",
                                fault);
            } finally {
                if (fatal) {
                    Runtime.getRuntime().halt(1);
                }
            }
        });
    }

    static void exitIfFatal(@Nullable Throwable logged) {
        if (Errors.isFatal(logged)) {
            try {
                LoggerFactory.getLogger(FatalErrors.class).error("The process stops after that error.");
            } finally {
                Runtime.getRuntime().halt(1);
            }
        }
    }
}
