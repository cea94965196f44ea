package dev.tollgate.testbed.commands;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.InvalidInputException;
import dev.tollgate.testbed.execution.Driver;
import dev.tollgate.testbed.execution.Floor;
import dev.tollgate.testbed.load.Runner;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which a load runs its queries on the workers. */
final class Execution {
    @Option(names = "--execute", description = "Runs the admitted parts on the workers. It needs --dir.")
    boolean execute;

    /**
     * It shows what admission prevents: in one trial, 42 of 152 jobs ran out of memory with it, and none of 112 without.
     * It is off by default, since it overbooks the workers. Turn it on for a second run, to compare. See
     * journal/named-resources.md.
     */
    @Option(names = "--let-all-in", description = "With --execute: runs every query, with no admission, to compare.")
    boolean letAllIn;

    @Option(
            names = "--drain",
            paramLabel = "S",
            description = "How long the last queries may run on. Default: 60 with --execute, or else 0.")
    @Nullable
    Double drainS;

    @Option(
            names = "--scale",
            paramLabel = "K",
            description = "With --execute on real machines: one byte stands for K. Default: 1000.")
    @Nullable
    Double scale;

    @Nullable
    Driver driver(@Nullable Path dir) throws IOException {
        if (!execute) {
            if (letAllIn || scale != null) {
                throw new InvalidInputException(letAllIn ? "--let-all-in" : "--scale", "needs --execute.");
            }
            return null;
        }
        if (dir == null) {
            throw new InvalidInputException("--execute", "needs --dir, the folder that lists the workers.");
        }
        return new Driver(Floor.in(dir, scale), requireNonNullElse(drainS, 60.0));
    }

    /** For a load that runs nothing on workers. */
    Runner timers() {
        return Runner.waiting(requireNonNullElse(drainS, 0.0));
    }
}
