package dev.tollgate.admission.leader;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Parts;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.CoreHourTabs;
import dev.tollgate.ledger.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Pays what tenants owe of their core-hours. A debt is booked like a query's bill, so that it is borrowed for, and comes
 * before new queries. A budget that stays short of it is spent, if even what silent cells may hold would not cover it.
 */
final class CoreHourDebts {
    private static final long PERIOD = 500 * Timeline.MILLISECOND;

    /** Longer than it takes to hear of another cell's refund. */
    private static final long SPENT_AFTER = Timeline.SECOND;

    private final LeaderContext context;
    private final ResourceStates states;
    private final Map<ResourceState, Long> booked = new LinkedHashMap<>();
    private Map<ResourceState, Long> shortSince = Map.of();
    private CoreHourTabs.Debts debts;
    private long nextAt = Timeline.LONG_AGO;

    CoreHourDebts(LeaderContext context, Applied opening) {
        this.context = context;
        states = context.states();
        debts = opening.debts();
    }

    void register(Parts parts) {
        parts.at(Parts.Moment.SWEEP, this::sweep);
    }

    void takeUp(Applied applied) {
        debts = applied.debts();
    }

    private void sweep() {
        long now = context.time().now();
        if (nextAt == Timeline.NEVER) {
            return;
        }
        rebook(now);
        if (now >= nextAt) {
            count(now);
        }
    }

    private void rebook(long now) {
        Map<ResourceState, Long> wanted = new LinkedHashMap<>();
        Map<ResourceState, Long> stillShort = new HashMap<>();
        debts.owed().forEach((name, owed) -> {
            ResourceState budget = states.named(name);
            long attainable = Math.max(0, budget.attainable() - budget.need() + booked.getOrDefault(budget, 0L));
            wanted.put(budget, Math.min(owed, attainable));
            if (owed > attainable + budget.stranded() && budget.reachable() && !budget.ownerSilent()) {
                stillShort.put(budget, shortSince.getOrDefault(budget, now));
            }
        });
        shortSince = stillShort;
        List.copyOf(booked.keySet()).stream()
                .filter(budget -> !wanted.containsKey(budget))
                .forEach(budget -> book(budget, 0, now));
        wanted.forEach((budget, amount) -> book(budget, amount, now));
    }

    private void book(ResourceState budget, long amount, long now) {
        long more = amount - booked.getOrDefault(budget, 0L);
        booked.compute(budget, (same, before) -> amount == 0 ? null : amount);
        if (more != 0) {
            budget.markBooked(now);
            budget.addBooked(0, more);
        }
    }

    private void count(long now) {
        Claims paid = Claims.NONE;
        for (Map.Entry<ResourceState, Long> debt : booked.entrySet()) {
            ResourceState budget = debt.getKey();
            paid = paid.plus(
                    Claims.of(budget.index, budget.reachable() ? Math.min(debt.getValue(), budget.earmarkable()) : 0));
        }
        if (paid.size() == 0 && debts.dueMs() > states.ledger().clockMs()) {
            return;
        }
        List<Integer> spent = new ArrayList<>();
        shortSince.forEach((budget, since) -> {
            if (now - since >= SPENT_AFTER) {
                spent.add(budget.index);
            }
        });
        spent.sort(null);
        nextAt = Timeline.NEVER;
        Claims payment = paid;
        shift(payment, 1);
        context.proposals().add(new Entry.CountCoreHours(payment, spent), outcome -> {
            shift(payment, -1);
            nextAt = debts.dueMs() <= states.ledger().clockMs() ? now : now + PERIOD;
            rebook(context.time().now());
        });
    }

    /** From what the cell lacks to what it has earmarked, or back. */
    private void shift(Claims payment, int sign) {
        for (int claim = 0; claim < payment.size(); claim++) {
            long amount = sign * payment.amounts()[claim];
            states.get(payment.resources()[claim]).addBooked(amount, -amount);
        }
    }
}
