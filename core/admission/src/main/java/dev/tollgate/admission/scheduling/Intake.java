package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.Backlog;
import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.Timeline;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The queries that are due to be planned. Each tenant has its own queue, and the one that has had least planning time
 * goes next: start-time fair queueing. So a tenant that floods the cell delays, and is refused for, only its own queue.
 *
 * <p>A batch is answered only once all of it is decided, and its admitted queries hold their room idle until then. So
 * while the backlog is short, deep queues pool their turns, and spend them on whichever query came first.
 */
public final class Intake {
    /** The usual {@link TurnLength}. Planning then yields, so that renewals, echoes and commits do not wait behind a backlog. */
    public static final long TURN = 5 * Timeline.MILLISECOND;

    /** What a plan is taken to cost until it has been timed, and at least. */
    private static final long TIME_PER_INPUT = 10;

    /** Past this delay a heavy tenant's new queries are refused at once, since a queue that only grows helps nobody. */
    private static final long MAX_DELAY = 750 * Timeline.MILLISECOND;

    /** Each turn looks at every lane, so more of them make the leader slower just as it is behind. */
    private static final int MOST_LATE_LANES = 2000;

    private static final int PLANS_TIMED_TOGETHER = 8;

    /** A longer queue than this is deep. Shallow ones keep their own turns. */
    private static final int SHALLOW = 8;

    // Turns are pooled while the oldest query has waited between these. Crowds that come together are still mixed.
    private static final long POOLED_FROM = 2 * TURN;
    private static final long POOLED_UNTIL = MAX_DELAY / 3;

    private static final Comparator<Lane> OLDEST = Comparator.comparingLong(lane -> lane.oldestAt);

    private static final class Lane implements Comparable<Lane> {
        /** Those that were planned before, which go first. */
        final Deque<Attempt> again = new ArrayDeque<>(2);

        final Deque<Attempt> arrivals = new ArrayDeque<>(2);
        final long order;
        /** The planning time that it has had, counted on from that of the lane that was being served when it came. */
        long served;

        /** The estimated planning time of what it holds. */
        long queued;

        /** The quickest of its last few plans. A pause lengthens only one of them. */
        long timePerPlan;

        long lastPlan;

        private long quickest = Long.MAX_VALUE;
        private int timed;

        boolean pooled;
        /** While it is pooled, when its first query came. */
        long oldestAt;

        Lane(long order, long served) {
            this.order = order;
            this.served = served;
        }

        void took(long time) {
            lastPlan = time;
            quickest = Math.min(quickest, time);
            if (++timed == PLANS_TIMED_TOGETHER) {
                timePerPlan = quickest;
                quickest = Long.MAX_VALUE;
                timed = 0;
            }
        }

        boolean isEmpty() {
            return again.isEmpty() && arrivals.isEmpty();
        }

        Deque<Attempt> queueFor(Attempt attempt) {
            return attempt.wasPlanned() ? again : arrivals;
        }

        boolean isDeep() {
            return again.isEmpty() && arrivals.size() > SHALLOW;
        }

        @Override
        public int compareTo(Lane other) {
            return served != other.served ? Long.compare(served, other.served) : Long.compare(order, other.order);
        }
    }

    private final Timeline time;
    private final Map<String, Lane> lanes = new HashMap<>();
    private long virtualTime;
    private long lanesMade;
    private int size;
    private long queued;
    private int busyLanes;
    /** No query that awaits its first plan came before this. */
    private long noneBefore = Timeline.NEVER;

    Intake(Timeline time) {
        this.time = time;
    }

    void add(Attempt attempt) {
        Lane lane = laneOf(attempt);
        lane.served = lane.isEmpty() ? Math.max(lane.served, virtualTime) : lane.served;
        lane.queueFor(attempt).add(attempt);
        count(attempt, 1);
    }

    boolean isEmpty() {
        return size == 0;
    }

    int size() {
        return size;
    }

    /** Takes a turn's worth, in fair order. Report each to {@link #planned} or {@link #putBack}. */
    List<Attempt> takeTurn(long length) {
        List<Attempt> due = new ArrayList<>();
        PriorityQueue<Lane> next = new PriorityQueue<>();
        // An idle lane is kept while it is ahead, so that pausing for a moment does not clear a tenant's debt.
        lanes.values().removeIf(lane -> lane.isEmpty() && (lane.served <= virtualTime || lanes.size() > 2 * size + 64));
        for (Lane lane : lanes.values()) {
            if (!lane.isEmpty()) {
                next.add(lane);
            }
        }
        PriorityQueue<Lane> pooled = pooledLanes();
        // A turn's queries are not planned in this order, so a tenant that is far ahead stays out of it.
        long farAhead = (next.isEmpty() ? virtualTime : next.element().served) + length;
        for (long taken = 0; taken < length && !next.isEmpty() && next.element().served < farAhead; ) {
            Lane lane = next.remove();
            virtualTime = lane.served;
            Attempt attempt = lane.pooled
                    ? takeOldest(pooled)
                    : lane.again.isEmpty() ? lane.arrivals.remove() : lane.again.remove();
            count(attempt, -1);
            due.add(attempt);
            lane.served += estimate(attempt);
            // What does not fit is put back, but in the turn's order, which is not the fair one.
            taken += Math.max(estimate(attempt), lane.lastPlan / Drafts.PLANNERS);
            if (!lane.isEmpty()) {
                next.add(lane);
            }
        }
        // New tenants start just before whoever is next. Further back, one in each turn would keep the busy ones out
        // for good.
        virtualTime = next.isEmpty() ? virtualTime : Math.max(virtualTime, next.element().served - 1);
        return due;
    }

    private PriorityQueue<Lane> pooledLanes() {
        long delay = longestDelay();
        PriorityQueue<Lane> pooled = new PriorityQueue<>(OLDEST);
        for (Lane lane : lanes.values()) {
            lane.pooled = delay > POOLED_FROM && delay < POOLED_UNTIL && lane.isDeep();
            if (lane.pooled) {
                pool(lane, pooled);
            }
        }
        return pooled;
    }

    private static void pool(Lane lane, PriorityQueue<Lane> pooled) {
        lane.oldestAt = lane.arrivals.element().arrivedAt;
        pooled.add(lane);
    }

    private static Attempt takeOldest(PriorityQueue<Lane> pooled) {
        Lane oldest = pooled.remove();
        Attempt attempt = oldest.arrivals.remove();
        oldest.pooled = oldest.isDeep();
        if (oldest.pooled) {
            pool(oldest, pooled);
        }
        return attempt;
    }

    void planned(Attempt attempt, long took) {
        Lane lane = laneOf(attempt);
        lane.served += Math.max(0, took - estimate(attempt));
        lane.took(took);
    }

    /** The turn ran out before these were planned. */
    void putBack(List<Attempt> unplanned) {
        List<Attempt> newestFirst = new ArrayList<>(unplanned);
        newestFirst.sort((one, other) -> Long.compare(other.arrivedAt, one.arrivedAt));
        for (Attempt attempt : newestFirst) {
            Lane lane = laneOf(attempt);
            lane.queueFor(attempt).addFirst(attempt);
            lane.served -= estimate(attempt);
            virtualTime = Math.min(virtualTime, lane.served);
            count(attempt, 1);
        }
    }

    private void count(Attempt attempt, int change) {
        Lane lane = laneOf(attempt);
        busyLanes -= Long.signum(lane.queued);
        lane.queued += change * estimate(attempt);
        busyLanes += Long.signum(lane.queued);
        queued += change * estimate(attempt);
        size += change;
        if (change > 0 && !attempt.wasPlanned()) {
            noneBefore = Math.min(noneBefore, attempt.arrivedAt);
        }
    }

    /**
     * A late queue is its tenant's fault if it would be late with the leader to itself, or is most of the backlog. A backlog of
     * very many tenants is no one's, and takes no more from any.
     */
    boolean isOverloaded(String tenant) {
        if (busyLanes > MOST_LATE_LANES && mayBeLate()) {
            return true;
        }
        Lane lane = mayBeLate() ? lanes.get(tenant) : null;
        return lane != null
                && delay(lane) > MAX_DELAY
                && (lane.arrivals.size() * lane.timePerPlan > MAX_DELAY
                        || Backlog.blames(lane.queued, queued, busyLanes, TURN));
    }

    Set<String> overloadedTenants() {
        return !mayBeLate() || longestDelay() <= MAX_DELAY
                ? Set.of()
                : lanes.keySet().stream().filter(this::isOverloaded).collect(Collectors.toUnmodifiableSet());
    }

    /** How long any query has waited for its first plan. */
    long longestDelay() {
        long longest = 0;
        if (size > 0) {
            for (Lane lane : lanes.values()) {
                longest = Math.max(longest, delay(lane));
            }
        }
        noneBefore = time.now() - longest;
        return longest;
    }

    private boolean mayBeLate() {
        return noneBefore < time.now() - MAX_DELAY;
    }

    private long delay(Lane lane) {
        return lane.arrivals.isEmpty() ? 0 : time.now() - lane.arrivals.element().arrivedAt;
    }

    private Lane laneOf(Attempt attempt) {
        Lane lane = lanes.get(attempt.tenant);
        if (lane == null) {
            lane = new Lane(lanesMade++, virtualTime);
            lanes.put(attempt.tenant, lane);
        }
        return lane;
    }

    static long estimate(Attempt attempt) {
        return TIME_PER_INPUT * attempt.inputs;
    }
}
