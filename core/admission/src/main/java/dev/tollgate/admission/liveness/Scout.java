package dev.tollgate.admission.liveness;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.RoundTrips;
import dev.tollgate.spare.sites.CellReservations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts a query's probes at the agent that was called, while the query is still on its way to the leader. The agent has no
 * placement, so it probes all that lies outside the home cell. That is only worth it on a small, quiet estate, and for the
 * queries that wait longest. The echoes go to the leader, with the query's ticket. Calls must not overlap.
 */
public final class Scout {
    private static final int MOST_SITES = 16;

    /** Through a nearer leader the way is hardly longer. */
    private static final double LEAST_ROUND_TRIP_MS = 25;

    /** If more queries a second would need it, none gets it. Scouting for only some would not shorten the longest waits. */
    private static final int MOST_A_SECOND = 10;

    /** What is known of one cell. The stamp is of a probe that its leader has sent, and so bounds the age of later ones. */
    private static final class Home {
        String leader = "";
        long epoch = Long.MIN_VALUE;
        long stamp;
        long secondBeganAt = Timeline.LONG_AGO;
        int inThisSecond;
        int inLastSecond;
    }

    private final String site;
    private final Function<String, @Nullable String> sitesOfNodes;
    private final BiConsumer<String, Message.Probe> toSite;
    private final LongSupplier tickets;
    private final Map<Integer, Home> homes = new HashMap<>();
    private @Nullable Estate measured;
    private @Nullable RoundTrips trips;

    /**
     * @param sitesOfNodes gives null for a node that it does not know
     * @param tickets never gives a number that any node has used
     */
    public Scout(
            String site,
            Function<String, @Nullable String> sitesOfNodes,
            BiConsumer<String, Message.Probe> toSite,
            LongSupplier tickets) {
        this.site = site;
        this.sitesOfNodes = sitesOfNodes;
        this.toSite = toSite;
        this.tickets = tickets;
    }

    /** A report that has the probe's own stamp says which cell its sender leads. */
    public void hear(Message.Probe probe) {
        for (CellReservations report : probe.reports()) {
            if (report.epoch() == probe.epoch() && report.stamp() == probe.nonce()) {
                Home home = homes.computeIfAbsent(report.cell(), cell -> new Home());
                if (probe.epoch() > home.epoch || (probe.epoch() == home.epoch && probe.nonce() > home.stamp)) {
                    home.leader = probe.replyTo();
                    home.epoch = probe.epoch();
                    home.stamp = probe.nonce();
                }
            }
        }
    }

    /** A test that costs next to nothing, and that any thread may make. */
    public static boolean mayServe(Query query, int cell, Estate estate) {
        if (estate.siteCount() > MOST_SITES || !estate.has(Capability.EARLY_PROBES)) {
            return false;
        }
        for (Input input : query.inputs()) {
            if (!hasOneIn(input.sites(), cell, estate)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the request that is to go to that cell. */
    public Request.Submit sendAhead(Request.Submit submit, int cell, Estate estate, long nowMicros) {
        Home home = homes.get(cell);
        if (home == null
                || !mayServe(submit.query(), cell, estate)
                || !isFar(home, cell, estate)
                || isBusy(home, nowMicros)) {
            return submit;
        }
        long ticket = tickets.getAsLong();
        for (int from = 0; from < estate.siteCount(); from++) {
            boolean isAbroad = estate.cellOfSite(from) != cell;
            List<String> neighbours = new ArrayList<>();
            for (int to = 0; to < estate.siteCount(); to++) {
                if (to != from && estate.link(from, to) != Estate.NONE && (isAbroad || estate.cellOfSite(to) != cell)) {
                    neighbours.add(estate.site(to).name());
                }
            }
            if (isAbroad || !neighbours.isEmpty()) {
                toSite.accept(
                        estate.site(from).name(),
                        new Message.Probe(
                                home.leader, home.epoch, home.stamp, neighbours, null, null, null, null, ticket));
            }
        }
        return submit.withTicket(ticket);
    }

    private static boolean hasOneIn(List<String> sites, int cell, Estate estate) {
        for (String name : sites) {
            int index = estate.siteIndex(name);
            if (index == Estate.NONE || estate.cellOfSite(index) == cell) {
                return true;
            }
        }
        return false;
    }

    /** Only its own cell's leader probes a site often enough for a fresh stamp. */
    @SuppressWarnings("ReferenceEquality")
    private boolean isFar(Home home, int cell, Estate estate) {
        int here = estate.siteIndex(site);
        String leadersSite = sitesOfNodes.apply(home.leader);
        int there = leadersSite == null ? Estate.NONE : estate.siteIndex(leadersSite);
        if (here == Estate.NONE || there == Estate.NONE || estate.cellOfSite(here) != cell) {
            return false;
        }
        if (trips == null || measured != estate) {
            measured = estate;
            trips = new RoundTrips(estate.topology());
        }
        return trips.millis(here, there) >= LEAST_ROUND_TRIP_MS;
    }

    private static boolean isBusy(Home home, long now) {
        if (now - home.secondBeganAt >= Timeline.SECOND) {
            home.inLastSecond = now - home.secondBeganAt < 2 * Timeline.SECOND ? home.inThisSecond : 0;
            home.inThisSecond = 0;
            home.secondBeganAt = now;
        }
        return Math.max(++home.inThisSecond, home.inLastSecond) > MOST_A_SECOND;
    }
}
