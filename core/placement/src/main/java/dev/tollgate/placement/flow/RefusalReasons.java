package dev.tollgate.placement.flow;

import dev.tollgate.model.Decision.Blocker;
import dev.tollgate.model.Decision.Rejection;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Reasons;
import dev.tollgate.placement.AvailableCapacity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds why a query has no placement, by solving it again with one obstacle after another taken away. */
final class RefusalReasons {
    private final Estate estate;
    private final Solver solver;
    private final Blockers blockers;
    private final Messages messages;
    private final FlowTotals tally;

    RefusalReasons(FlowNetwork network, Solver solver, FlowTotals tally, Blockers blockers, Messages messages) {
        this.solver = solver;
        this.tally = tally;
        this.blockers = blockers;
        this.messages = messages;
        estate = network.estate;
    }

    /**
     * @param near where each search starts
     * @param failed the outcome for the whole graph
     * @param metUnreachable false if no unreachable resource had a part in that outcome
     */
    Rejection explain(
            FlowDemand planned, Scope near, AvailableCapacity room, SolverOutcome failed, boolean metUnreachable) {
        FlowDemand demand = planned.asAsked();
        AvailableCapacity asBuilt = FreeCapacities.asBuilt(estate, room);
        SolverOutcome ideal = solver.solve(near, demand, asBuilt, Bill.UNWEIGHTED);
        if (ideal.impossible()) {
            return forGood(demand, near, asBuilt, ideal);
        }
        if (ideal.fitting() == null) {
            // Beside very large rates, the solver cannot tell a few cores too many from its own errors.
            FlowDemand cores = demand.coresOnly();
            SolverOutcome relaxed = solver.solve(near, cores, asBuilt, Bill.UNWEIGHTED);
            if (relaxed.impossible()) {
                return forGood(cores, near, asBuilt, relaxed);
            }
        }
        Rejection cutOff = unreachable(demand, near, room, ideal, metUnreachable || demand != planned);
        if (cutOff != null) {
            return cutOff;
        }
        List<Blocker> full = blockers.full(demand, room, failed.nearest(), ideal.nearest());
        Flow dearer = demand.hasBudget() ? fitting(planned.withoutBudget(), near, room) : null;
        if (dearer != null && !tally.of(dearer.parts()).isWithinBudget(demand)) {
            return rejection(demand, Reasons.OVER_BUDGET, true, full, messages.overBudgetNow(tally.usd()));
        }
        return rejection(
                demand,
                Reasons.NO_CAPACITY,
                true,
                full,
                failed.impossible() ? messages.noCapacity(full) : messages.notFound(full));
    }

    private Rejection forGood(FlowDemand demand, Scope near, AvailableCapacity asBuilt, SolverOutcome ideal) {
        SolverOutcome unlimited =
                demand.hasBudget() ? solver.solve(near, demand.withoutBudget(), asBuilt, Bill.UNWEIGHTED) : ideal;
        if (!unlimited.impossible()) {
            Flow cheapest = unlimited.fitting();
            Double usd = cheapest == null ? null : tally.of(cheapest.parts()).usd();
            return rejection(demand, Reasons.OVER_BUDGET, false, List.of(), messages.overBudgetForGood(usd));
        }
        List<Blocker> tooSmall = blockers.full(demand, asBuilt, unlimited.nearest(), null);
        String message = unlimited.nearest() == null ? messages.noRoute(demand) : messages.tooLarge(tooSmall);
        return rejection(demand, Reasons.NEVER_FITS, false, tooSmall, message);
    }

    /** The rejection, if the query would fit now with what is unreachable, or cannot ever fit without it. */
    private @Nullable Rejection unreachable(
            FlowDemand demand, Scope near, AvailableCapacity room, SolverOutcome ideal, boolean mayFitWithIt) {
        Flow wanted = mayFitWithIt ? fitting(demand, near, FreeCapacities.reconnected(estate, room)) : null;
        Flow flow = wanted == null ? ideal.nearest() : wanted;
        List<Blocker> silent = flow == null ? List.of() : blockers.unreachable(demand, room, flow);
        if (wanted == null
                && !silent.isEmpty()
                && !solver.solve(near, demand, FreeCapacities.asBuiltWithinReach(estate, room), Bill.UNWEIGHTED)
                        .impossible()) {
            return null;
        }
        return silent.isEmpty()
                ? null
                : rejection(demand, Reasons.UNREACHABLE, true, silent, messages.unreachable(silent));
    }

    private @Nullable Flow fitting(FlowDemand demand, Scope near, AvailableCapacity room) {
        return solver.solve(near, demand, room, Bill.UNWEIGHTED).fitting();
    }

    private static Rejection rejection(
            FlowDemand demand, String reason, boolean retryable, List<Blocker> blockedBy, String message) {
        return new Rejection(demand.query.id(), reason, retryable, null, blockedBy, message);
    }
}
