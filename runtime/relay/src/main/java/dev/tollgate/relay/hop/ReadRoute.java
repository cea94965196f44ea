package dev.tollgate.relay.hop;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.formats.Binary;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Weight;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The way that a read's bytes take, from where they lie to the reader.
 *
 * @param flow reads of one flow share its rate on each link
 * @param tenant whose share of each node's reads it counts against
 * @param rank lower ones have a link's spare bandwidth first. Null gets none: from a worker, or by way of a relay that knows no spare.
 * @param weights its tenant's, since only the last stop has a token with which to read the topology. Null if none are set.
 * @param tally null from a worker, or by way of a relay of the last release
 * @param paid null unless the last stop's claim was billed, and by way of a relay of the last release
 * @param at the stop that is asked now
 */
public record ReadRoute(
        String flow,
        @Nullable String tenant,
        @Nullable Double rank,
        @Nullable List<Weight> weights,
        @Nullable Tally tally,
        @Nullable Paid paid,
        List<Stop> stops,
        int at) {
    /**
     * One site of a route.
     *
     * @param node null for the site's relay
     * @param bytesPerS the flow's floor on the link to the next stop
     * @param allowance on that link, or at the last stop that of its site. Null is no limit.
     */
    public record Stop(
            String site,
            @Nullable String node,
            double bytesPerS,
            @Nullable Allowance allowance) {
        private Stop with(Allowance other) {
            return new Stop(site, node, bytesPerS, other);
        }
    }

    /**
     * The most that a flow may ever move.
     *
     * @param usedBytes as this route's last stop has counted them
     */
    public record Allowance(long bytes, long usedBytes) {}

    /**
     * The last stop's count of a flow.
     *
     * @param id differs once that count has been lost
     * @param faults how many of the flow's reads a fault has broken
     */
    public record Tally(long id, int faults) {}

    /**
     * What the ledger has billed for the flow's bytes on this route.
     *
     * @param read this request's number
     * @param bytes the most that each link may ever carry, whether they arrive or not
     * @param deliveredBytes those known to have been carried, for a sender that has lost its count
     * @param givenUp the numbers of earlier reads whose rest is not wanted
     * @param repeat it goes on with a read that a change of certificates broke, which is not refused
     */
    public record Paid(long read, long bytes, long deliveredBytes, List<Long> givenUp, boolean repeat) {
        /** Ends the reads that were given up, and any earlier one that is still to arrive. Each sender says what it has {@link Carried}. */
        public static Paid question(long read, long deliveredBytes, List<Long> givenUp) {
            return new Paid(read, -1, deliveredBytes, givenUp, false);
        }

        boolean asksForCounts() {
            return bytes < 0;
        }
    }

    /** As its last stop sees it. */
    public static ReadRoute of(String flow, @Nullable String tenant, List<Stop> stops) {
        return new ReadRoute(flow, tenant, null, null, null, null, stops, stops.size() - 1);
    }

    public ReadRoute ranked(double other) {
        return new ReadRoute(flow, tenant, other, weights, tally, paid, stops, at);
    }

    public ReadRoute weighted(@Nullable List<Weight> other) {
        return new ReadRoute(flow, tenant, rank, other, tally, paid, stops, at);
    }

    public ReadRoute tallied(Tally other) {
        return new ReadRoute(flow, tenant, rank, weights, other, paid, stops, at);
    }

    ReadRoute paidWith(@Nullable Paid other) {
        return new ReadRoute(flow, tenant, rank, weights, tally, other, stops, at);
    }

    /** Leaves the last stop room for at most so many bytes, which every sender checks. */
    ReadRoute limitedTo(long mostBytes) {
        Allowance atSite = requireNonNull(last().allowance);
        List<Stop> limited = new ArrayList<>(stops.subList(0, stops.size() - 1));
        limited.add(last().with(new Allowance(atSite.bytes, Math.max(atSite.usedBytes, atSite.bytes - mostBytes))));
        return new ReadRoute(flow, tenant, rank, weights, tally, paid, limited, at);
    }

    ReadRoute unlimited() {
        Allowance ample = new Allowance(Long.MAX_VALUE / 4, 0);
        return new ReadRoute(
                flow,
                tenant,
                rank,
                weights,
                tally,
                paid,
                stops.stream().map(stop -> stop.with(ample)).toList(),
                at);
    }

    /** For a request that is made again, so that the bytes which were lost may be sent again. */
    ReadRoute afterFaults(int more) {
        return tally == null || more == 0
                ? this
                : tallied(new Tally(tally.id, Math.max(tally.faults, tally.faults + more)))
                        .paidWith(
                                paid == null
                                        ? null
                                        : new Paid(paid.read, paid.bytes, paid.deliveredBytes, paid.givenUp, true));
    }

    public List<String> sites() {
        return stops.stream().map(Stop::site).toList();
    }

    Stop here() {
        return stops.get(at);
    }

    Stop last() {
        return stops.get(stops.size() - 1);
    }

    Stop next() {
        return stops.get(at + 1);
    }

    /** The one that leaves this stop. */
    String link() {
        return linkFrom(at);
    }

    /** From the first stop to the next. */
    List<String> linksSoFar() {
        return IntStream.rangeClosed(0, at).mapToObj(this::linkFrom).toList();
    }

    private String linkFrom(int stop) {
        return Resource.linkName(stops.get(stop).site, stops.get(stop + 1).site);
    }

    /** As the stop that is asked knows it. */
    Slots.Owner owner() {
        return new Slots.Owner(
                requireNonNullElse(tenant, ""), flow, here().bytesPerS > 0, requireNonNullElse(rank, 0.0));
    }

    ReadRoute upstream() {
        return new ReadRoute(flow, tenant, rank, weights, tally, paid, stops, at - 1);
    }

    String encode() {
        return Base64.getUrlEncoder().encodeToString(Binary.encode(this));
    }

    static ReadRoute decode(String header) {
        return Binary.decode(Base64.getUrlDecoder().decode(header), ReadRoute.class);
    }
}
