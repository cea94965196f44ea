package dev.tollgate.admission.waiting;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.Message.Awaited;
import dev.tollgate.admission.Message.Bid;
import dev.tollgate.admission.Message.End;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.admission.state.WaitingNews;
import dev.tollgate.admission.waiting.Statements.Statement;
import dev.tollgate.model.Capability;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The waiting line's part of the gossip. It says nothing of a resource unless a waiting query has asked about it. */
final class LineGossip implements WaitingNews {
    private record Question(int cell, int resource, long use) {}

    private final ResourceStates states;
    private final Timeline time;
    private final Statements statements;
    private final Forecasts forecasts;
    private final Holds holds;
    private final OwedRoom owed;
    private final Map<Question, List<End>> answered = new HashMap<>();

    LineGossip(LeaderContext context, Statements statements, Forecasts forecasts, Holds holds, OwedRoom owed) {
        this.owed = owed;
        states = context.states();
        time = context.time();
        this.statements = statements;
        this.forecasts = forecasts;
        this.holds = holds;
    }

    @Override
    public void hear(Message.Gossip gossip) {
        if (gossip.awaited() == null) {
            forget(gossip.cell());
        } else {
            statements.hear(gossip.cell(), gossip.awaited(), time.now() - gossip.stamp());
        }
    }

    @Override
    public void forget(int cell) {
        statements.forget(cell);
    }

    void sweep() {
        answered.clear();
    }

    @Override
    public @Nullable Map<Integer, Awaited> newsFor(int cell) {
        if (!states.estate().has(Capability.STATED_ENDS)
                || (forecasts.asked().isEmpty()
                        && statements.resources().isEmpty()
                        && owed.resources().isEmpty())) {
            return null;
        }
        Map<Integer, Awaited> news = new TreeMap<>();
        for (Set<Integer> resources : List.of(forecasts.asked(), statements.resources(), owed.resources())) {
            for (int resource : resources) {
                ResourceState state = states.get(resource);
                if (state.owned || state.resource().owner() == cell) {
                    news.computeIfAbsent(resource, absent -> about(state, cell));
                }
            }
        }
        return news.isEmpty() ? null : news;
    }

    /** An owner passes each question on to all its borrowers, and answers once they have. */
    private @Nullable Awaited about(ResourceState state, int cell) {
        boolean asks = forecasts.asked().contains(state.index);
        boolean isAsked = false;
        for (Statement statement : statements.about(state)) {
            isAsked |= statement.said().asks() && statement.cell() == cell;
            asks |= statement.said().asks() && state.owned;
        }
        List<Message.TenantUse> uses = owed.usesFor(cell, state);
        if (!asks && !isAsked) {
            return uses == null ? null : new Awaited(false, null, null, null, uses);
        }
        Bid bid = state.owned ? holds.chosen(state) : holds.ownBid(state);
        return new Awaited(
                asks,
                isAsked && (!state.owned || forecasts.isStated(state)) ? endsFor(cell, state) : null,
                bid != null && state.owned ? bid.less(forecasts.releasedBut(cell, state, bid)) : bid,
                holds.loss(state),
                uses);
    }

    /**
     * Urgent gossip repeats the last sweep's. But under a hold, the ends must match the use that the same gossip tells. A
     * release that still seemed to come would be given away, and a booking that seemed never to end would end the hold.
     */
    private List<End> endsFor(int cell, ResourceState state) {
        long use = holds.chosen(state) == null ? 0 : state.need() + (state.owned ? state.usedByOthers() : 0);
        return answered.computeIfAbsent(new Question(cell, state.index, use), question -> stepsFor(cell, state));
    }

    /** Overdue queries are summed apart, since their expected ends keep moving. */
    private List<End> stepsFor(int cell, ResourceState state) {
        Map<Boolean, List<End>> byOverdue = forecasts.endsBut(cell, state, Long.MAX_VALUE).stream()
                .collect(Collectors.partitioningBy(end -> end.at() < time.now()));
        List<End> steps = stepsOf(byOverdue.getOrDefault(false, List.of()));
        steps.addAll(stepsOf(byOverdue.getOrDefault(true, List.of())));
        return steps;
    }

    /** Ends that are about equally far off are told as one, at the last of them, so the list is short however much runs. */
    private List<End> stepsOf(List<End> earliestFirst) {
        List<End> steps = new ArrayList<>();
        long stepEnds = Timeline.LONG_AGO;
        for (End end : earliestFirst) {
            long at = end.expectedAt(time.now());
            if (at > stepEnds) {
                stepEnds = at + Math.max(WaitingRules.GRAIN, (at - time.now()) / WaitingRules.STEP_PARTS);
                steps.add(end);
            } else {
                End step = steps.remove(steps.size() - 1);
                steps.add(new End(end.at(), step.amount() + end.amount(), step.value() + end.value()));
            }
        }
        return steps;
    }
}
