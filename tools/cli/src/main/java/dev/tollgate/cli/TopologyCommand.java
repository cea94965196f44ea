package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.ClientCommand;
import dev.tollgate.console.Progress;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "topology",
        description = "Shows or changes the sites, links and tenants' limits of a running cluster.",
        subcommands = {TopologyCommand.Show.class, TopologyCommand.Apply.class})
final class TopologyCommand {
    private TopologyCommand() {}

    @Command(name = "show", description = "Shows the topology in force, how full it is, and what is still draining.")
    static final class Show extends ClientCommand {
        @Option(
                names = "--out",
                paramLabel = "FILE",
                description = "Also saves it, with its version, to edit and apply.")
        @Nullable
        Path file;

        @Option(names = "--json", description = "Prints the topology, its version and its cells as JSON.")
        boolean json;

        @Override
        protected int execute() throws IOException {
            try (TollgateClient client = connect()) {
                TopologyView view = await(client.topology());
                if (!view.latest()) {
                    complain("the first cell does not answer, so a later version may exist.");
                }
                if (file != null) {
                    Documents.replace(file, view.saved());
                }
                print(json, view, TopologyListing.of(view, new Occupancy(await(client.capacity()))));
                return 0;
            }
        }
    }

    @Command(name = "apply", description = "Shows what an edited topology changes, and puts it in force.")
    static final class Apply extends ClientCommand {
        private static final Duration LOOK_EVERY = Duration.ofMillis(500);

        record Amended(long version, @Nullable List<String> lackingCells) {}

        @Parameters(paramLabel = "FILE", description = "The whole topology, edited.")
        Path file = Path.of("");

        @Option(names = "--dry-run", description = "Only shows the changes.")
        boolean dryRun;

        @Option(
                names = "--base-version",
                paramLabel = "N",
                description =
                        "Refuses unless this version is in force. Default: the version in the file, if it has one.")
        @Nullable
        Long baseVersion;

        @Option(
                names = "--wait",
                paramLabel = "S",
                description = "Waits this long for all that was lowered to drain, and exits with 1 if it has not.")
        long waitS;

        @Override
        protected int execute() throws IOException, InterruptedException {
            EditedTopology read = EditedTopology.read(file);
            Topology edited = read.topology();
            try (TollgateClient client = connect()) {
                TopologyView view = await(client.topology());
                ClusterConfig next = view.amendment().edit(edited);
                if (next.topology().equals(view.topology()) && view.latest()) {
                    out().line("Version " + view.version() + " is this topology already.");
                    if (!dryRun) {
                        put(client, edited, view); // An earlier try may have ended before every cell had it.
                    }
                } else {
                    requireBase(read, view.version());
                    out().lines(TopologyPreview.of(view, next, new Occupancy(await(client.capacity()))));
                    if (!dryRun) {
                        out().lines(List.of("", "Version " + put(client, edited, view) + " is in force."));
                    }
                }
                if (dryRun) {
                    out().lines(List.of("", "Nothing was changed."));
                }
                return dryRun || waitS <= 0 || drained(client, new Estate(view.charter()), new Estate(next)) ? 0 : 1;
            }
        }

        private long put(TollgateClient client, Topology edited, TopologyView base) {
            Amended amended =
                    await(client.request("PUT", "/v1/topology?base_version=" + base.version(), edited, Amended.class));
            for (String cell : requireNonNullElse(amended.lackingCells(), List.<String>of())) {
                complain("the cell " + cell + " does not answer. Until it does, it may go by the version before.");
            }
            return amended.version();
        }

        private void requireBase(EditedTopology edited, long inForce) {
            if (baseVersion == null) {
                edited.requireSavedAt(inForce);
            } else if (baseVersion != inForce) {
                throw new InvalidInputException(
                        "--base-version",
                        "is " + baseVersion + ", but version " + inForce
                                + " is in force. Save it with 'topology show --out', and edit that.");
            }
        }

        private boolean drained(TollgateClient client, Estate before, Estate estate) throws InterruptedException {
            long start = System.nanoTime();
            Progress progress = new Progress();
            while (true) {
                List<String> left = new Occupancy(await(client.capacity())).unsettled(before, estate);
                if (left.isEmpty()) {
                    out().line("Everything has drained to its capacity.");
                    return true;
                }
                if (Duration.ofNanos(System.nanoTime() - start).toSeconds() >= waitS) {
                    complain("not drained after " + waitS + " s: " + String.join("; ", left) + ".");
                    return false;
                }
                if (progress.isDue()) {
                    err().line("Waiting for " + left.size() + " to drain, such as " + left.get(0) + ".");
                }
                Thread.sleep(LOOK_EVERY.toMillis());
            }
        }
    }
}
