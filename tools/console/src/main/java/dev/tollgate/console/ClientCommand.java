package dev.tollgate.console;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that calls a running cluster. Its exit statuses are those of sysexits.h. */
public abstract class ClientCommand implements Callable<Integer> {
    static final int UNAVAILABLE = 69;
    protected static final int REJECTED = 75;
    public static final int FORBIDDEN = 77;

    @Mixin
    public final ClusterAccess cluster;

    @Spec
    CommandSpec spec = CommandSpec.create();

    protected ClientCommand() {
        this(15);
    }

    protected ClientCommand(double patienceS) {
        cluster = new ClusterAccess(patienceS);
    }

    protected abstract int execute() throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        try {
            return execute();
        } catch (InvalidInputException fault) {
            complain(String.valueOf(fault.getMessage()));
            return ExitCode.USAGE;
        } catch (TollgateException fault) {
            // The node's own advice is about an HTTP header.
            complain(
                    fault.status() == 401
                            ? "The token is missing or unknown. Give --token-file FILE, or set TOLLGATE_TOKEN."
                            : String.valueOf(fault.getMessage()));
            return switch (fault.status()) {
                case 401, 403 -> FORBIDDEN;
                case 400, 409, 410, 413 -> ExitCode.USAGE;
                default -> UNAVAILABLE;
            };
        }
    }

    protected TollgateClient connect() throws IOException {
        return TollgateClient.connect(cluster.options());
    }

    public Terminal out() {
        return new Terminal(spec.commandLine().getOut());
    }

    public Terminal err() {
        return new Terminal(spec.commandLine().getErr());
    }

    protected void print(boolean json, Object value, List<String> forPeople) throws IOException {
        if (json) {
            out().json(value);
        } else {
            out().lines(forPeople);
        }
    }

    protected void announceWait(boolean json, Query query) {
        if (query.longestWaitS() > 0 && !json) {
            err().line("Submitting " + query.id() + ", which may wait " + Wording.number(query.longestWaitS())
                    + " s for room...");
        }
    }

    protected void complain(String message) {
        err().line(spec.qualifiedName() + ": " + message);
    }
}
