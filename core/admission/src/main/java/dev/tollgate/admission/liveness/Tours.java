package dev.tollgate.admission.liveness;

import dev.tollgate.admission.state.Timeline;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Strings a large round's sites and links into walks, so that one probe and one echo prove many. A message costs a leader's
 * machine about as much as a decision does.
 *
 * <p>Only what has answered promptly is on a tour. No echo comes more than the slack later for it, and the round's slowest,
 * which make the p99 wait, a quarter of that. Distances are as the echoes have shown them, whatever the topology says.
 */
final class Tours {
    /** A tour carries a report for each stop, and is lost with any of them. */
    private static final int MOST_STOPS = 24;

    /**
     * @param delay how much later the tour is there than a probe of its own would be
     * @param crossings the wanted links from there that no tour takes
     */
    record Stop(Watch site, long delay, List<Watch> crossings) {}

    private final Rounds.Lane lane;
    private final IntFunction<Watch> sites;
    private final long nonce;
    private final long now;
    private final long slack;
    private long slowestEcho;

    /** The sites that need a stop, for themselves or for their links. */
    private final BitSet unvisited = new BitSet();

    private final List<List<Stop>> tours = new ArrayList<>();

    private Tours(Rounds.Lane lane, IntFunction<Watch> sites, long nonce, long now, long slack) {
        this.lane = lane;
        this.sites = sites;
        this.nonce = nonce;
        this.now = now;
        this.slack = slack;
    }

    /**
     * Notes all that is on the tours as sent. What is still wanted afterwards must be probed by itself.
     *
     * @param slack by how much an echo may come later than it would have
     */
    static List<List<Stop>> through(
            Rounds.Lane lane, List<Watch> wanted, IntFunction<Watch> sites, long nonce, long now, long slack) {
        Tours round = new Tours(lane, sites, nonce, now, slack);
        for (Watch watch : wanted) {
            if (watch.isPrompt(now) && sites.apply(watch.from).isPrompt(now)) {
                round.unvisited.set(watch.from);
                round.slowestEcho = Math.max(round.slowestEcho, watch.fastestEcho);
            }
        }
        // A link that can bear no delay must be crossed from a first stop.
        for (Watch watch : wanted) {
            if (round.unvisited.get(watch.from)
                    && !watch.isSite
                    && watch.isPrompt(now)
                    && round.slackOf(watch) < slack / 2) {
                round.walkFrom(sites.apply(watch.from));
            }
        }
        for (int site = round.unvisited.nextSetBit(0); site >= 0; site = round.unvisited.nextSetBit(site)) {
            round.walkFrom(sites.apply(site));
        }
        round.tours.forEach(tour -> tour.forEach(round::addCrossings));
        return round.tours;
    }

    private void walkFrom(Watch first) {
        List<Stop> tour = new ArrayList<>();
        tours.add(tour);
        Watch site = first;
        long arrivesIn = first.fastestEcho / 2;
        long backBy = Timeline.NEVER;
        while (true) {
            tour.add(new Stop(site, Math.max(0, arrivesIn - site.fastestEcho / 2), new ArrayList<>(0)));
            unvisited.clear(site.from);
            site.sentOnTour(nonce, now);
            backBy = Math.min(backBy, site.fastestEcho + slackOf(site));
            Watch link = tour.size() < MOST_STOPS ? nextLink(site, backBy - arrivesIn) : null;
            if (link == null) {
                return;
            }
            link.sentOnTour(nonce, now);
            arrivesIn += timeOver(link);
            site = sites.apply(link.to);
        }
    }

    private long slackOf(Watch watch) {
        return Math.min(slack, slowestEcho - watch.fastestEcho + slack / 4);
    }

    /** A wanted link is best, then one to a site that needs a stop, and then one from whose end a wanted link leads on. */
    private @Nullable Watch nextLink(Watch site, long timeLeft) {
        Watch best = null;
        int bestWorth = 0;
        for (Watch link : site.links) {
            int worth = (link.isWantedIn(lane) ? 4 : 0) + (unvisited.get(link.to) ? 2 : 0);
            if (worth >= bestWorth && mayTake(link, timeLeft)) {
                worth += leadsOn(link, timeLeft - timeOver(link)) ? 1 : 0;
                best = worth > bestWorth ? link : best;
                bestWorth = Math.max(worth, bestWorth);
            }
        }
        return best;
    }

    /** A link that nobody waits for must have been heard from lately, since its death would lose the tour. */
    private boolean mayTake(Watch link, long timeLeft) {
        Watch end = sites.apply(link.to);
        return link.isPrompt(now)
                && end.isPrompt(now)
                && (link.isWantedIn(lane) || now - link.provenNonce < 2 * Attention.REFRESH)
                && timeOver(link) + end.fastestEcho / 2 <= timeLeft;
    }

    private boolean leadsOn(Watch link, long timeLeft) {
        for (Watch next : sites.apply(link.to).links) {
            if (next.isWantedIn(lane) && mayTake(next, timeLeft)) {
                return true;
            }
        }
        return false;
    }

    private long timeOver(Watch link) {
        return link.timeOver(sites.apply(link.from), sites.apply(link.to));
    }

    private void addCrossings(Stop stop) {
        for (Watch link : stop.site.links) {
            if (link.isWantedIn(lane) && link.isPrompt(now) && stop.delay <= slackOf(link)) {
                link.sentOnTour(nonce, now);
                stop.crossings.add(link);
            }
        }
    }
}
