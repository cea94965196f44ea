package dev.tollgate.admission.waiting;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.Message.End;
import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Peer;
import dev.tollgate.admission.state.Peers;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Room;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.admission.waiting.Statements.Statement;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Resource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * When room will fall free, by the expected ends of this cell's queries and those that other cells have stated. They state
 * them only for resources that some waiting query has asked about.
 */
final class Forecasts {
    /**
     * How some room will fall free, if nothing more is admitted to it.
     *
     * @param at when the last of it does
     * @param cost the value that is turned away if it is held until then
     */
    record Forecast(long at, double cost) {
        /**
         * A valuable query that passes through a hold is one more that must end, and its value would then end the hold. So
         * a hold's cost never counts for more than when it was agreed to.
         */
        Forecast costingAtMost(double agreed) {
            return new Forecast(at, Math.min(cost, agreed));
        }
    }

    private final ResourceStates states;
    private final Timeline time;
    private final Peers peers;
    private final RunningQueries running;
    private final Statements statements;
    private final Map<Attempt, Set<Integer>> askedBy = new HashMap<>();
    private final Map<Integer, Integer> askersByResource = new TreeMap<>();

    Forecasts(LeaderContext context, RunningQueries running, Statements statements) {
        states = context.states();
        time = context.time();
        peers = context.peers();
        this.running = running;
        this.statements = statements;
    }

    /** Has the other cells state their ends for as long as the query waits. Returns {@link #isStated}. */
    boolean ask(Attempt attempt, ResourceState state) {
        if (askedBy.computeIfAbsent(attempt, first -> new HashSet<>()).add(state.index)) {
            askersByResource.merge(state.index, 1, Integer::sum);
        }
        return isStated(state);
    }

    void stopAsking(Attempt attempt) {
        Set<Integer> asked = askedBy.isEmpty() ? null : askedBy.remove(attempt);
        if (asked != null) {
            asked.forEach(resource ->
                    askersByResource.computeIfPresent(resource, (same, askers) -> askers == 1 ? null : askers - 1));
        }
    }

    Set<Integer> asked() {
        return askersByResource.keySet();
    }

    boolean owesAnswerTo(Attempt attempt) {
        return askedBy.getOrDefault(attempt, Set.of()).stream().anyMatch(resource -> !isStated(states.get(resource)));
    }

    /** Whether every cell that uses the resource, and can answer, has done so. */
    boolean isStated(ResourceState state) {
        if (state.usedByOthers() == 0 || !states.estate().has(Capability.STATED_ENDS)) {
            return true;
        }
        if (!state.owned) {
            return state.ownerSilent() || hasStated(state.resource().owner(), state);
        }
        for (Peer peer : peers.all()) {
            Message.Gossip gossip = peer.current();
            long[] need = gossip == null ? null : gossip.asBorrower().need();
            if (need != null && state.line < need.length && need[state.line] > 0 && !hasStated(peer.cell, state)) {
                return false;
            }
        }
        return true;
    }

    private boolean hasStated(int cell, ResourceState state) {
        for (Statement statement : statements.about(state)) {
            if (statement.cell() == cell) {
                return statement.said().ends() != null;
            }
        }
        return false;
    }

    /** Until that much is unreserved. Each query that must end costs one like it. */
    Forecast untilFree(ResourceState state, long amount) {
        long lacking = amount - state.unreserved();
        if (lacking <= 0) {
            return new Forecast(time.now(), 0);
        }
        double weight = state.resource().kind() == Resource.Kind.LINK ? WaitingRules.LINK_COST : 1;
        double value = 0;
        for (End end : endsBut(states.cell(), state, lacking)) {
            lacking -= end.amount();
            value += end.value();
            if (lacking <= 1) {
                return new Forecast(end.expectedAt(time.now()), weight * value);
            }
        }
        return new Forecast(Timeline.NEVER, weight * value);
    }

    /** This cell's ends, and those stated by any other than that one, the earliest first. It is whole up to {@code enough}. */
    List<End> endsBut(int cell, ResourceState state, long enough) {
        List<End> ends = running.ends(state, enough);
        for (Statement statement : statements.about(state)) {
            if (statement.cell() != cell) {
                ends.addAll(statement.ends());
            }
        }
        ends.sort(Comparator.comparingLong(end -> end.expectedAt(time.now())));
        return ends;
    }

    /** Of those same ends, what the bid counts on. A stated time moves with each message's trip, so it may be a little later. */
    long releasedBut(int cell, ResourceState state, Message.Bid bid) {
        if (bid.countsFrom() > bid.start()) {
            return 0;
        }
        long released = 0;
        long stated = 0;
        for (Statement statement : statements.about(state)) {
            stated += statement.total();
            if (statement.cell() != cell) {
                released += statement.plannedToEndBetween(bid.countsFrom(), bid.start() + WaitingRules.GRAIN);
            }
        }
        // A booking's end is stated before its loan is made. Until then it takes no room here, and so will free none.
        long unlent = Math.max(0, stated - state.usedByOthers());
        return running.plannedToEndBetween(state, bid.countsFrom(), bid.start()) + Math.max(0, released - unlent);
    }

    /** The room without all that is not known to be in use then. Money does not come back. */
    Room roomAt(long at) {
        return states.without(state -> {
            long released = state.resource().isBudget() ? 0 : state.used();
            released -= released == 0 ? 0 : running.stillUsedAt(state, at);
            for (Statement statement : statements.about(state)) {
                released -= statement.stillUsedAt(at, time.now());
            }
            return Math.max(0, released);
        });
    }
}
