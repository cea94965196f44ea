package dev.tollgate.admission.waiting;

import dev.tollgate.admission.scheduling.Attempt;
import dev.tollgate.admission.scheduling.RunningQueries;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Reasons;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Queries that wait, and who is to be planned again next. Each stands in the {@link WaitingLine} of every resource that
 * blocked it. Prices fall without any release, so each is also due after a nap.
 */
public final class WaitingRoom {
    /** Naps end on these ticks, so that those who wake together are planned in their order. */
    private static final long TICK = Timeline.SECOND;

    private static final long LONGEST_NAP = 20 * Timeline.SECOND;
    /** A crowd naps longer, so that it costs about 100 plans a second, or a twentieth of the leader's time. */
    private static final long NAP_PER_QUERY = 10 * Timeline.MILLISECOND;

    private static final int NAP_PER_PLANNING_TIME = 20;

    private record Stay(List<WaitingLine> lines, Timeline.Timeout nap, Timeline.Timeout end) {}

    private final ResourceStates states;
    private final Timeline time;
    private final RunningQueries running;
    private final Holds holds;
    private final Consumer<Attempt> onTimeUp;

    private final Map<Attempt, Stay> stays = new HashMap<>();
    private final Map<String, Integer> countsByTenant = new HashMap<>();
    private final Map<Integer, WaitingLine> lines = new HashMap<>();
    private final Set<WaitingLine> offering = new LinkedHashSet<>();
    private final Set<Attempt> cutOff = new LinkedHashSet<>();
    /** Those that are to be planned whatever is free. */
    private final RankedQueue due;

    private @Nullable Attempt lastOffered;
    private @Nullable WaitingLine lastOffering;

    public WaitingRoom(LeaderContext context, RunningQueries running, Holds holds, Consumer<Attempt> onTimeUp) {
        states = context.states();
        time = context.time();
        this.running = running;
        this.holds = holds;
        this.onTimeUp = onTimeUp;
        due = new RankedQueue(running);
    }

    public void add(Attempt attempt, Decision.Rejection refusal, long until) {
        if (attempt == lastOffered && lastOffering != null) {
            lastOffering.offeredInVain();
        }
        List<WaitingLine> itsLines = refusal.blockedBy().stream()
                .map(blocker -> lineOf(states.named(blocker.resource())))
                .toList();
        boolean lacksRoom =
                refusal.reason().equals(Reasons.NO_CAPACITY) || refusal.reason().equals(Reasons.OVER_QUOTA);
        if (lacksRoom && itsLines.stream().noneMatch(line -> line.hasMoreValuableThan(attempt))) {
            holds.consider(attempt, refusal.blockedBy());
        }
        for (int i = 0; i < itsLines.size(); i++) {
            itsLines.get(i).add(attempt, refusal.blockedBy().get(i).needed());
        }
        if (refusal.reason().equals(Reasons.UNREACHABLE)) {
            cutOff.add(attempt);
        }
        int crowd = countsByTenant.merge(attempt.query.tenant(), 1, Integer::sum) * countsByTenant.size();
        long napEnd = time.now() + nap(attempt, until - time.now(), crowd);
        napEnd -= Math.floorMod(napEnd, TICK);
        Timeline.Timeout nap = napEnd < until ? time.timeout(napEnd, () -> due.add(attempt)) : Timeline.Timeout.NONE;
        // Only the last nap needs the second timer, and a cancelled timer stays in memory until it is due.
        Timeline.Timeout end =
                napEnd < until ? Timeline.Timeout.NONE : time.exactTimeout(until, () -> onTimeUp.accept(attempt));
        stays.put(attempt, new Stay(itsLines, nap, end));
    }

    public void remove(Attempt attempt) {
        Stay stay = stays.remove(attempt);
        if (stay != null) {
            stay.lines.forEach(line -> line.remove(attempt));
            stay.nap.cancel();
            stay.end.cancel();
            due.remove(attempt);
            cutOff.remove(attempt);
            countsByTenant.computeIfPresent(attempt.query.tenant(), (tenant, count) -> count == 1 ? null : count - 1);
        }
    }

    /** Held room grows first, and what is left is offered to the line. */
    public void review(ResourceState state) {
        if (stays.isEmpty()) {
            return;
        }
        Attempt holder = holds.grow(state);
        if (holder != null && stays.containsKey(holder)) {
            due.add(holder);
        }
        WaitingLine line = lines.get(state.index);
        if (line != null && line.review()) {
            offering.add(line);
        }
    }

    public void somethingRecovered() {
        cutOff.forEach(due::add);
        cutOff.clear();
    }

    public boolean mayHaveNext() {
        return !due.isEmpty() || !offering.isEmpty();
    }

    /** The first in order of those that are due, or are offered room. It stays until it is removed. */
    public @Nullable Attempt next() {
        lastOffered = due.first();
        lastOffering = null;
        for (Iterator<WaitingLine> each = offering.iterator(); each.hasNext(); ) {
            WaitingLine line = each.next();
            Attempt first = line.next();
            if (first == null) {
                each.remove();
            } else if (lastOffered == null || due.goesBefore(first, lastOffered)) {
                lastOffered = first;
                lastOffering = line;
            }
        }
        return lastOffered;
    }

    /** The oldest first. */
    public List<WaitingQuery> list() {
        List<Attempt> waiting = new ArrayList<>(stays.keySet());
        waiting.sort(Comparator.comparingLong(attempt -> attempt.arrivedAt));
        return waiting.stream()
                .map(attempt -> new WaitingQuery(
                        attempt.query,
                        (double) Math.max(0, time.now() - attempt.arrivedAt) / Timeline.SECOND,
                        attempt.lastSetback,
                        holds.heldFor(attempt)))
                .toList();
    }

    /** A quarter of the wait so far or of what is left, since a last plan alone may find the room just gone. */
    private long nap(Attempt attempt, long left, int crowd) {
        long usual = Math.min(LONGEST_NAP, Math.min(time.now() - attempt.arrivedAt, 2 * left) / 4);
        long fair = crowd * Math.max(NAP_PER_QUERY, NAP_PER_PLANNING_TIME * attempt.planningTime);
        return TICK + Math.max(usual, fair);
    }

    private WaitingLine lineOf(ResourceState state) {
        return lines.computeIfAbsent(state.index, resource -> new WaitingLine(state, running));
    }
}
