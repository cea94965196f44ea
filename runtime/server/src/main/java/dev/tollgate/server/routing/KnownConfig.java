package dev.tollgate.server.routing;

import dev.tollgate.admission.Answer;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** The latest configuration and fences that this node has learnt from the cells. Any thread may call it. */
final class KnownConfig {
    private final Switchboard switchboard;
    private final Set<String> fencedCells = ConcurrentHashMap.newKeySet();
    /** The cells that have answered a sync, and have not been silent since. */
    private final Set<Integer> answering = ConcurrentHashMap.newKeySet();

    /** Those of them that another cell's configuration lacks, and that have yet to be asked again. */
    private final Set<Integer> disowned = ConcurrentHashMap.newKeySet();

    private volatile Estate estate;

    KnownConfig(Switchboard switchboard, ClusterConfig founding) {
        this.switchboard = switchboard;
        estate = new Estate(founding);
        noteRestores();
    }

    /** Once a cluster's only cell is restored, no cell that this node knows of can tell it so. Its own file does. */
    synchronized void foundedAnew(ClusterConfig founding) {
        if (founding.owners().restores().size() > estate.restores().size()) {
            use(founding);
        }
    }

    Estate estate() {
        return estate;
    }

    List<String> fencedCells() {
        return fencedCells.stream().sorted().toList();
    }

    boolean anyFenced() {
        return !fencedCells.isEmpty();
    }

    boolean fenced(int cell) {
        return fencedCells.contains(switchboard.nameOf(cell));
    }

    IntStream standingCells() {
        return IntStream.range(0, estate.cellCount()).filter(cell -> !fenced(cell));
    }

    /** The first that is not fenced. */
    int amendingCell() {
        return standingCells().findFirst().orElse(0);
    }

    /** A restore can make a cell forget those that were added since its backup, so their leaders count too. */
    IntStream cellsToAsk() {
        return IntStream.range(0, switchboard.cellCount()).filter(this::isBehind);
    }

    /** Whether a sync of the cell would change what is known, by what its leader last said. */
    boolean isBehind(int cell) {
        if (disowned.contains(cell)) {
            return true;
        }
        Envelope.InForce said = switchboard.inForceAt(cell);
        long known = estate.charter().version();
        return said != null
                && !fenced(cell)
                && (said.version() > known
                        || cell >= estate.cellCount()
                        || said.fences() > fencedCells.size()
                        || (said.version() < known && hasLastWord(cell)));
    }

    /** {@code before} is what was known when the cell was asked. */
    void learn(int cell, Answer answer, Estate before) {
        if (answer instanceof Answer.Synced synced) {
            answering.add(cell);
            disowned.remove(cell);
            fencedCells.addAll(synced.fencedCells());
            adopt(cell, synced.charter(), before);
        } else if (answer instanceof Answer.Reported reported) {
            reported.report().fencedCells().stream()
                    .filter(fenced -> fenced < estate.cellCount())
                    .forEach(fenced -> fencedCells.add(switchboard.nameOf(fenced)));
        } else if (answer instanceof Answer.Gone) {
            fencedCells.add(switchboard.nameOf(cell));
            disowned.remove(cell);
        } else if (answer instanceof Answer.Unavailable) {
            answering.remove(cell);
            disowned.remove(cell);
            if (cell >= estate.cellCount()) {
                switchboard.forgetInForceAt(cell);
            }
        }
    }

    /** Versions can be lost, with a fenced cell or in a restore. An answer that was overtaken must not pass for that. */
    @SuppressWarnings("ReferenceEquality")
    private synchronized void adopt(int from, ClusterConfig config, Estate before) {
        ClusterConfig known = estate.charter();
        boolean replaces = estate == before && hasLastWord(from) && !config.equals(known);
        boolean wasForgotten = from >= estate.cellCount();
        if ((replaces || ((wasForgotten || config.version() > known.version()) && !fenced(from)))
                && !disownsAnsweringCell(config)) {
            use(config);
        }
    }

    /** Such a configuration is from a log that has gone back, unless that cell turns out to have stopped since. */
    private boolean disownsAnsweringCell(ClusterConfig config) {
        List<Integer> lacking = answering.stream()
                .filter(cell -> cell >= config.cells().size() && !fenced(cell))
                .toList();
        disowned.addAll(lacking);
        return !lacking.isEmpty();
    }

    private void use(ClusterConfig config) {
        ClusterConfig known = estate.charter();
        switchboard.use(config);
        // This may be the leader's thread, whose replica has built that estate already.
        estate = Objects.requireNonNullElse(switchboard.estateOfReplica(), estate)
                .next(config);
        noteRestores();
        if (!config.topology().tenants().equals(known.topology().tenants())) {
            switchboard.tenantsChanged();
        }
    }

    private void noteRestores() {
        Estate latest = estate;
        latest.fencedByRestores()
                .forEach(cell -> fencedCells.add(latest.cells().get(cell).name()));
    }

    private boolean hasLastWord(int cell) {
        return cell == amendingCell()
                && !fenced(cell)
                && Amendment.authorOf(estate.charter().version()) <= cell;
    }
}
