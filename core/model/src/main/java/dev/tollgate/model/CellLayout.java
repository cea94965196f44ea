package dev.tollgate.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides the sites into cells, and puts each cell's replicas where they commit soonest. */
public final class CellLayout {
    /** Stands for the distance between sites that no route joins, so that sums stay comparable. */
    private static final double FAR_MS = 1e6;

    private final List<Site> sites;
    private final List<Link> links;
    private final RoundTrips trips;

    private CellLayout(Topology topology) {
        sites = topology.sites();
        links = topology.links();
        trips = new RoundTrips(topology);
    }

    public static List<Cell> byRegion(Topology topology, @Nullable Integer replicas) {
        return of(
                topology,
                (int) topology.sites().stream().map(Site::region).distinct().count(),
                replicas);
    }

    /**
     * Starts from the regions, then joins the nearest or splits the largest until there are {@code count} cells.
     *
     * @param replicas of each cell, or null for as many as its surroundings allow
     */
    public static List<Cell> of(Topology topology, int count, @Nullable Integer replicas) {
        Require.between("cells", count, 1, topology.sites().size());
        ClusterConfig.checkCellCount(count);
        if (replicas != null && replicas != 3 && replicas != 5) {
            throw new InvalidInputException("replicas", "is " + replicas + ". A cell has 3 or 5.");
        }
        CellLayout layout = new CellLayout(topology);
        List<List<Integer>> groups = layout.regions();
        while (groups.size() > count) {
            layout.joinNearest(groups);
        }
        while (groups.size() < count) {
            layout.splitLargest(groups);
        }
        Set<String> taken = new HashSet<>();
        List<Cell> cells = new ArrayList<>();
        for (List<Integer> group : groups) {
            List<String> replicaSites = layout.names(layout.replicaSites(group, replicas));
            String name = count == 1 ? "all" : layout.nameOf(group, replicaSites.get(0));
            while (!taken.add(name)) {
                name += "_";
            }
            cells.add(new Cell(name, layout.names(group), replicaSites));
        }
        return List.copyOf(cells);
    }

    /** Where the replicas of a new cell stand: at none of the lost sites but its own, and at none that is retired. */
    public static List<String> replicasFor(Topology topology, List<String> sites, Set<String> lost, int replicas) {
        List<Site> usable = topology.sites().stream()
                .filter(site -> site.state() != Site.State.RETIRED)
                .filter(site -> sites.contains(site.name()) || !lost.contains(site.name()))
                .toList();
        Set<String> names = usable.stream().map(Site::name).collect(Collectors.toSet());
        if (Collections.disjoint(names, sites)) {
            throw new InvalidInputException("sites", "has no site that is not retired. A new cell needs one.");
        }
        List<Link> links = topology.links().stream()
                .filter(link -> names.contains(link.a()) && names.contains(link.b()))
                .toList();
        CellLayout layout = new CellLayout(new Topology(usable, links));
        List<Integer> group =
                layout.all().filter(site -> sites.contains(layout.name(site))).toList();
        return layout.names(layout.replicaSites(group, replicas));
    }

    /** Gives each site that has no cell to that of the nearest site, in its own region if possible, that is not fenced. */
    static List<Cell> extend(List<Cell> cells, Topology topology, Collection<String> fencedCells) {
        CellLayout layout = new CellLayout(topology);
        Map<String, Cell> cellOf = new HashMap<>();
        cells.forEach(cell -> cell.sites().forEach(site -> cellOf.put(site, cell)));
        Map<Integer, Cell> standing = new TreeMap<>();
        layout.all().forEach(site -> {
            Cell cell = cellOf.get(layout.name(site));
            if (cell != null && !fencedCells.contains(cell.name())) {
                standing.put(site, cell);
            }
        });
        layout.all().filter(site -> !cellOf.containsKey(layout.name(site))).forEach(site -> {
            if (standing.isEmpty()) {
                throw new InvalidInputException(
                        "sites", "adds a site, but fenced cells own all the others. Move one first.");
            }
            cellOf.put(
                    layout.name(site),
                    standing.get(Collections.min(standing.keySet(), layout.nearestInRegionFirst(site))));
        });
        return cells.stream()
                .map(cell -> new Cell(
                        cell.name(),
                        layout.all()
                                .map(layout::name)
                                .filter(site -> cell.equals(cellOf.get(site)))
                                .toList(),
                        cell.replicaSites()))
                .toList();
    }

    private List<List<Integer>> regions() {
        return new ArrayList<>(
                all().collect(Collectors.groupingBy(this::region, LinkedHashMap::new, Collectors.toList()))
                        .values());
    }

    private void joinNearest(List<List<Integer>> groups) {
        List<Integer> smallest = Collections.min(groups, Comparator.comparingInt(List::size));
        groups.remove(smallest);
        List<Integer> nearest = Collections.min(
                groups,
                Comparator.comparingDouble(other -> smallest.stream()
                                .mapToDouble(site -> meanDistance(site, other))
                                .sum()
                        * other.size()));
        nearest.addAll(smallest);
    }

    private void splitLargest(List<List<Integer>> groups) {
        List<Integer> largest = Collections.max(groups, Comparator.comparingInt(List::size));
        int edge = Collections.max(largest, Comparator.comparingDouble(site -> meanDistance(site, largest)));
        largest.sort(Comparator.comparingDouble(site -> distance(edge, site)));
        List<Integer> half = largest.subList(0, largest.size() / 2);
        List<Integer> split = new ArrayList<>(half);
        half.clear();
        groups.add(groups.indexOf(largest) + 1, split);
    }

    /** A decision pays the trip from its submitter, a commit and a probe, so the best leader has the least sum. */
    private List<Integer> replicaSites(List<Integer> group, @Nullable Integer asked) {
        int replicas = asked != null ? asked : defaultReplicas(group);
        int leader = Collections.min(
                group,
                Comparator.comparingDouble(site -> 2 * meanDistance(site, group)
                        + distance(site, withNeighbours(site, replicas).get(replicas / 2))));
        int inside = sitesInRegionOf(leader);
        if (2 * inside < replicas || inside >= replicas || sites.size() <= replicas || replicas == 3) {
            return withNeighbours(leader, replicas);
        }
        List<Site> nearestFirst =
                withNeighbours(leader, sites.size()).stream().map(sites::get).toList();
        return OutsideReplicas.choose(nearestFirst, links, inside, replicas).stream()
                .map(sites::indexOf)
                .toList();
    }

    /** Five outlive any two failures. A region of two sites can commit by itself only with three. */
    private int defaultReplicas(List<Integer> group) {
        return sites.size() < 5 || group.stream().allMatch(site -> sitesInRegionOf(site) == 2) ? 3 : 5;
    }

    private int sitesInRegionOf(int site) {
        return (int) all().filter(other -> region(other).equals(region(site))).count();
    }

    /** An estate with fewer sites than replicas has several replicas at one site. */
    private List<Integer> withNeighbours(int leader, int replicas) {
        List<Integer> nearest = all().sorted(Comparator.<Integer, Boolean>comparing(site -> site != leader)
                        .thenComparing(nearestInRegionFirst(leader)))
                .toList();
        return IntStream.range(0, replicas)
                .mapToObj(i -> nearest.get(i % nearest.size()))
                .toList();
    }

    private Comparator<Integer> nearestInRegionFirst(int origin) {
        return Comparator.<Integer, Boolean>comparing(site -> !region(site).equals(region(origin)))
                .thenComparingDouble(site -> distance(origin, site));
    }

    private String nameOf(List<Integer> group, String leaderSite) {
        String region = region(group.get(0));
        boolean wholeRegion =
                all().allMatch(site -> group.contains(site) == region(site).equals(region));
        return wholeRegion ? region : leaderSite;
    }

    private double meanDistance(int site, List<Integer> group) {
        return group.stream().mapToDouble(other -> distance(site, other)).sum() / group.size();
    }

    private double distance(int from, int to) {
        return Math.min(FAR_MS, trips.millis(from, to));
    }

    private Stream<Integer> all() {
        return IntStream.range(0, sites.size()).boxed();
    }

    private List<String> names(List<Integer> indexes) {
        return indexes.stream().map(this::name).toList();
    }

    private String name(int site) {
        return sites.get(site).name();
    }

    private String region(int site) {
        return sites.get(site).region();
    }
}
