package dev.tollgate.deploy.layout;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Cell;
import dev.tollgate.model.CellLayout;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Site;
import dev.tollgate.model.TopologyView;
import dev.tollgate.transport.NodeConfig;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where the replicas stand of each cell that has changed them since its founding. A replica keeps its name when it moves,
 * and starts empty at its new site. Added ones become voters once they have caught up.
 *
 * @param byCell in the order of the replicas' names
 * @param standbys by cell, likewise
 * @param resilience all that has been asked for so far, which also holds for cells that are added later
 */
public record ReplicaSites(
        Map<String, List<String>> byCell, Map<String, List<String>> standbys, Resilience resilience) {
    public static final ReplicaSites AS_FOUNDED = new ReplicaSites(Map.of(), Map.of(), Resilience.UNCHANGED);

    public ReplicaSites {
        // An earlier release wrote neither.
        standbys = requireNonNullElse(standbys, Map.of());
        resilience = requireNonNullElse(resilience, Resilience.UNCHANGED);
    }

    public List<String> standbysOf(String cell) {
        return standbys.getOrDefault(cell, List.of());
    }

    /** For that node's configuration. Null unless it is a replica of a cell that has some. */
    public NodeConfig.@Nullable Standbys standbysFor(Member node, Collection<Member> all, Estate estate) {
        if (!node.replica() || standbysOf(node.cell()).isEmpty()) {
            return null;
        }
        List<Member> cell = all.stream().filter(node::sharesLogWith).toList();
        Map<String, String> regions = new TreeMap<>();
        cell.forEach(one -> regions.put(
                one.site(), estate.site(estate.siteIndex(one.site())).region()));
        return new NodeConfig.Standbys(
                cell.stream().filter(Member::standby).map(Member::name).toList(),
                regions,
                requireNonNullElse(resilience.replaceAfterS(), NodeConfig.Standbys.DEFAULT_REPLACE_AFTER_S));
    }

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
        Resilience goal = resilience.with(asked.resilience());
        SitePicker picker = picker(latest, fencedCells);
        Map<String, Integer> movesLeft = new TreeMap<>();
        for (Cell cell : applyTo(latest).cells()) {
            List<String> wanted = asked.replicaSites().get(cell.name());
            if (wanted == null && asked.replicas() != null && !fencedCells.contains(cell.name())) {
                wanted = resized(cell, asked.replicas(), latest);
            }
            if (goal.survive() == Resilience.Survive.REGION && !fencedCells.contains(cell.name())) {
                if (wanted != null
                        && asked.replicaSites().containsKey(cell.name())
                        && picker.givesARegionMost(wanted)) {
                    throw new InvalidInputException(
                            "--replica-sites",
                            "puts most replicas of " + cell.name()
                                    + " in one region. Spread them, or add --survive site.");
                }
                wanted = picker.overRegions(requireNonNullElse(wanted, cell.replicaSites()));
            }
            List<String> next = wanted == null ? cell.replicaSites() : keepingNames(cell, wanted, latest);
            if (!next.equals(cell.replicaSites())) {
                changed.put(cell.name(), next);
            }
            List<String> now = cell.replicaSites();
            long moving = IntStream.range(0, now.size())
                    .filter(at -> !now.get(at).equals(next.get(at)))
                    .count();
            movesLeft.put(cell.name(), Math.max(1, now.size() / 2) - (int) moving);
        }
        return new ReplicaSites(changed, standbys, goal).withStandbys(latest, fencedCells, movesLeft);
    }

    /** Places the cells that {@code cell add} has made since {@code known}. They have no records yet, so any may move. */
    public ReplicaSites joining(ClusterConfig known, TopologyView answer) {
        Map<String, List<String>> changed = new TreeMap<>(byCell);
        if (resilience.survive() == Resilience.Survive.REGION) {
            SitePicker picker = picker(answer.charter(), answer.fencedCells());
            answer.cells().stream()
                    .skip(known.cells().size())
                    .forEach(cell -> changed.put(cell.name(), picker.overRegions(cell.replicaSites())));
        }
        return new ReplicaSites(changed, standbys, resilience)
                .withStandbys(answer.charter(), answer.fencedCells(), Map.of());
    }

    public static boolean isUsable(String site, ClusterConfig latest, List<String> fencedCells) {
        return picker(latest, fencedCells).isUsable(site);
    }

    /** A standby may vote by now, and starts empty if it moves. So it counts towards the minority that may move at once. */
    private ReplicaSites withStandbys(ClusterConfig latest, List<String> fencedCells, Map<String, Integer> movesLeft) {
        int count = requireNonNullElse(resilience.standbys(), 0);
        SitePicker picker = picker(latest, fencedCells);
        Map<String, List<String>> placed = new TreeMap<>(standbys);
        for (Cell cell : applyTo(latest).cells()) {
            List<String> now = standbysOf(cell.name());
            if (count < now.size()) {
                throw new InvalidInputException(
                        "--standbys",
                        "is " + count + ", but the cell " + cell.name() + " has " + now.size()
                                + ", and any of them may vote by now. Leave it out, or give more.");
            }
            if (count > 0 && !fencedCells.contains(cell.name())) {
                placed.put(
                        cell.name(),
                        picker.standbys(cell.replicaSites(), now, count, movesLeft.getOrDefault(cell.name(), 0)));
            }
        }
        return new ReplicaSites(byCell, placed, resilience);
    }

    private static SitePicker picker(ClusterConfig latest, List<String> fencedCells) {
        return new SitePicker(
                latest.topology(),
                latest.cells().stream()
                        .filter(cell -> fencedCells.contains(cell.name()))
                        .flatMap(cell -> cell.sites().stream())
                        .toList());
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
