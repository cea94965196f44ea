package dev.tollgate.audit;

import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Two sites, a and b, with cells east and west, and queries that run in one part. */
final class Fixtures {
    static final List<String> CELLS = List.of("east", "west");
    static final List<String> SITES = List.of("a", "b");

    private Fixtures() {}

    static Topology topology(int cores) {
        return new Topology(
                List.of(new Site("a", "east", 1, cores), new Site("b", "west", 1, cores)),
                List.of(new Link("a", "b", 1000, 0.02, 10)));
    }

    static ClusterConfig charter(int cores) {
        return ClusterConfig.found(
                topology(cores),
                List.of(new Cell("east", List.of("a"), List.of("a")), new Cell("west", List.of("b"), List.of("b"))));
    }

    /** The same, with that much memory at each site. */
    static ClusterConfig charter(int cores, double memoryGb) {
        Topology plain = topology(cores);
        return ClusterConfig.found(
                plain.withSites(plain.sites().stream()
                        .map(site -> site.withResources(Map.of("memory_gb", memoryGb)))
                        .toList()),
                charter(cores).cells());
    }

    static Query query(String id, String copy, int cores) {
        return Query.of(id, 8, List.of(Input.of(List.of(copy), 1, cores)));
    }

    static Decision.Admission admission(Query query, String site) {
        String copy = query.inputs().get(0).sites().get(0);
        boolean moves = !copy.equals(site);
        Placement placement = new Placement(
                List.of(new Placement.Part(0, 1, site, moves ? List.of(copy, site) : List.of(site), List.of(site))),
                new Placement.Reserved(
                        Map.of(site, Math.round(query.cores() * 1000)),
                        moves ? Map.of(copy + ">" + site, 1_000_000L) : Map.of(),
                        query.inputs().get(0).resources().isEmpty()
                                ? Map.of()
                                : Map.of(site, query.inputs().get(0).resources())),
                moves ? 0.02 : 0);
        return new Decision.Admission(query.id(), placement, 0, 1);
    }

    static Decision.Rejection rejection(String id) {
        return new Decision.Rejection(id, "no_capacity", true, null, List.of(), "Full.");
    }

    static Instant at(long millis) {
        return Instant.ofEpochMilli(millis);
    }

    static EventSource source(Function<String, List<Event>> historyOfCell) {
        return new EventSource() {
            @Override
            public List<String> cells() {
                return CELLS;
            }

            @Override
            public List<Event> page(String cell, long after) {
                List<Event> events = historyOfCell.apply(cell);
                int from = (int) Math.min(after, events.size());
                return events.subList(from, Math.min(from + 100, events.size()));
            }
        };
    }
}
