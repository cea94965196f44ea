package dev.tollgate.cli;

import org.apache.ratis.util.ExitUtils;
import org.slf4j.LoggerFactory;

/** Ends a node that cannot go on, so that its supervisor starts it again. Its other threads would keep it alive. */
final class FatalErrors {
    private FatalErrors() {}

    /** An exception in a library's own thread is only logged: Ratis's appenders end that way, and are replaced. */
    static void exitOnAny() {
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
}
