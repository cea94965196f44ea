package dev.tollgate.admission.liveness;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.Outbox;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Capability;
import dev.tollgate.spare.sites.CellReservations;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * When and by which way a leader's probes leave. A quiet leader sends them straight and at once, and a busier one in rounds,
 * and then on {@link Tours}. A leader that needs much of a large estate has a lane for each {@link Hub}, one for the farthest
 * links, which make the p99 wait, and one for the rest. Each lane has its own pace, so none waits behind another.
 */
final class Rounds {
    /** Each site or link that is probed for a query delays the next round by this much: 10,000 echoes a second. */
    private static final long PACE = 100;

    /** Past this, a longer pause would only gather still more to probe, and queries would time out. */
    private static final long LONGEST_PAUSE = 50 * Timeline.MILLISECOND;

    /** When echoes queue, rounds are this far apart at most. More probes would only make the queues longer. */
    private static final long SLOWEST_PACE = 25 * Timeline.MILLISECOND;

    /** A round in which queries wait for fewer sites and links than this is not worth the delay of tours. */
    private static final int LEAST_FOR_TOURS = 64;

    /** After the last window in which queries waited for many sites and links. */
    private static final long LANES_LAST = Timeline.SECOND;

    /** Most queries stay in their own cell, so its leader sets the pace of its hub's rounds. */
    private static final long OWN_HUB_PAUSE = 16 * Timeline.MILLISECOND;

    /** Long enough to catch the round that the hub's own leader begins. */
    private static final long PATIENCE = OWN_HUB_PAUSE + 5 * Timeline.MILLISECOND;

    private static final long OTHER_HUB_PAUSE = 24 * Timeline.MILLISECOND;
    private static final long FARTHEST_PAUSE = 12 * Timeline.MILLISECOND;
    private static final long REST_PAUSE = 44 * Timeline.MILLISECOND;

    /** What is to be probed together. */
    static final class Lane {
        /** Some may have left since, with another lane's tour. */
        private final List<Watch> wanted = new ArrayList<>();

        /** How many of them are not only patrolled. */
        private int awaited;

        private long nextAt = Timeline.LONG_AGO;
    }

    private final String node;
    private final long epoch;
    private final ResourceStates states;
    private final Timeline time;
    private final Outbox outbox;
    private final ReservationReports reports;
    private final IntFunction<Watch> sites;
    private final Districts districts;
    private final Lane rest = new Lane();
    private final Lane farthest = new Lane();
    private final Map<Watch, Lane> byHub = new LinkedHashMap<>();

    private long nextAt = Timeline.NEVER;

    /** By how much recent echoes were slower than the fastest from the same place. */
    private long queueing;

    private long lastSurvey = Timeline.LONG_AGO;
    private boolean hasHubs;
    private long crowdedUntil = Timeline.LONG_AGO;

    // What queries have waited for since the window began, and the slowest of it in this window and the last.
    private long windowBeganAt = Timeline.LONG_AGO;
    private int inWindow;
    private long slowestInWindow;
    private long slowestBefore;

    Rounds(LeaderContext context, ReservationReports reports, IntFunction<Watch> sites) {
        node = context.node();
        epoch = context.epoch();
        states = context.states();
        time = context.time();
        outbox = context.outbox();
        this.reports = reports;
        this.sites = sites;
        districts = new Districts(sites);
    }

    void sweep(List<Watch> watches) {
        hasHubs = time.now() < crowdedUntil
                && states.estate().has(Capability.PROBE_HUBS)
                && districts.redraw(watches, states.estate(), time.now());
    }

    /** A query waits for a probe of it that has yet to leave. */
    void await(Watch watch) {
        if (time.now() - windowBeganAt >= LONGEST_PAUSE) {
            windowBeganAt = time.now();
            inWindow = 0;
            slowestBefore = slowestInWindow;
            slowestInWindow = 0;
        }
        if (watch.awaitedAt < windowBeganAt) {
            watch.awaitedAt = time.now();
            crowdedUntil = ++inWindow >= outbox.leastForHubs() ? time.now() + LANES_LAST : crowdedUntil;
            slowestInWindow =
                    watch.isPrompt(time.now()) ? Math.max(slowestInWindow, watch.fastestEcho) : slowestInWindow;
        }
        want(watch, true);
    }

    /** What has become overdue leaves any lane that would not probe it straight. */
    void want(Watch watch, boolean isAwaited) {
        if (watch.lane == null || (!watch.isWantedIn(rest) && !watch.isPrompt(time.now()))) {
            Lane lane = laneOf(watch);
            watch.lane = lane;
            lane.wanted.add(watch);
            lane.awaited += isAwaited ? 1 : 0;
            nextAt = Math.min(nextAt, lane.nextAt);
        }
    }

    private Lane laneOf(Watch watch) {
        long now = time.now();
        if (!hasHubs || !watch.isPrompt(now)) {
            return rest;
        }
        Watch hub = watch.hub;
        if (hub != null
                && hub.mayGoByHub(now)
                && watch.mayGoByHub(now)
                && sites.apply(watch.from).mayGoByHub(now)
                && sites.apply(watch.to).isPrompt(now)) {
            return byHub.computeIfAbsent(hub, unused -> new Lane());
        }
        long beyondTheRest = Math.max(slowestInWindow, slowestBefore) - REST_PAUSE * 2 / 3;
        return watch.fastestEcho >= Math.max(LONGEST_PAUSE, beyondTheRest) ? farthest : rest;
    }

    /** An echo of a probe that was sent straight took so much longer than the fastest. */
    void queued(long delay) {
        queueing += (Math.min(2 * SLOWEST_PACE, delay) - queueing) / 32;
    }

    /** The stamp of the latest survey. */
    long lastSurvey() {
        return lastSurvey;
    }

    long nextAt() {
        return nextAt;
    }

    void sendDue() {
        nextAt = Timeline.NEVER;
        if (isDue(farthest)) {
            sendRound(farthest, FARTHEST_PAUSE, 4 * PACE);
        }
        if (isDue(rest)) {
            sendRound(rest, hasHubs ? REST_PAUSE : 0, PACE);
        }
        byHub.forEach((hub, lane) -> {
            if (isDue(lane)) {
                sendSurvey(lane, hub);
            }
        });
    }

    private boolean isDue(Lane lane) {
        if (!lane.wanted.isEmpty() && lane.nextAt > time.now()) {
            nextAt = Math.min(nextAt, lane.nextAt);
            return false;
        }
        lane.wanted.removeIf(watch -> !watch.isWantedIn(lane));
        lane.awaited = lane.wanted.isEmpty() ? 0 : lane.awaited;
        return !lane.wanted.isEmpty();
    }

    private void sendRound(Lane lane, long leastPause, long pace) {
        long nonce = time.stamp();
        int awaited = lane.awaited * outbox.probeWeight();
        long pause = unlessEchoesQueue(Math.max(leastPause, Math.min(LONGEST_PAUSE, pace * awaited)));
        if ((awaited >= LEAST_FOR_TOURS || leastPause > 0) && states.estate().has(Capability.PROBE_TOURS)) {
            Tours.through(lane, lane.wanted, sites, nonce, time.now(), pause).forEach(tour -> send(tour, nonce));
        }
        linksBySite(lane).forEach((site, links) -> {
            links.forEach(link -> link.sentStraight(nonce, time.now()));
            site.sentStraight(nonce, time.now());
            send(List.of(new Tours.Stop(site, 0, links)), nonce);
        });
        pause(lane, pause);
    }

    private void sendSurvey(Lane lane, Watch hub) {
        long nonce = time.stamp();
        List<Message.Stop> stops = new ArrayList<>();
        linksBySite(lane).forEach((site, links) -> {
            links.forEach(link -> link.sentByHub(nonce, time.now()));
            site.sentByHub(nonce, time.now());
            stops.add(stopAt(site, links, nonce));
        });
        hub.sentByHub(nonce, time.now());
        boolean isOwn = hub.state.owned;
        Boolean mayFan = states.estate().has(Capability.PROBE_FANS) ? true : null;
        lastSurvey = nonce;
        outbox.sendToSite(
                nameOf(hub.from),
                Message.Probe.of(node, epoch, nonce, new Message.Survey(stops, isOwn ? 0 : PATIENCE, mayFan)));
        // Few probes go straight while there are hubs, mostly to stalled agents, so they say little of the own cell's
        // queues.
        pause(lane, isOwn ? OWN_HUB_PAUSE : unlessEchoesQueue(OTHER_HUB_PAUSE));
    }

    private long unlessEchoesQueue(long pause) {
        return Math.max(pause, Math.min(SLOWEST_PACE, queueing));
    }

    private void pause(Lane lane, long pause) {
        lane.nextAt = time.now() + Math.max(Timeline.MILLISECOND, pause);
        lane.wanted.clear();
        lane.awaited = 0;
    }

    /** The sites that the lane still wants, for themselves or for these links of theirs. */
    private Map<Watch, List<Watch>> linksBySite(Lane lane) {
        Map<Watch, List<Watch>> bySite = new LinkedHashMap<>();
        for (Watch watch : lane.wanted) {
            if (watch.isWantedIn(lane)) {
                List<Watch> links = bySite.computeIfAbsent(sites.apply(watch.from), site -> new ArrayList<>());
                if (!watch.isSite) {
                    links.add(watch);
                }
                watch.lane = null;
            }
        }
        return bySite;
    }

    private void send(List<Tours.Stop> tour, long nonce) {
        List<Message.Stop> stops = new ArrayList<>(tour.size());
        tour.forEach(stop -> stops.add(stopAt(stop.site(), stop.crossings(), nonce)));
        outbox.sendToSite(stops.get(0).site(), Message.Probe.along(node, epoch, nonce, stops));
    }

    private Message.Stop stopAt(Watch site, List<Watch> links, long nonce) {
        List<String> neighbours = new ArrayList<>(links.size());
        links.forEach(link -> neighbours.add(nameOf(link.to)));
        CellReservations report = reports.take(site.from, nonce);
        return new Message.Stop(nameOf(site.from), neighbours, report == null ? null : List.of(report));
    }

    private String nameOf(int site) {
        return states.estate().site(site).name();
    }
}
