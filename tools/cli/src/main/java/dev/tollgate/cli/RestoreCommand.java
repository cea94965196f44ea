package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.ArchivedCell;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Ownership;
import dev.tollgate.model.Query;
import dev.tollgate.model.Require;
import dev.tollgate.model.TopologyView;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.replica.archive.RestoreNotes;
import dev.tollgate.replica.store.CellArchive;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Fences the lost cell, closes its archive, and adds a cell that takes over all that it owned and answers its IDs. Each step
 * finds out whether it has been done, so the command can be run again after any interruption.
 */
@Command(name = "restore", description = "Rebuilds a lost cell from its archive, as a new generation.")
final class RestoreCommand extends ClientCommand {
    private static final Pattern NUMBERED = Pattern.compile("-\\d+$");

    @Parameters(paramLabel = "CELL", description = "The lost cell.")
    String lost = "";

    @Option(names = "--as", paramLabel = "CELL", description = "The new generation's name. Default: CELL-2, and so on.")
    @Nullable
    String name;

    @Option(
            names = "--sites",
            split = ",",
            paramLabel = "SITE",
            description = "More sites for it, besides those of the lost cell.")
    List<String> moreSites = new ArrayList<>();

    @Option(
            names = "--leases-end-in",
            paramLabel = "S",
            description = "Your word that no query of this cell runs for longer than this from now. What the cell owned"
                    + " waits so long. Default: 86400, the longest lease.")
    @Nullable
    Integer leasesEndInS;

    @Option(
            names = "--all-cells-lost",
            description = "Also fences all the other cells, which can then be restored in turn.")
    boolean allCellsLost;

    @Option(
            names = "--accept-data-loss",
            description =
                    "Gives up the old replicas, and all that they had not archived. It cannot be undone. Without it, nothing changes.")
    boolean accepted;

    @Mixin
    final LostArchive archives = new LostArchive();

    @Mixin
    final NewReplicas replicas = new NewReplicas();

    @Override
    int execute() throws IOException, InterruptedException {
        Require.name("CELL", lost);
        if (accepted) {
            replicas.check(cluster);
        }
        try (TollgateClient client = connect()) {
            TopologyView answered = askForTopology(client);
            try (ObjectStore store = archives.open(NewReplicas.localFolder(cluster), answered)) {
                TopologyView founding = restore(client, store, answered);
                if (founding != null) {
                    replicas.found(heirIn(new Estate(founding.charter())), founding, this);
                }
                return 0;
            }
        }
    }

    /** Null if no node is left. */
    private static @Nullable TopologyView askForTopology(TollgateClient client) {
        try {
            return await(client.topology());
        } catch (TollgateException fault) {
            if (fault.status() != Exchange.NO_REPLY) {
                throw fault;
            }
            return null;
        }
    }

    /** Returns the version to found the new cell on, or null after a preview. */
    private @Nullable TopologyView restore(TollgateClient client, ObjectStore store, @Nullable TopologyView answered)
            throws IOException {
        CellArchive archive = archives.choose(lost, store);
        RestoreNotes notes = new RestoreNotes(store);
        List<String> living = answered == null ? List.of() : livingCells(await(client.capacity()));
        TopologyView view =
                living.isEmpty() ? latestInArchives(store, answered, notes.config(archive)) : await(client.topology());
        checkRepeat(view, living, notes.heirsOf(archive), store);
        List<String> fenced = toBeFenced(view, living);

        long lastSeq = archive.lastSeq();
        String heir = heirIn(new Estate(view.charter()));
        ClusterConfig planned =
                new Amendment(view.charter(), fenced).assign(heir, assignment(view, endOf(archive, lastSeq)));
        out().line("The archive of %s ends with event %,d, of %s."
                .formatted(lost, lastSeq, archive.events(lastSeq - 1, 1).get(0).time()));
        out().lines(CellCommand.Giving.preview(
                TopologyView.of(view.charter(), true, fenced), new Estate(planned), heir));
        tellOfUnspokenCells(new Estate(planned), fenced, heir);
        if (!accepted) {
            out().line("Nothing was changed. If " + lost
                    + " can come back, wait for it. If not, add --accept-data-loss.");
            return null;
        }

        if (living.isEmpty()) {
            notes.nameHeir(archive, heir);
            for (String cell : fenced) {
                for (CellArchive generation : archives.generationsOf(cell, store)) {
                    notes.close(generation);
                }
            }
            Assignment kept = assignment(view, notes.keep(archive, endOf(archive, archive.lastSeq())));
            return TopologyView.of(new Amendment(view.charter(), fenced).assign(heir, kept), true, fenced);
        }
        await(client.request("POST", "/v1/cells/" + lost + "/fence", null, JsonNode.class));
        // The cluster may refuse the fence, and the archive must then be as it was.
        notes.nameHeir(archive, heir);
        notes.close(archive);
        // With the fence, another cell may have come to number the versions, and it may have a later one.
        view = await(client.topology());
        String path = "/v1/cells/" + heir + "?base_version=" + view.version();
        Assignment kept = assignment(view, notes.keep(archive, endOf(archive, archive.lastSeq())));
        return await(client.request("PUT", path, kept, TopologyView.class));
    }

    /** A repeat may only finish the first run's work. Founding a cell that has run would let it decide its IDs again. */
    private void checkRepeat(TopologyView view, List<String> living, List<String> namedHeirs, ObjectStore store)
            throws IOException {
        Estate estate = new Estate(view.charter());
        Ownership.Restore first = estate.restoreOf(estate.cellIndex(lost));
        if (first != null && estate.restoreOf(first.heir()) != null) {
            String latest =
                    estate.cells().get(estate.latestGenerationOf(first.heir())).name();
            throw new InvalidInputException(
                    "CELL",
                    "has been restored already, and " + latest + " answers its IDs. If that is lost, restore it.");
        }
        // If a new generation is lost too, the archive may be all that remembers it.
        for (String heir : namedHeirs) {
            if (!living.contains(heir) && !archives.generationsOf(heir, store).isEmpty()) {
                throw new InvalidInputException(
                        "CELL",
                        "has been restored already, and " + heir + " has run since. Start that cell, or restore it.");
            }
        }
        if (first == null) {
            return;
        }
        String heir = estate.cells().get(first.heir()).name();
        if (view.fencedCells().contains(heir)) {
            throw new InvalidInputException(
                    "CELL",
                    "has been restored already, as " + heir
                            + ", which is fenced. Give its sites to another cell with 'cell move'.");
        } else if (leasesEndInS != null && leasesEndInS != first.leasesEndInS()) {
            throw new InvalidInputException(
                    "--leases-end-in",
                    "was " + first.leasesEndInS() + " when " + lost
                            + " was restored, and a repeat cannot change it. Leave"
                            + " it out. To shorten the wait, give it to 'cell move --to " + heir + " --from " + heir
                            + "'.");
        }
    }

    private ArchivedCell endOf(CellArchive archive, long lastSeq) {
        return ArchivedCell.of(lost, archive.owner().generation(), archive.branch(), lastSeq);
    }

    /** The word is about the lost cell alone, but what moves also waits for the queries of any other that is fenced. */
    private void tellOfUnspokenCells(Estate planned, List<String> fenced, String heir) {
        List<String> unspoken = fenced.stream()
                .filter(cell -> !cell.equals(lost)
                        && planned.moves().stream()
                                .allMatch(move -> move.leasesEndInS(planned.cellIndex(cell)) == Query.MAX_LEASE_S))
                .toList();
        if (leasesEndInS != null && !unspoken.isEmpty()) {
            out().line("What moves also waits a day for the queries of " + String.join(", ", unspoken)
                    + ". To shorten that, give --leases-end-in when you restore those, or to 'cell move --to " + heir
                    + " --from " + heir + "'.");
        }
    }

    private static List<String> livingCells(CapacityView capacity) {
        return capacity.cells().stream()
                .filter(cell -> cell.reachable() && !cell.fenced())
                .map(CapacityView.CellView::name)
                .toList();
    }

    /** With no cell left, a node's own view may be as old as its founding, or newer than any upload. */
    private TopologyView latestInArchives(ObjectStore store, @Nullable TopologyView answered, TopologyView archived)
            throws IOException {
        TopologyView latest = answered != null && answered.version() > archived.version() ? answered : archived;
        for (int cell = 0; allCellsLost && cell < latest.cells().size(); cell++) {
            for (CellArchive generation :
                    archives.generationsOf(latest.cells().get(cell).name(), store)) {
                TopologyView other = new RestoreNotes(store).config(generation);
                latest = other.version() > latest.version() ? other : latest;
            }
        }
        return latest;
    }

    /** All but the living. It refuses before the fence whatever would stop the restore after it. */
    private List<String> toBeFenced(TopologyView view, List<String> living) {
        List<String> gone = view.cells().stream()
                .map(Cell::name)
                .filter(cell -> !living.contains(cell))
                .toList();
        String heir = heirIn(new Estate(view.charter()));
        List<String> silent = gone.stream()
                .filter(cell -> !cell.equals(lost)
                        && !cell.equals(heir)
                        && !view.fencedCells().contains(cell))
                .toList();
        if (living.contains(lost) || (allCellsLost && !List.of(heir).containsAll(living))) {
            throw new InvalidInputException(
                    "",
                    "These cells still answer: " + String.join(", ", living) + ". Only a lost cell can be restored.");
        } else if (!silent.isEmpty() && !allCellsLost) {
            throw new InvalidInputException(
                    "",
                    "These cells do not answer either: " + String.join(", ", silent) + ". Bring them back, or "
                            + (living.isEmpty() ? "add --all-cells-lost." : "fence them first."));
        }
        return gone.stream()
                .filter(cell -> !cell.equals(heir) || view.fencedCells().contains(cell))
                .toList();
    }

    private Assignment assignment(TopologyView view, ArchivedCell history) {
        Estate estate = new Estate(view.charter());
        int cell = estate.cellIndex(lost);
        if (cell == Estate.NONE) {
            throw new InvalidInputException("CELL", "names no cell of version " + view.version() + ".");
        }
        return new Assignment(
                true,
                Stream.concat(estate.cells().get(cell).sites().stream(), moreSites.stream())
                        .toList(),
                estate.tenantsOwnedBy(cell),
                null,
                leasesEndInS,
                history);
    }

    /** A second run keeps the first one's name. */
    private String heirIn(Estate estate) {
        Ownership.Restore earlier = estate.restoreOf(estate.cellIndex(lost));
        if (name != null) {
            return name;
        } else if (earlier != null) {
            return estate.cells().get(earlier.heir()).name();
        }
        boolean isHeir = estate.restores().stream().anyMatch(restore -> restore.heir() == estate.cellIndex(lost));
        String stem = isHeir ? NUMBERED.matcher(lost).replaceFirst("") : lost;
        return IntStream.iterate(2, number -> number + 1)
                .mapToObj(number -> stem + "-" + number)
                .filter(free -> estate.cellIndex(free) == Estate.NONE)
                .findFirst()
                .orElseThrow();
    }
}
