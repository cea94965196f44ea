package dev.tollgate.relay;

import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The bytes that a query may move: those that it declared, and so paid for, with a margin. */
final class Allowances {
    /** Declared sizes are estimates, and files do not divide evenly among routes. */
    static final double MARGIN = 1.25;

    /** For a small query's requests and files' footers. */
    static final long SLACK_BYTES = 256 << 10;

    /**
     * An input, or its output from one site, as it arrives at {@code site}.
     *
     * @param ranAt null for the input itself
     */
    record Transfer(int input, @Nullable String ranAt, String site) {}

    /** Each transfer's routes, with the share of the input that takes each. */
    final Map<Transfer, Map<List<String>, Double>> routes = new HashMap<>();

    private final Map<String, Double> bytesBySite = new HashMap<>();
    private final Map<String, Double> bytesByLink = new HashMap<>();

    /** One byte stands for {@code scale}. */
    Allowances(Query query, Placement placement, double scale) {
        for (Placement.Part part : placement.parts()) {
            add(part, null, part.route());
            add(part, part.site(), part.resultRoute());
        }
        routes.forEach((transfer, shares) -> {
            Input input = query.inputs().get(transfer.input);
            count(transfer.site, shares, (transfer.ranAt == null ? input.gb() : input.outputGb()) * 1e9 / scale);
        });
    }

    /** What may reach that site from others. */
    long atSite(String site) {
        return withMargin(bytesBySite.getOrDefault(site, 0.0));
    }

    long onLink(String link) {
        return withMargin(bytesByLink.getOrDefault(link, 0.0));
    }

    /**
     * Each link's part of the bill, for one byte. Prices may have changed since the admission, so they only share the bill out.
     * If one is unknown, the links count alike.
     */
    Map<String, Double> usdPerByte(double billUsd, Map<String, Double> prices) {
        boolean priced = prices.keySet().containsAll(bytesByLink.keySet()) && weighed(prices) > 0;
        Map<String, Double> weights = priced ? prices : Map.of();
        double all = weighed(weights);
        Map<String, Double> usd = new HashMap<>();
        bytesByLink
                .keySet()
                .forEach(link -> usd.put(link, all == 0 ? 0 : billUsd * weights.getOrDefault(link, 1.0) / all));
        return usd;
    }

    private double weighed(Map<String, Double> weights) {
        return bytesByLink.entrySet().stream()
                .mapToDouble(link -> link.getValue() * weights.getOrDefault(link.getKey(), 1.0))
                .sum();
    }

    /** The one with the largest share. */
    static List<String> mainRoute(Map<List<String>, Double> shares) {
        return Collections.max(shares.entrySet(), Map.Entry.comparingByValue()).getKey();
    }

    static List<String> links(List<String> route) {
        return IntStream.range(1, route.size())
                .mapToObj(stop -> Resource.linkName(route.get(stop - 1), route.get(stop)))
                .toList();
    }

    private void add(Placement.Part part, @Nullable String ranAt, List<String> route) {
        routes.computeIfAbsent(
                        new Transfer(part.input(), ranAt, route.get(route.size() - 1)), absent -> new LinkedHashMap<>())
                .merge(route, part.share(), Double::sum);
    }

    /** A request takes one route, so the main route must be able to carry a file that is the whole transfer. */
    private void count(String site, Map<List<String>, Double> shares, double inputBytes) {
        Map<String, Double> sharesByLink = new HashMap<>();
        shares.forEach((route, share) -> links(route).forEach(link -> sharesByLink.merge(link, share, Double::sum)));
        double crossing = shares.entrySet().stream()
                .filter(route -> route.getKey().size() > 1)
                .mapToDouble(Map.Entry::getValue)
                .sum();
        links(mainRoute(shares)).forEach(link -> sharesByLink.put(link, crossing));
        sharesByLink.forEach((link, share) -> bytesByLink.merge(link, share * inputBytes, Double::sum));
        bytesBySite.merge(site, crossing * inputBytes, Double::sum);
    }

    private static long withMargin(double bytes) {
        return (long) (bytes * MARGIN + SLACK_BYTES);
    }
}
