package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.ClientCommand;
import dev.tollgate.console.TextTable;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Ownership;
import dev.tollgate.model.Require;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cell",
        description = "Adds a cell, moves sites and quotas to another, or restores a lost one from its archive.",
        subcommands = {CellCommand.Add.class, CellCommand.Move.class, RestoreCommand.class})
final class CellCommand {
    private CellCommand() {}

    /** What both share: a cell is given sites and quotas. */
    abstract static class Giving extends ClientCommand {
        @Option(names = "--sites", split = ",", paramLabel = "SITE", description = "With the links that leave them.")
        List<String> sites = new ArrayList<>();

        @Option(names = "--tenant", paramLabel = "TENANT", description = "Its quotas. It may be repeated.")
        List<String> tenants = new ArrayList<>();

        @Option(names = "--from", paramLabel = "CELL", description = "All the sites and quotas of that cell.")
        @Nullable
        String from;

        @Option(
                names = "--leases-end-in",
                paramLabel = "S",
                description = "Your word that no query of a fenced cell runs for longer than this from now. What that"
                        + " cell owned waits so long. Default: 86400, the longest lease.")
        @Nullable
        Integer leasesEndInS;

        @Option(names = "--dry-run", description = "Only shows the changes.")
        boolean dryRun;

        /** Null in a dry run. */
        @Nullable
        TopologyView give(String cell, boolean create, @Nullable EditedTopology file) throws IOException {
            Require.name("CELL", cell);
            Topology edited = file == null ? null : file.topology();
            try (TollgateClient client = connect()) {
                TopologyView view = await(client.topology());
                Assignment assignment = assignment(new Estate(view.charter()), create, edited);
                ClusterConfig next = view.amendment().assign(cell, assignment);
                if (!next.topology().equals(view.topology())) {
                    if (file != null) {
                        file.requireSavedAt(view.version());
                    }
                    out().lines(TopologyPreview.changes(view, next));
                } else if (edited != null
                        && !view.amendment().edit(edited).topology().equals(view.topology())) {
                    out().line(cell
                            + " exists already, so the file is not applied again. For that, use 'topology apply'.");
                }
                out().lines(preview(view, new Estate(next), cell));
                if (dryRun) {
                    out().line("Nothing was changed.");
                    return null;
                }
                String path = "/v1/cells/" + cell + "?base_version=" + view.version();
                TopologyView answer = await(client.request("PUT", path, assignment, TopologyView.class));
                out().line("Version " + answer.version() + " is in force.");
                return answer;
            }
        }

        private Assignment assignment(Estate estate, boolean create, @Nullable Topology edited) {
            List<String> allSites = new ArrayList<>(sites);
            List<String> allTenants = new ArrayList<>(tenants);
            if (from != null) {
                int cell = estate.cellIndex(from);
                if (cell == Estate.NONE) {
                    throw new InvalidInputException(
                            "--from",
                            "names no cell. Use one of: "
                                    + String.join(
                                            ", ",
                                            estate.cells().stream()
                                                    .map(Cell::name)
                                                    .toList()) + ".");
                }
                allSites.addAll(estate.cells().get(cell).sites());
                allTenants.addAll(estate.tenantsOwnedBy(cell));
            } else if (edited != null && sites.isEmpty()) {
                edited.sites().stream()
                        .map(Site::name)
                        .filter(site -> estate.siteIndex(site) == Estate.NONE)
                        .forEach(allSites::add);
            } else if (sites.isEmpty() && tenants.isEmpty()) {
                throw new InvalidInputException("", "Say what the cell is to own, with --sites, --tenant or --from.");
            }
            return new Assignment(create, allSites, allTenants, edited, leasesEndInS);
        }

        static List<String> preview(TopologyView view, Estate after, String name) {
            Estate before = new Estate(view.charter());
            int cell = after.cellIndex(name);
            List<String> lines = new ArrayList<>();
            if (cell >= before.cellCount()) {
                lines.add(name + " is a new cell, with replicas at "
                        + String.join(", ", after.cells().get(cell).replicaSites()) + ".");
            }
            TextTable table = new TextTable("MOVES", "FROM", "USABLE");
            for (Ownership.Move move :
                    after.moves().subList(before.moves().size(), after.moves().size())) {
                String owner = after.cells().get(move.formerOwner()).name();
                table.row(
                        after.resource(move.to()).name(),
                        owner,
                        view.fencedCells().contains(owner) || move.formerOwner() == cell
                                ? "after " + move.leasesEndInS() + " s"
                                : "as running queries free it");
            }
            lines.addAll(table.lines());
            after.cells().get(cell).sites().stream()
                    .map(after::siteIndex)
                    .filter(site -> after.homeOfSite(site) != cell)
                    .findFirst()
                    .ifPresent(site ->
                            lines.add("IDs that end in @" + after.site(site).name() + " keep their home. For " + name
                                    + " to decide a new one, end it in " + after.suffix(site, cell)
                                    + ", as the clients' newId does."));
            return lines;
        }
    }

    @Command(name = "add", description = "Adds a cell, for a new region or in place of a lost one.")
    static final class Add extends Giving {
        @Parameters(paramLabel = "CELL", description = "A name that no cell has had.")
        String name = "";

        @Option(
                names = "--topology",
                paramLabel = "FILE",
                description = "The whole topology, with the cell's new sites.")
        @Nullable
        Path topology;

        @Mixin
        final NewReplicas replicas = new NewReplicas();

        @Override
        protected int execute() throws IOException, InterruptedException {
            if (!dryRun) {
                replicas.check(cluster);
            }
            TopologyView answer = give(name, true, topology == null ? null : EditedTopology.read(topology));
            if (answer != null) {
                replicas.found(name, answer, this);
            }
            return 0;
        }
    }

    @Command(name = "move", description = "Moves sites and quotas to a cell that exists. Running queries go on.")
    static final class Move extends Giving {
        @Option(names = "--to", required = true, paramLabel = "CELL", description = "The new owner.")
        String to = "";

        @Override
        protected int execute() throws IOException {
            give(to, false, null);
            return 0;
        }
    }
}
