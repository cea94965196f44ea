package dev.tollgate.relay;

import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Weight;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.relay.hop.ReadRoute;
import dev.tollgate.relay.hop.Slots;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** What one admitted query may read at this site. It reads no clock, and any thread may use it. */
final class Permit {
    final String id;
    final String tenant;

    /** Null unless tenants have weights. */
    volatile @Nullable List<Weight> weights;

    final Traffic traffic;
    final Slots.Owner owner;
    private final RecentReads recent;

    final Bill bill;
    private final Map<String, Double> usdPerByte;
    private final double rank;
    final String site;
    private final long allowedBytes;
    private final Map<Allowances.Transfer, List<Route>> routes = new HashMap<>();

    /**
     * What the query's line of replacements has paid and spent.
     *
     * @param line null for a query that paid its own bill, which its allowances keep it to
     */
    record Bill(Lease.@Nullable Line line, LineSpending spent) {
        long place() {
            return line == null ? 0 : line.replacements();
        }

        boolean isClosed() {
            return spent.isClosed(place());
        }
    }

    /** A link, named also by the site that sends on it. It is not planned if the query declared no bytes for it. */
    private record Link(
            String name, String from, boolean planned, double floorBytesPerS, long allowedBytes, LongAdder delivered) {}

    /** One of the routes that an input, or its output, may take. */
    final class Route {
        /** The greatest is the main route, at every start of the relay. */
        static final Comparator<Route> BY_SHARE =
                Comparator.<Route>comparingDouble(route -> route.share).thenComparing(Route::origin);

        private final List<Link> links;
        private final double share;
        private final AtomicInteger opening = new AtomicInteger();
        private final AtomicLong dealtBytes = new AtomicLong();

        private Route(List<Link> links, double share) {
            this.links = links;
            this.share = share;
        }

        /** Call {@link #opened} once the read's size is known. */
        ReadRoute open(String file, @Nullable String range) {
            List<ReadRoute.Stop> stops = new ArrayList<>();
            for (Link link : links) {
                if (!link.planned) {
                    throw new ReadRefusal(
                            403, id + " has reserved nothing on " + link.name + ". Give the input its gb.");
                }
                var allowance = new ReadRoute.Allowance(link.allowedBytes, link.delivered.sum());
                stops.add(new ReadRoute.Stop(link.from, null, link.floorBytesPerS, allowance));
            }
            long usedBytes = Math.max(0, traffic.chargedBytes() - recent.excusable(file, range, allowedBytes));
            stops.add(new ReadRoute.Stop(site, null, 0, new ReadRoute.Allowance(allowedBytes, usedBytes)));
            opening.incrementAndGet();
            return ReadRoute.of(id, tenant, stops)
                    .ranked(rank)
                    .weighted(weights)
                    .tallied(traffic.tally(recent.anyResumed()));
        }

        /** Charges what the read does not repeat. Call the result at its end, with the bytes that it did not send. */
        LongConsumer chargeRead(String file, @Nullable String range, int version, ByteRange asked) {
            if (links.isEmpty() || asked.length() == 0) {
                return unsent -> {};
            }
            RecentReads.Sent read = recent.begin(file, range, version, asked, allowedBytes, this::charge);
            return unsent -> refund(recent.end(read, unsent));
        }

        /** The site whose copy it reads. */
        String origin() {
            return links.isEmpty() ? site : links.get(0).from;
        }

        void opened(long bytes) {
            dealtBytes.addAndGet(bytes);
            opening.decrementAndGet();
        }

        /** A read within the site is free. */
        void charge(long bytes) {
            if (bill.isClosed()) {
                throw new ReadRefusal(409, id + " has been replaced.");
            }
            if (!links.isEmpty() && !traffic.tryCharge(bytes, allowedBytes)) {
                throw ReadRefusal.beyondAllowance(id, allowedBytes, "to " + site);
            }
            if (!bill.spent.trySpend(bill.place(), usd(bytes), leftUsd() + usd(Allowances.SLACK_BYTES))) {
                traffic.refund(bytes);
                throw new ReadRefusal(
                        ReadRefusal.BEYOND_ALLOWANCE,
                        id
                                + " and the queries that it replaced would read more than they were billed for. Submit one that replaces it, and count in its gb what they have read.");
            }
        }

        private double usd(long bytes) {
            return bytes
                    * links.stream()
                            .mapToDouble(link -> usdPerByte.getOrDefault(link.name, 0.0))
                            .sum();
        }

        void refund(long bytes) {
            traffic.refund(links.isEmpty() ? 0 : bytes);
            bill.spent.refund(bill.place(), usd(bytes));
        }

        void delivered(int bytes) {
            links.forEach(link -> link.delivered.add(bytes));
            bill.spent.delivered(bill.place(), usd(bytes));
        }

        private double lead() {
            return (opening.get() + 1.0) * (dealtBytes.get() + 1.0) / share;
        }
    }

    Permit(
            Query query,
            Placement placement,
            double rank,
            String site,
            double scale,
            Traffic traffic,
            RecentReads recent,
            Bill bill,
            Map<String, Double> prices) {
        this.recent = recent;
        this.bill = bill;
        id = query.id();
        tenant = query.tenant();
        owner = new Slots.Owner(tenant, id, placement.floor() > 0, rank);
        this.rank = rank;
        this.site = site;
        this.traffic = traffic;
        Allowances allowances = new Allowances(query, placement, scale);
        allowedBytes = allowances.atSite(site);
        usdPerByte = allowances.usdPerByte(placement.usd(), prices);
        Map<String, Long> needs = placement.needs(query).kbps();
        allowances.routes.forEach((transfer, shares) -> {
            if (transfer.site().equals(site)) {
                List<Route> own = new ArrayList<>();
                shares.forEach(
                        (sites, share) -> own.add(new Route(links(sites, placement, needs, allowances, scale), share)));
                routes.put(transfer, own);
            }
        });
    }

    /** What the query's predecessors have left. It is negative once they have used this site's slack. */
    private double leftUsd() {
        if (bill.line == null) {
            return Double.POSITIVE_INFINITY;
        }
        return Math.max(0, Allowances.MARGIN * bill.line.billedUsd() - traffic.earlierSites.usd())
                - bill.spent.closeBefore(bill.place());
    }

    /** For a look at this site's own files, which moves no byte. */
    ReadRoute withinSite() {
        return ReadRoute.of(id, tenant, List.of(new ReadRoute.Stop(site, null, 0, null)));
    }

    /**
     * The route that is furthest behind its share. Then comes the main route, for a read that is too large for that, and one to
     * each other copy, for a version that these lack.
     */
    List<Route> choose(int input, @Nullable String ranAt) {
        List<Route> all = routes.get(new Allowances.Transfer(input, ranAt, site));
        if (all == null) {
            throw new ReadRefusal(
                    403,
                    "The placement of " + id + " brings no such " + (ranAt == null ? "input " : "output of input ")
                            + input + " to " + site + ". Read it at a site that the placement names.");
        }
        Route behind = Collections.min(all, Comparator.comparingDouble(Route::lead));
        Route main = Collections.max(all, Route.BY_SHARE);
        List<Route> chosen = new ArrayList<>(behind.equals(main) ? List.of(main) : List.of(behind, main));
        for (Route route : all) {
            if (chosen.stream().noneMatch(other -> other.origin().equals(route.origin()))) {
                chosen.add(route);
            }
        }
        return chosen;
    }

    /** A generous estimate, with its {@link LeaseWatch}. */
    long heapBytes() {
        return 3072
                + routes.values().stream()
                        .flatMap(List::stream)
                        .mapToLong(route -> 256 * (1L + route.links.size()))
                        .sum();
    }

    private List<Link> links(
            List<String> sites, Placement placement, Map<String, Long> needs, Allowances allowances, double scale) {
        List<Link> links = new ArrayList<>();
        for (String name : Allowances.links(sites)) {
            boolean planned = needs.getOrDefault(name, 0L) > 0;
            double floor = Topologies.bytesPerS(placement.reserved().kbps().getOrDefault(name, 0L), scale);
            links.add(new Link(
                    name, sites.get(links.size()), planned, floor, allowances.onLink(name), traffic.delivered(name)));
        }
        return links;
    }
}
