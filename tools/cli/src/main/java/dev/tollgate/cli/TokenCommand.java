package dev.tollgate.cli;

import dev.tollgate.transport.Tokens;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "token", description = "Prints a new bearer token, once, and adds its hash to a tokens file.")
@SuppressWarnings("NullAway.Init")
final class TokenCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(names = "--file", required = true, paramLabel = "FILE", description = "The tokens file. It may be new.")
    Path file;

    @Option(names = "--name", required = true, paramLabel = "NAME", description = "By which to revoke the token.")
    String name;

    @Option(
            names = "--grant",
            split = ",",
            paramLabel = "GRANT",
            description = "queries, events or admin. With none, it reads the capacity, topology and metrics.")
    Set<Tokens.Grant> grants = new HashSet<>();

    @Option(names = "--tenant", paramLabel = "TENANT", description = "Whose queries it reaches; '*' for all.")
    @Nullable
    String tenant;

    @Option(names = "--revoke", description = "Removes the named token instead.")
    boolean revoke;

    @Override
    public Integer call() throws IOException {
        if (revoke) {
            Tokens.revoke(file, name);
        } else {
            spec.commandLine().getOut().println(Tokens.add(file, name, grants, tenant));
        }
        return 0;
    }
}
