package dev.tollgate.peer.decider;

import dev.tollgate.admission.Message;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Resource;
import dev.tollgate.model.RoundTrips;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;

/** Tollgate's proof of life, with its agents, messages and pace. Times are microseconds. */
final class Proofs {
    static final long MAX_AGE = 1_900_000;

    private static final long PACE = 100;
    private static final long SHORTEST_ROUND = 1000;
    private static final long REFRESH = 1_000_000;
    private static final long LONG_AGO = Long.MIN_VALUE / 2;
    private static final long NEVER = Long.MAX_VALUE;

    /** Told once whether all that a placement uses has answered. */
    interface Listener {
        void proven(boolean alive);
    }

    private static final class Wait {
        final long since;
        final Listener listener;
        int missing;

        Wait(long since, Listener listener) {
            this.since = since;
            this.listener = listener;
        }
    }

    private static final class Watch {
        final Deque<Wait> waiting = new ArrayDeque<>();
        long sentNonce = LONG_AGO;
        long provenNonce = LONG_AGO;
        long silentSince = NEVER;
    }

    private final long epoch = ThreadLocalRandom.current().nextLong();
    private final BitSet wanted = new BitSet();
    private final List<Watch> watches = new ArrayList<>();
    private final String node;
    private final Estate estate;
    private final DeciderUsage usage;
    private final BiConsumer<String, Message.Probe> toSite;
    private final long patience;
    private long nextRoundAt = LONG_AGO;

    Proofs(String node, Estate estate, DeciderUsage usage, BiConsumer<String, Message.Probe> toSite) {
        this.node = node;
        this.estate = estate;
        this.usage = usage;
        this.toSite = toSite;
        RoundTrips trips = new RoundTrips(estate.topology());
        double longestMs = 0;
        for (int resource = 0; resource < estate.resourceCount(); resource++) {
            watches.add(new Watch());
        }
        for (int from = 0; from < estate.siteCount(); from++) {
            for (int to = 0; to < from; to++) {
                longestMs = Math.max(longestMs, trips.millis(from, to));
            }
        }
        patience = (long) (1000 * Math.max(500, 2 * longestMs + 100));
    }

    /** Only a probe that was sent after {@code since} counts. */
    void require(Placement placement, long since, Listener listener) {
        Wait wait = new Wait(since, listener);
        for (Placement.Part part : placement.parts()) {
            requireRoute(part.route(), wait);
            requireRoute(part.resultRoute(), wait);
        }
        if (wait.missing == 0) {
            listener.proven(true);
        }
    }

    void hear(Message.Echo echo, long now) {
        int resource = estate.link(estate.siteIndex(echo.from()), estate.siteIndex(echo.to()));
        Watch watch = watches.get(resource);
        if (echo.epoch() != epoch || echo.nonce() <= watch.provenNonce || now - echo.nonce() > MAX_AGE) {
            return;
        }
        watch.provenNonce = echo.nonce();
        watch.silentSince = echo.nonce() == watch.sentNonce ? NEVER : now;
        usage.reachable[resource] = true;
        if (echo.from().equals(echo.to())) {
            usage.healthy[resource] = echo.healthyMillicores();
        }
        while (!watch.waiting.isEmpty() && watch.waiting.element().since < echo.nonce()) {
            Wait wait = watch.waiting.remove();
            if (--wait.missing == 0) {
                wait.listener.proven(true);
            }
        }
    }

    /** Gives up on what stays silent, and repeats probes that may be lost. */
    void sweep(long now) {
        for (int resource = 0; resource < watches.size(); resource++) {
            Watch watch = watches.get(resource);
            if (watch.silentSince < now - patience) {
                usage.reachable[resource] = false;
                while (!watch.waiting.isEmpty()) {
                    giveUp(watch.waiting.remove());
                }
            }
            if (now - watch.sentNonce >= (watch.silentSince == NEVER ? REFRESH : patience / 3)
                    && estate.resource(resource).kind() != Resource.Kind.QUOTA) {
                wanted.set(resource);
            }
        }
    }

    /** Returns when the next round is due. {@code now} must be later than every {@code since} so far. */
    long sendIfDue(long now) {
        if (!wanted.isEmpty() && now >= nextRoundAt) {
            Map<Integer, List<String>> neighbours = new HashMap<>();
            wanted.stream().forEach(index -> {
                Resource resource = estate.resource(index);
                List<String> across = neighbours.computeIfAbsent(resource.from(), site -> new ArrayList<>());
                if (resource.kind() == Resource.Kind.LINK) {
                    across.add(estate.site(resource.to()).name());
                }
                sent(index, now);
            });
            neighbours.forEach((site, across) -> {
                sent(estate.compute(site), now);
                toSite.accept(estate.site(site).name(), new Message.Probe(node, epoch, now, across));
            });
            nextRoundAt = now + Math.max(SHORTEST_ROUND, PACE * wanted.cardinality());
            wanted.clear();
        }
        return wanted.isEmpty() ? NEVER : nextRoundAt;
    }

    private void requireRoute(List<String> route, Wait wait) {
        int previous = Estate.NONE;
        for (String name : route) {
            int site = estate.siteIndex(name);
            requireOne(estate.compute(site), wait);
            if (previous != Estate.NONE) {
                requireOne(estate.link(previous, site), wait);
            }
            previous = site;
        }
    }

    private void requireOne(int resource, Wait wait) {
        Watch watch = watches.get(resource);
        if (watch.provenNonce <= wait.since && watch.waiting.peekLast() != wait) {
            watch.waiting.add(wait);
            wait.missing++;
            if (watch.sentNonce <= wait.since) {
                wanted.set(resource);
            }
        }
    }

    /** The count goes below zero, so later echoes cannot bring it to zero. */
    private static void giveUp(Wait wait) {
        if (wait.missing > 0) {
            wait.missing = -1;
            wait.listener.proven(false);
        }
    }

    private void sent(int resource, long nonce) {
        Watch watch = watches.get(resource);
        watch.sentNonce = nonce;
        watch.silentSince = Math.min(watch.silentSince, nonce);
    }
}
