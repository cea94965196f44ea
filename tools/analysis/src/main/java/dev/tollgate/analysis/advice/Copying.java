package dev.tollgate.analysis.advice;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Catalog;
import dev.tollgate.model.Copy;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** What a catalog's copies do to an estate and its traffic: more places to read from, and feeds that take from the links. */
public final class Copying {
    private Copying() {}

    /** Each input that the catalog knows gets the sites that can serve it, and keeps to its table's allowed sites too. */
    public static TraceLine applyTo(TraceLine line, Catalog catalog) {
        return editInputs(line, (table, input) -> {
            Catalog.Table entry = catalog.entryOf(table);
            return entry == null
                    ? input
                    : placed(input, catalog.sitesWith(table, entry, input.days()), allowedByBoth(input, entry));
        });
    }

    /** Without the allowed sites that its inputs have from the catalog. Any others are the query's own, and stay. */
    public static TraceLine withoutRulesOf(TraceLine line, Catalog catalog) {
        return editInputs(line, (table, input) -> {
            Catalog.Table entry = catalog.entryOf(table);
            return entry != null && Objects.equals(entry.allowedSites(), input.allowedSites())
                    ? placed(input, input.sites(), null)
                    : input;
        });
    }

    /** Whether one of its inputs has the allowed sites of the first catalog, and the edited one allows others. */
    public static boolean hasLiftedRule(TraceLine line, Catalog first, Catalog edited) {
        return line.query().inputs().stream().anyMatch(input -> {
            String table = TableNames.of(line.query(), input);
            List<String> own = input.allowedSites();
            Catalog.Table before = table.isEmpty() ? null : first.entryOf(table);
            if (own == null || before == null || !own.equals(before.allowedSites())) {
                return false;
            }
            Catalog.Table after = edited.entryOf(table);
            return after == null || after.allowedSites() == null || !own.containsAll(after.allowedSites());
        });
    }

    /** Whether one of its inputs may go to fewer sites than the catalog allows. */
    public static boolean isStricterThan(TraceLine line, Catalog catalog) {
        return line.query().inputs().stream().anyMatch(input -> {
            String table = TableNames.of(line.query(), input);
            Catalog.Table entry = table.isEmpty() ? null : catalog.entryOf(table);
            return entry != null && !Objects.equals(allowedByBoth(input, entry), entry.allowedSites());
        });
    }

    private static @Nullable List<String> allowedByBoth(Input input, Catalog.Table entry) {
        List<String> own = input.allowedSites();
        if (own == null) {
            return entry.allowedSites();
        }
        List<String> both = own.stream().filter(entry::allows).toList();
        if (both.isEmpty()) {
            throw new InvalidInputException(
                    "catalog",
                    "allows " + input.name() + " at none of " + own + ", its allowed_sites in the trace."
                            + " Give as --catalog the one that the trace was made with.");
        }
        return both;
    }

    private static Input placed(Input input, List<String> sites, @Nullable List<String> allowed) {
        return new Input(
                input.name(),
                sites,
                input.gb(),
                input.cores(),
                input.outputGb(),
                input.splittable(),
                input.group(),
                allowed,
                input.days(),
                input.resources());
    }

    /** Edits each input that reads a named table, given that name. */
    private static TraceLine editInputs(TraceLine line, BiFunction<String, Input, Input> edit) {
        Query query = line.query();
        List<Input> inputs = new ArrayList<>();
        for (Input input : query.inputs()) {
            String table = TableNames.of(query, input);
            inputs.add(table.isEmpty() ? input : edit.apply(table, input));
        }
        return inputs.equals(query.inputs()) ? line : line.withQuery(query.withInputs(inputs));
    }

    /** A link has one speed, so both directions lose the larger feed. */
    public static Topology lessFeeds(Topology topology, Catalog catalog) {
        Map<String, Double> feeds = gbPerDayByLink(Estate.of(topology), catalog);
        List<Link> links = new ArrayList<>();
        for (Link link : topology.links()) {
            double gbPerDay = Math.max(
                    feeds.getOrDefault(Resource.linkName(link.a(), link.b()), 0.0),
                    feeds.getOrDefault(Resource.linkName(link.b(), link.a()), 0.0));
            double gbps = Math.max(0, link.gbps() - gbps(gbPerDay));
            links.add(new Link(link.a(), link.b(), gbps, link.usdPerGb(), link.usdPerGbBack(), link.rttMs()));
        }
        return topology.withLinks(links);
    }

    /** The catalog with one more copy, or a copy of another length, fed by the cheapest route. */
    public static Catalog withCopy(Catalog catalog, Estate estate, String table, String site, int days) {
        Catalog.Table entry = catalog.entryOf(table);
        if (entry == null || estate.siteIndex(site) == Estate.NONE) {
            throw new InvalidInputException(
                    "",
                    entry == null
                            ? "The catalog has no table or shard '" + table + "'."
                            : "There is no site '" + site + "'.");
        }
        if (entry.gbPerDay() == null) {
            throw new InvalidInputException(
                    "",
                    "The catalog gives no gb_per_day for " + table
                            + ", so the copy's upkeep is unknown. Add it, or 0.");
        }
        List<String> route = cheapestRoute(new Graph(estate), catalog, table, site);
        List<Copy> copies = new ArrayList<>(catalog.copies());
        copies.removeIf(
                copy -> copy.site().equals(site) && catalog.copiesOf(table).contains(copy));
        copies.add(new Copy(table, site, days, route));
        return catalog.withCopies(copies);
    }

    /** How many of the trace's reads a copy of the catalog can serve. */
    public static long readsServed(List<TraceLine> trace, Catalog catalog, String table, int days) {
        Catalog.Table entry = requireNonNull(catalog.entryOf(table));
        return trace.stream()
                .map(TraceLine::query)
                .flatMap(query -> query.inputs().stream()
                        .filter(input ->
                                Catalog.normal(TableNames.of(query, input)).equals(Catalog.normal(table))))
                .filter(input -> entry.daysNeeded(input.days()) <= days)
                .count();
    }

    /** Throws an {@link InvalidInputException} if a table or a copy is at a site that the estate lacks. */
    public static void checkSites(Catalog catalog, Estate estate) {
        catalog.tables().forEach(table -> table.sites().forEach(site -> checkSite(table.name(), site, estate)));
        catalog.copies().forEach(copy -> checkSite(copy.table(), copy.site(), estate));
    }

    private static void checkSite(String table, String site, Estate estate) {
        if (estate.siteIndex(site) == Estate.NONE) {
            throw new InvalidInputException(
                    "catalog", "has " + table + " at '" + site + "', which the topology lacks. Correct one of them.");
        }
    }

    public static double upkeepUsdPerDay(Estate estate, Catalog catalog) {
        Graph graph = new Graph(estate);
        return catalog.copies().stream()
                .mapToDouble(copy -> gbPerDay(catalog, copy) * usdPerGb(estate, feedRoute(graph, catalog, copy)))
                .sum();
    }

    static Map<String, Double> gbPerDayByLink(Estate estate, Catalog catalog) {
        Map<String, Double> feeds = new TreeMap<>();
        Graph graph = new Graph(estate);
        for (Copy copy : catalog.copies()) {
            links(estate, feedRoute(graph, catalog, copy))
                    .forEach(link -> feeds.merge(link.name(), gbPerDay(catalog, copy), Double::sum));
        }
        return feeds;
    }

    /** New data must reach a copy somehow, so one that names no route is taken to have the cheapest. */
    static List<String> feedRoute(Graph graph, Catalog catalog, Copy copy) {
        return copy.route().isEmpty() && gbPerDay(catalog, copy) > 0
                ? cheapestRoute(graph, catalog, copy.table(), copy.site())
                : copy.route();
    }

    private static List<String> cheapestRoute(Graph graph, Catalog catalog, String table, String site) {
        Catalog.Table entry = requireNonNull(catalog.entryOf(table));
        List<String> route = graph.cheapestRoute(entry.sites(), site, entry.allowedSites());
        if (route.isEmpty()) {
            throw new InvalidInputException(
                    "", "No route within its allowed_sites brings " + table + " to " + site + ".");
        }
        return route;
    }

    /** Throws an {@link InvalidInputException} if a link cannot carry the feeds on it, so that a copy would fall behind. */
    public static void checkFeeds(Estate estate, Catalog catalog) {
        gbPerDayByLink(estate, catalog).forEach((link, gbPerDay) -> {
            if (!carries(estate, link, gbPerDay)) {
                throw new InvalidInputException(
                        "copies",
                        String.format(
                                Locale.ROOT,
                                "need %.3g Gbit/s of the link %s to stay current, which is more than it has. Speed it up, or remove or reroute a copy.",
                                gbps(gbPerDay),
                                link));
            }
        });
    }

    static boolean feedsFit(Estate estate, Catalog catalog) {
        return gbPerDayByLink(estate, catalog).entrySet().stream()
                .allMatch(feed -> carries(estate, feed.getKey(), feed.getValue()));
    }

    private static boolean carries(Estate estate, String link, double gbPerDay) {
        return gbps(gbPerDay) * 1e6
                <= estate.resource(estate.resourceIndex(link)).capacity();
    }

    static double gbps(double gbPerDay) {
        return gbPerDay * 8 / 86_400;
    }

    static double usdPerGb(Estate estate, List<String> route) {
        return links(estate, route).stream().mapToDouble(Resource::usdPerGb).sum();
    }

    /** How many days the catalog's copy at that site holds: 0 if there is none. */
    static int daysAt(Catalog catalog, String table, String site) {
        return catalog.copiesOf(table).stream()
                .filter(copy -> copy.site().equals(site))
                .mapToInt(Copy::days)
                .sum();
    }

    static List<Resource> links(Estate estate, List<String> route) {
        List<Resource> links = new ArrayList<>();
        for (int hop = 1; hop < route.size(); hop++) {
            String name = Resource.linkName(route.get(hop - 1), route.get(hop));
            if (estate.resourceIndex(name) == Estate.NONE) {
                throw new InvalidInputException(
                        "copies",
                        "has the route " + route + ", but there is no link " + name + ". Correct or remove it.");
            }
            links.add(estate.resource(estate.resourceIndex(name)));
        }
        return links;
    }

    /** The copies of tables that have no gb_per_day. Their disk and upkeep are unknown, so advice leaves them be. */
    public static List<Copy> unsized(Catalog catalog) {
        return catalog.copies().stream()
                .filter(copy -> requireNonNull(catalog.entryOf(copy.table())).gbPerDay() == null)
                .toList();
    }

    /** 0 if the catalog does not say. */
    static double gbPerDay(Catalog catalog, Copy copy) {
        Catalog.Table entry = catalog.entryOf(copy.table());
        Double gbPerDay = entry == null ? null : entry.gbPerDay();
        return gbPerDay == null ? 0 : gbPerDay;
    }
}
