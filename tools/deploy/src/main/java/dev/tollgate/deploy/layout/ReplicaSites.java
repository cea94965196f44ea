package dev.tollgate.deploy.layout;

import dev.tollgate.model.Cell;
import dev.tollgate.model.CellLayout;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Where the replicas stand of each cell that has changed them since its founding. A replica keeps its name when it moves,
 * and starts empty at its new site. Added ones become voters once they have caught up.
 *
 * @param byCell in the order of the replicas' names
 */
public record ReplicaSites(Map<String, List<String>> byCell) {
    public static final ReplicaSites AS_FOUNDED = new ReplicaSites(Map.of());

    /** The same configuration, with the replicas where they stand now. */
    public ClusterConfig applyTo(ClusterConfig config) {
        List<Cell> cells = config.cells().stream()
                .map(cell -> new Cell(cell.name(), cell.sites(), byCell.getOrDefault(cell.name(), cell.replicaSites())))
                .toList();
        return new ClusterConfig(
                config.version(),
                config.topology(),
                cells,
                config.resources(),
                config.featureLevel(),
                config.ownership(),
                config.clusterId());
    }

    /** Refuses a change that could lose records. */
    public ReplicaSites with(Founding asked, ClusterConfig latest, List<String> fencedCells) {
        asked.checkNames(latest);
        Map<String, List<String>> changed = new TreeMap<>(byCell);
        for (Cell cell : applyTo(latest).cells()) {
            List<String> wanted = asked.replicaSites().get(cell.name());
            if (wanted == null && asked.replicas() != null && !fencedCells.contains(cell.name())) {
                wanted = resized(cell, asked.replicas(), latest);
            }
            List<String> next = wanted == null ? cell.replicaSites() : keepingNames(cell, wanted, latest);
            if (!next.equals(cell.replicaSites())) {
                changed.put(cell.name(), next);
            }
        }
        return new ReplicaSites(changed);
    }

    /** Adds the best sites that it lacks. */
    private static List<String> resized(Cell cell, int size, ClusterConfig latest) {
        List<String> sites = new ArrayList<>(cell.replicaSites());
        if (size != sites.size()) {
            List<String> around = cell.sites().isEmpty() ? cell.replicaSites() : cell.sites();
            List<String> best = new ArrayList<>(CellLayout.replicasFor(latest.topology(), around, Set.of(), size));
            cell.replicaSites().forEach(best::remove);
            sites.addAll(best);
        }
        return sites.subList(0, size);
    }

    private static List<String> keepingNames(Cell cell, List<String> wanted, ClusterConfig latest) {
        List<String> now = cell.replicaSites();
        if (wanted.size() < now.size()) {
            throw new InvalidInputException(
                    "",
                    "The cell " + cell.name() + " has " + now.size()
                            + " replicas, and a cell cannot shrink. Leave out --replicas, or list five sites.");
        }
        List<String> unclaimed = new ArrayList<>(wanted);
        List<Integer> moving = new ArrayList<>();
        for (int replica = 0; replica < now.size(); replica++) {
            if (!unclaimed.remove(now.get(replica))) {
                moving.add(replica);
            }
        }
        if (2 * moving.size() > now.size()) {
            throw new InvalidInputException(
                    "--replica-sites",
                    "moves " + moving.size() + " replicas of " + cell.name() + ", which stand at " + now
                            + ". Each starts empty, so move at most " + now.size() / 2 + " at a time.");
        }
        for (Site site : latest.topology().sites()) {
            if (site.state() == Site.State.RETIRED && unclaimed.contains(site.name())) {
                throw new InvalidInputException(
                        "--replica-sites", "names " + site.name() + ", which is retired. Use a living site.");
            }
        }
        List<String> next = new ArrayList<>(now);
        moving.forEach(replica -> next.set(replica, unclaimed.remove(0)));
        next.addAll(unclaimed);
        return next;
    }
}
