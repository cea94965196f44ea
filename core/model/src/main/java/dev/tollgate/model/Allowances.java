package dev.tollgate.model;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that a query may move through relays: those that it declared, which its admission paid for, and a margin, which a
 * relay's claim pays for. The cell that bills a margin and the relay that enforces it both count by this.
 */
public final class Allowances {
    /** By this a relay's claim says that it keeps to {@link Prices}. Older nodes would refuse a new field, and ignore a header. */
    public static final String COUNTS_MONEY_HEADER = "Tollgate-Counts-Money";

    /** Declared sizes are estimates, and files do not divide evenly among routes. */
    private static final double FACTOR = 1.25;

    /** For a small query's requests and files' footers. */
    private static final long SLACK_BYTES = 256 << 10;

    /**
     * What a claim has won.
     *
     * @param margin from 0 to 1, the share of the margin that the query's caps and budgets could pay for
     * @param usd what that added to the bill
     * @param provisional true below {@link Capability#CLAIMED_ALLOWANCES}, where nothing is logged or billed
     * @param prices null unless the relay counts money, at {@link Capability#PRICED_ALLOWANCES}
     */
    public record Grant(
            double margin,
            double usd,
            boolean provisional,
            @Nullable Prices prices) {
        public static final Grant FREE = new Grant(1, 0, false);
        public static final Grant PROVISIONAL = new Grant(1, 0, true);

        public Grant(double margin, double usd, boolean provisional) {
            this(margin, usd, provisional, null);
        }
    }

    /**
     * What a relay needs to move a site's paid bytes from one route to another.
     *
     * @param usdPerByte by link
     * @param paidUsd for the declared bytes and the margin that was won, at these prices
     */
    public record Prices(Map<String, Double> usdPerByte, double paidUsd) {
        public double usdPerByteOf(Collection<String> links) {
            return links.stream()
                    .mapToDouble(link -> usdPerByte.getOrDefault(link, 0.0))
                    .sum();
        }
    }

    /**
     * An input, or its output from one site, as it arrives at {@code site}.
     *
     * @param ranAt null for the input itself
     */
    public record Transfer(int input, @Nullable String ranAt, String site) {}

    /** In bytes. The margin is taken from {@code carried}, which may be more than was declared for a link. */
    public record Limit(double declared, double carried) {
        private static final Limit NONE = new Limit(0, 0);

        /** With that share of the margin. */
        public double bytes(double margin) {
            return declared + margin * (carried * FACTOR + SLACK_BYTES - declared);
        }

        /** Without the room for a file that is the whole transfer. */
        public Limit ofItsShare() {
            return new Limit(declared, declared);
        }

        private Limit plus(Limit more) {
            return new Limit(declared + more.declared, carried + more.carried);
        }
    }

    /** Each transfer's routes, with the share of the input that takes each. */
    public final Map<Transfer, Map<List<String>, Double>> routes = new LinkedHashMap<>();

    private final Map<String, Limit> bySite = new HashMap<>();
    private final Map<String, Map<String, Limit>> bySiteAndLink = new HashMap<>();
    private final Map<String, Limit> byLink = new HashMap<>();
    private final double scale;

    /** One byte stands for {@code scale}. */
    public Allowances(Query query, Placement placement, double scale) {
        this.scale = scale;
        for (Placement.Part part : placement.parts()) {
            add(part, null, part.route());
            add(part, part.site(), part.resultRoute());
        }
        routes.forEach((transfer, shares) -> {
            Input input = query.inputs().get(transfer.input);
            count(transfer.site, shares, (transfer.ranAt == null ? input.gb() : input.outputGb()) * 1e9 / scale);
        });
    }

    /**
     * As they are billed to a relay that counts money: each link's share and its margin. Any other relay may fill the main route
     * to its limit with no further claim, and so pays for that at once.
     */
    public static Allowances ofShares(Query query, Placement placement, double scale) {
        Allowances allowances = new Allowances(query, placement, scale);
        allowances.bySiteAndLink.values().forEach(links -> links.replaceAll((link, limit) -> limit.ofItsShare()));
        return allowances;
    }

    /** What may reach that site from others. */
    public Limit atSite(String site) {
        return bySite.getOrDefault(site, Limit.NONE);
    }

    /** By link, what may cross it on the way to that site. */
    public Map<String, Limit> linksTo(String site) {
        return bySiteAndLink.getOrDefault(site, Map.of());
    }

    /** What so many bytes on each link cost. Only those that lead to that site count. */
    public double usdOf(String site, Map<String, Long> bytesByLink, Estate estate) {
        return linksTo(site).keySet().stream()
                .mapToDouble(link -> bytesByLink.getOrDefault(link, 0L) * usdPerByte(link, estate))
                .sum();
    }

    /** On the way to any site. */
    public Limit onLink(String link) {
        return byLink.getOrDefault(link, Limit.NONE);
    }

    /** The most that this share of the site's margin can cost. Its links' limits bound that, and so does its own. */
    public double marginUsd(String site, double margin, Estate estate) {
        double dearestRoute = routes.entrySet().stream()
                .filter(transfer -> transfer.getKey().site.equals(site))
                .flatMap(transfer -> transfer.getValue().keySet().stream())
                .mapToDouble(route -> links(route).stream()
                        .mapToDouble(link -> usdPerByte(link, estate))
                        .sum())
                .max()
                .orElse(0);
        double most = Math.min(
                worth(site, limit -> limit.bytes(margin), estate), atSite(site).bytes(margin) * dearestRoute);
        return Math.max(0, most - worth(site, Limit::declared, estate));
    }

    /** For a claim that has won that share of the margin. */
    public Prices pricesAt(String site, double margin, Estate estate) {
        Map<String, Double> prices = new TreeMap<>();
        linksTo(site).keySet().forEach(link -> prices.put(link, usdPerByte(link, estate)));
        return new Prices(prices, worth(site, Limit::declared, estate) + marginUsd(site, margin, estate));
    }

    /** A share of the site's margin that costs no more than that. */
    public double marginFor(String site, double usd, Estate estate) {
        return usd >= marginUsd(site, 1, estate)
                ? 1
                : usd / worth(site, limit -> limit.bytes(1) - limit.declared, estate);
    }

    public static List<String> links(List<String> route) {
        return IntStream.range(1, route.size())
                .mapToObj(stop -> Resource.linkName(route.get(stop - 1), route.get(stop)))
                .toList();
    }

    private double worth(String site, ToDoubleFunction<Limit> bytes, Estate estate) {
        return linksTo(site).entrySet().stream()
                .mapToDouble(link -> bytes.applyAsDouble(link.getValue()) * usdPerByte(link.getKey(), estate))
                .sum();
    }

    private double usdPerByte(String link, Estate estate) {
        return estate.resource(estate.resourceIndex(link)).usdPerGb() * scale / 1e9;
    }

    private void add(Placement.Part part, @Nullable String ranAt, List<String> route) {
        routes.computeIfAbsent(
                        new Transfer(part.input(), ranAt, route.get(route.size() - 1)), absent -> new LinkedHashMap<>())
                .merge(route, part.share(), Double::sum);
    }

    /** A request takes one route, so the one with the largest share must be able to carry a file that is the whole transfer. */
    private void count(String site, Map<List<String>, Double> shares, double inputBytes) {
        Map<String, Double> sharesByLink = new HashMap<>();
        shares.forEach((route, share) -> links(route).forEach(link -> sharesByLink.merge(link, share, Double::sum)));
        double crossing = shares.entrySet().stream()
                .filter(route -> route.getKey().size() > 1)
                .mapToDouble(Map.Entry::getValue)
                .sum();
        List<String> main = links(
                Collections.max(shares.entrySet(), Map.Entry.comparingByValue()).getKey());
        sharesByLink.forEach((link, share) -> {
            Limit limit = new Limit(share * inputBytes, (main.contains(link) ? crossing : share) * inputBytes);
            byLink.merge(link, limit, Limit::plus);
            bySiteAndLink.computeIfAbsent(site, absent -> new TreeMap<>()).merge(link, limit, Limit::plus);
        });
        bySite.merge(site, new Limit(crossing * inputBytes, crossing * inputBytes), Limit::plus);
    }
}
