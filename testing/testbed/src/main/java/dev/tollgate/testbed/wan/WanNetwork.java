package dev.tollgate.testbed.wan;

import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Link;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The directed links, which of them are cut, and the shortest routes over the rest. */
final class WanNetwork {
    private static final double DETOUR_GBPS = 1;
    private static final double DETOUR_RTT_MS = 200;

    private final Map<String, Hop> hops = new LinkedHashMap<>();
    /** Sites that no chain of links joins still talk, as in a replay, but no query's data passes between them. */
    private final Map<String, Hop> detours = new HashMap<>();

    private final Map<String, List<Hop>> leaving = new LinkedHashMap<>();
    private final Map<String, Map<String, WanRoute>> routesFrom = new HashMap<>();
    private Cuts cuts = Cuts.NONE;

    WanNetwork(Topology topology, double bulkScale) {
        takeUp(topology, bulkScale);
    }

    /** A link that stays as it was keeps its queues and counters. Cuts stay, but for those of what is gone. */
    void takeUp(Topology topology, double bulkScale) {
        Map<String, Hop> before = Map.copyOf(hops);
        hops.clear();
        detours.clear();
        leaving.clear();
        topology.sites().forEach(site -> leaving.put(site.name(), new ArrayList<>()));
        for (Link link : topology.links()) {
            add(new Hop(link.a(), link.b(), link, bulkScale), before);
            add(new Hop(link.b(), link.a(), link, bulkScale), before);
        }
        leaving.keySet().forEach(site -> addDetours(site, bulkScale));
        setCuts(cuts.within(leaving.keySet(), hops.keySet()));
    }

    /** Null while nothing of this kind gets through. */
    @Nullable
    WanRoute route(String from, String to, Gate.Kind kind) {
        String name = Resource.linkName(from, to);
        if (kind == Gate.Kind.ROUTED && !detours.containsKey(name)) {
            return routesFrom.computeIfAbsent(from, this::shortestRoutes).get(to);
        }
        Hop direct = (kind == Gate.Kind.ROUTED ? detours : hops).get(name);
        return direct != null && direct.live() ? new WanRoute(List.of(direct), direct.delayNanos) : null;
    }

    Cuts cuts() {
        return cuts;
    }

    void setCuts(Cuts next) {
        next.islands().forEach(island -> requireKnown("site", island, leaving.keySet()));
        requireKnown("link", next.links(), hops.keySet());
        cuts = next;
        hops.values().forEach(hop -> hop.apply(next));
        detours.values().forEach(hop -> hop.apply(next));
        routesFrom.clear();
    }

    List<LinkTraffic> traffic() {
        return hops.values().stream().map(Hop::traffic).toList();
    }

    private void add(Hop wanted, Map<String, Hop> before) {
        Hop old = before.get(wanted.name());
        Hop hop = old != null && old.carriesLike(wanted) ? old : wanted;
        hops.put(hop.name(), hop);
        leaving.computeIfAbsent(hop.from, site -> new ArrayList<>()).add(hop);
    }

    private void addDetours(String from, double bulkScale) {
        Map<String, WanRoute> joined = shortestRoutes(from);
        for (String to : leaving.keySet()) {
            if (!joined.containsKey(to)) {
                Hop detour = new Hop(from, to, new Link(from, to, DETOUR_GBPS, 0, DETOUR_RTT_MS), bulkScale);
                detours.put(detour.name(), detour);
            }
        }
    }

    private Map<String, WanRoute> shortestRoutes(String origin) {
        Map<String, WanRoute> found = new HashMap<>();
        PriorityQueue<Map.Entry<String, WanRoute>> frontier =
                new PriorityQueue<>(Map.Entry.comparingByValue(Comparator.comparingLong(WanRoute::delayNanos)));
        frontier.add(Map.entry(origin, WanRoute.EMPTY));
        while (!frontier.isEmpty()) {
            Map.Entry<String, WanRoute> nearest = frontier.remove();
            if (found.putIfAbsent(nearest.getKey(), nearest.getValue()) == null) {
                leaving.getOrDefault(nearest.getKey(), List.of()).stream()
                        .filter(hop -> hop.live() && !found.containsKey(hop.to))
                        .forEach(hop -> frontier.add(
                                Map.entry(hop.to, nearest.getValue().then(hop))));
            }
        }
        return found;
    }

    private static void requireKnown(String kind, List<String> names, Collection<String> known) {
        for (String name : names) {
            if (!known.contains(name)) {
                throw new InvalidInputException(
                        "", "there is no " + kind + " '" + name + "'. Use one of: " + String.join(", ", known));
            }
        }
    }
}
