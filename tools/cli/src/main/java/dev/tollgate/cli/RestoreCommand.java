package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.console.ClientCommand;
import dev.tollgate.console.Fencing;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.ArchivedCell;
import dev.tollgate.model.Assignment;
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
import dev.tollgate.replica.archive.GraceNotes;
import dev.tollgate.replica.archive.RestoreNotes;
import dev.tollgate.replica.store.CellArchive;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Outwaits the lost cell, fences it, closes its archive, and adds a cell that takes over all that it owned and answers its IDs. Each step
 * finds out whether it has been done, so the command can be run again after any interruption.
 */
@Command(name = "restore", description = "Rebuilds a lost cell from its archive, as a new generation.")
final class RestoreCommand extends ClientCommand {
    private static final Pattern NUMBERED = Pattern.compile("-\\d+$");
    private static final Set<Integer> REFUSALS = Set.of(400, 401, 403);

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
            names = "--all-cells-lost",
            description = "Also fences all the other cells, which can then be restored in turn.")
    boolean allCellsLost;

    @Option(
            names = "--accept-data-loss",
            description =
                    "Gives up the old replicas, and all that they had not archived. It cannot be undone. Without it, nothing changes.")
    boolean accepted;

    @Option(
            names = "--stopped-for-good",
            split = ",",
            paramLabel = "CELL",
            description =
                    "Your word that none of that cell's replicas runs, or will again. It is needed for a cell that"
                            + " does not read this archive, which may be a copy.")
    List<String> stoppedForGood = new ArrayList<>();

    @Mixin
    final LostArchive archives = new LostArchive();

    @Mixin
    final NewReplicas replicas = new NewReplicas();

    @Override
    protected int execute() throws IOException, InterruptedException {
        Require.name("CELL", lost);
        if (accepted) {
            replicas.check(cluster);
        }
        try (TollgateClient client = connect()) {
            TopologyView answered = askForTopology(client);
            try (ObjectStore store = archives.open(NewReplicas.localFolder(cluster), answered)) {
                TopologyView founding = restoreOrGiveUp(client, store, answered);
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

    /** A refusal ends the restore. After any other failure the marks stay, so that a repeat need not wait again. */
    private @Nullable TopologyView restoreOrGiveUp(
            TollgateClient client, ObjectStore store, @Nullable TopologyView answered)
            throws IOException, InterruptedException {
        RestoreMarks marks = new RestoreMarks(store, this::complain);
        try {
            return restore(client, store, answered, marks);
        } catch (IOException | RuntimeException fault) {
            if (fault instanceof InvalidInputException
                    || (fault instanceof TollgateException answer && REFUSALS.contains(answer.status()))) {
                marks.lift();
            } else {
                marks.tellThatTheyStay();
            }
            throw fault;
        }
    }

    /** Returns the version to found the new cell on, or null after a preview. */
    private @Nullable TopologyView restore(
            TollgateClient client, ObjectStore store, @Nullable TopologyView answered, RestoreMarks marks)
            throws IOException, InterruptedException {
        archives.requireCluster(answered);
        CellArchive archive = archives.choose(lost, store);
        RestoreNotes notes = new RestoreNotes(store);
        GraceNotes grace = new GraceNotes(store, archive.prefix());
        List<String> living = answered == null ? List.of() : Returns.livingCells(await(client.capacity()));
        TopologyView view =
                living.isEmpty() ? latestInArchives(store, answered, notes.config(archive)) : await(client.topology());
        if (accepted && isCalledOff(view, living)) {
            // An interrupted run may have left them.
            for (Cell cell : view.cells()) {
                if ((allCellsLost || cell.name().equals(lost))
                        && !view.fencedCells().contains(cell.name())) {
                    marks.answerFor(archives.generationsOf(cell.name(), store));
                }
            }
        }
        checkRepeat(view, living, notes.heirsOf(archive), store);
        List<String> fenced = toBeFenced(view, living);
        List<String> unfenced = fenced.stream()
                .filter(cell -> !view.fencedCells().contains(cell))
                .toList();
        GraceWait wait = new GraceWait(store, toOutwait(unfenced, view, archive, store));

        long lastSeq = archive.lastSeq();
        if (lastSeq == 0) {
            throw new InvalidInputException(
                    "--archive", "has no events of " + lost + ". Fence that cell, and replace it with 'cell add'.");
        }
        String heir = heirIn(new Estate(view.charter()));
        Integer leasesEndInS = GraceWait.leasesEndInS(grace.binding(), unfenced.contains(lost) || grace.isOutwaited());
        ClusterConfig planned = new Amendment(view.charter(), fenced)
                .assign(heir, assignment(view, endOf(archive, lastSeq), leasesEndInS));
        if (accepted) {
            checkAccess(client, living, archive);
            marks.answerFor(wait.generations());
        }
        if (accepted && wait.seconds() > 0) {
            out().line("Waiting %,d s, until %s must have stopped. Keep this running, or the wait begins again."
                    .formatted(wait.seconds(), String.join(", ", wait.cells())));
            marks.liftIfEndedDuring(() -> wait.await(new Returns(client, unfenced), this::complain));
            // Much may have changed meanwhile.
            return restore(client, store, askForTopology(client), marks);
        }
        out().line("The archive of %s ends with event %,d, of %s."
                .formatted(lost, lastSeq, archive.events(lastSeq - 1, 1).get(0).time()));
        out().lines(CellCommand.Giving.preview(
                TopologyView.of(view.charter(), true, fenced), new Estate(planned), heir));
        tellOfUnspokenCells(new Estate(planned), fenced, heir);
        if (!accepted) {
            if (wait.seconds() > 0) {
                out().line("The restore first waits %,d s, since %s may still run."
                        .formatted(wait.seconds(), String.join(", ", wait.cells())));
            }
            out().line("Nothing was changed. If " + lost
                    + " can come back, wait for it. If not, add --accept-data-loss.");
            return null;
        }

        if (living.isEmpty()) {
            marks.keep();
            notes.nameHeir(archive, heir);
            for (String cell : fenced) {
                for (CellArchive generation : archives.generationsOf(cell, store)) {
                    notes.close(generation);
                }
            }
            Assignment kept = kept(view, archive, notes, grace);
            return TopologyView.of(new Amendment(view.charter(), fenced).assign(heir, kept), true, fenced);
        }
        Fencing.fence(client, lost);
        marks.keep();
        notes.nameHeir(archive, heir);
        notes.close(archive);
        // With the fence, another cell may have come to number the versions, and it may have a later one.
        TopologyView latest = await(client.topology());
        String path = "/v1/cells/" + heir + "?base_version=" + latest.version();
        return await(client.request("PUT", path, kept(latest, archive, notes, grace), TopologyView.class));
    }

    /** What would refuse the restore after its wait refuses it before. */
    private void checkAccess(TollgateClient client, List<String> living, CellArchive archive) throws IOException {
        if (!archive.honoursConditions()) {
            throw new InvalidInputException(
                    "--archive",
                    "cannot be used: " + CellArchive.IGNORES_CONDITIONS + ". Copy the archive to another store.");
        } else if (!living.isEmpty()) {
            Fencing.seenOf(client, lost);
        }
    }

    /** The generations that a wait stops. It refuses a cell that might run on, unless the operator has vouched for it. */
    private List<CellArchive> toOutwait(List<String> cells, TopologyView view, CellArchive chosen, ObjectStore store)
            throws IOException {
        for (String cell : stoppedForGood) {
            if (view.cells().stream().noneMatch(known -> known.name().equals(cell))) {
                throw new InvalidInputException("--stopped-for-good", "names no cell: '" + cell + "'.");
            }
        }
        List<CellArchive> all = new ArrayList<>();
        for (String cell : cells) {
            List<CellArchive> generations = cell.equals(lost) ? List.of(chosen) : archives.generationsOf(cell, store);
            String doubt = GraceWait.whyItMayRunOn(store, generations, view.featureLevel());
            if (doubt != null && !stoppedForGood.contains(cell)) {
                throw new InvalidInputException(
                        "",
                        cell + " may run on for ever, since " + doubt + ". Give the archive that it uses. Or stop its"
                                + " replicas for good, and add --stopped-for-good " + cell + ".");
            }
            all.addAll(generations);
        }
        return all;
    }

    private Assignment kept(TopologyView view, CellArchive archive, RestoreNotes notes, GraceNotes grace)
            throws IOException {
        ArchivedCell history = notes.keep(archive, endOf(archive, archive.lastSeq()));
        return assignment(view, history, GraceWait.leasesEndInS(grace.binding(), grace.isOutwaited()));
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
        }
    }

    private ArchivedCell endOf(CellArchive archive, long lastSeq) {
        return ArchivedCell.of(lost, archive.owner().generation(), archive.branch(), lastSeq);
    }

    /** The wait is for the lost cell alone, but what moves also waits for the queries of any other that is fenced. */
    private void tellOfUnspokenCells(Estate planned, List<String> fenced, String heir) {
        List<String> unspoken = fenced.stream()
                .filter(cell -> !cell.equals(lost)
                        && planned.moves().stream()
                                .allMatch(move -> move.leasesEndInS(planned.cellIndex(cell)) == Query.MAX_LEASE_S))
                .toList();
        if (!unspoken.isEmpty()) {
            out().line("What moves also waits a day for the queries of " + String.join(", ", unspoken)
                    + ". To shorten that, restore those too, or give --leases-end-in to 'cell move --to " + heir
                    + " --from " + heir + "'.");
        }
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

    private boolean isCalledOff(TopologyView view, List<String> living) {
        return living.contains(lost)
                || (allCellsLost && !List.of(heirIn(new Estate(view.charter()))).containsAll(living));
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
        if (isCalledOff(view, living)) {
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

    private Assignment assignment(TopologyView view, ArchivedCell history, @Nullable Integer leasesEndInS) {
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
