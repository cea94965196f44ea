package dev.tollgate.relay;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.relay.hop.LineQuestion;
import io.vertx.core.Future;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the queries that one query has replaced have read at other sites, by the word of the relays there. */
final class EarlierSites {
    /** A query is often moved because its site is lost, so its first read does not wait for longer. */
    static final long LONGEST_WAIT_MS = 3000;

    private final Map<String, Double> usdBySite = new ConcurrentHashMap<>();
    private Future<?> round = Future.succeededFuture();
    private @Nullable Future<?> firstRound;

    double usd() {
        return usdBySite.values().stream().mapToDouble(usd -> usd).sum();
    }

    /** Asks those that have yet to answer. It never fails, and waits only for the first round of questions. */
    synchronized Future<?> ask(
            Lease.Line line,
            String here,
            Estate estate,
            Function<LineQuestion, Future<Double>> relays,
            long longestWaitMs) {
        if (round.isComplete()) {
            round = Future.join(line.sites().stream()
                    .filter(site -> !site.equals(here) && !usdBySite.containsKey(site))
                    .map(site -> relays.apply(
                                    new LineQuestion(line.first(), line.replacements(), way(here, site, estate)))
                            .map(usd -> usdBySite.put(site, usd)))
                    .toList());
        }
        if (firstRound == null) {
            firstRound = round.timeout(longestWaitMs, TimeUnit.MILLISECONDS).otherwiseEmpty();
        }
        return firstRound;
    }

    /** Over the fewest links, without its start. If this relay knows of none, the link may be newer than its topology. */
    static List<String> way(String from, String to, Estate estate) {
        Map<String, List<String>> neighbours = new HashMap<>();
        for (Link link : estate.topology().links()) {
            neighbours.computeIfAbsent(link.a(), site -> new ArrayList<>()).add(link.b());
            neighbours.computeIfAbsent(link.b(), site -> new ArrayList<>()).add(link.a());
        }
        estate.topology().sites().stream()
                .filter(site ->
                        site.state() == Site.State.RETIRED && !site.name().equals(to))
                .forEach(site -> neighbours.remove(site.name()));
        Map<String, String> nextStop = new HashMap<>();
        for (Deque<String> reached = new ArrayDeque<>(List.of(to)); !reached.isEmpty(); ) {
            String site = reached.remove();
            for (String neighbour : neighbours.getOrDefault(site, List.of())) {
                if (!neighbour.equals(to) && nextStop.putIfAbsent(neighbour, site) == null) {
                    reached.add(neighbour);
                }
            }
        }
        List<String> way = new ArrayList<>();
        for (String stop = nextStop.getOrDefault(from, to); stop != null; stop = nextStop.get(stop)) {
            way.add(stop);
        }
        return way;
    }
}
