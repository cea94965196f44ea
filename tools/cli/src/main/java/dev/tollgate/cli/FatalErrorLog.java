package dev.tollgate.cli;

import dev.tollgate.transport.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.Logger;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.simple.SimpleLogger;
import org.slf4j.simple.SimpleLoggerFactory;
import org.slf4j.simple.SimpleServiceProvider;

/**
 * A node's log, which ends the process after a warning about an {@link Error}. Ratis, Netty and Vert.x catch whatever
 * their tasks throw, log it and run on. The log is the one place where all of those can be seen.
 */
public final class FatalErrorLog extends SimpleServiceProvider {
    private final ILoggerFactory loggers = new SimpleLoggerFactory() {
        @Override
        protected Logger createLogger(String name) {
            return new HaltingLogger(name);
        }
    };

    @Override
    public ILoggerFactory getLoggerFactory() {
        return loggers;
    }

    private static final class HaltingLogger extends SimpleLogger {
        private static final long serialVersionUID = 1;

        HaltingLogger(String name) {
            super(name);
        }

        /** Even where warnings are turned off. */
        @Override
        public void warn(String message, @Nullable Throwable fault) {
            if (Errors.isFatal(fault)) {
                error(message, fault);
            } else {
                super.warn(message, fault);
            }
        }

        @Override
        protected void handleNormalizedLoggingCall(
                Level level, Marker marker, String pattern, Object[] arguments, @Nullable Throwable fault) {
            try {
                super.handleNormalizedLoggingCall(level, marker, pattern, arguments, fault);
            } finally {
                // At lower levels, libraries report the Errors with which they probe their platform.
                if (level.toInt() >= Level.WARN.toInt()) {
                    FatalErrors.exitIfFatal(fault);
                }
            }
        }
    }
}
