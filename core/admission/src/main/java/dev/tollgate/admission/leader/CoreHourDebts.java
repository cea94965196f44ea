package dev.tollgate.admission.leader;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Parts;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.RunTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Pays what tenants owe of their core-hours. A debt is booked like a query's bill, so that it is borrowed for, and comes
 * before new queries. A budget that stays short of it is spent, if even what silent cells may hold would not cover it.
 * While its owner is silent nobody can tell, and the ledger stops the queries as their credit runs out.
 */
final class CoreHourDebts {
    private static final long PERIOD = 500 * Timeline.MILLISECOND;

    /** Longer than it takes to hear of another cell's refund. */
    private static final long SPENT_AFTER = Timeline.SECOND;

    /** Only what the cell does not hold may count as lacking, since a lack makes the owner recall every idle loan. */
    private record Booked(long earmarked, long lacking) {
        static final Booked NOTHING = new Booked(0, 0);
    }

    private final LeaderContext context;
    private final ResourceStates states;
    private final Map<ResourceState, Booked> booked = new LinkedHashMap<>();
    private Map<ResourceState, Long> shortSince = Map.of();
    private RunTime countDueAt;
    private long nextAt = Timeline.LONG_AGO;

    CoreHourDebts(LeaderContext context, Applied opening) {
        this.context = context;
        states = context.states();
        countDueAt = opening.debts().dueAt();
    }

    void register(Parts parts) {
        parts.at(Parts.Moment.SWEEP, this::sweep);
    }

    void takeUp(Applied applied) {
        countDueAt = applied.debts().dueAt();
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
        context.leases().owedCoreHours().forEach((name, owed) -> {
            ResourceState budget = states.named(name);
            Booked before = booked.getOrDefault(budget, Booked.NOTHING);
            long attainable = Math.max(0, budget.attainable() - budget.need() + before.earmarked + before.lacking);
            // All of it, or queries that wait for the next day would have that before the debt is booked.
            wanted.put(budget, Math.min(owed, budget.capacity()));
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
        Booked before = booked.getOrDefault(budget, Booked.NOTHING);
        long held = budget.reachable() ? Math.max(0, Math.min(amount, budget.earmarkable() + before.earmarked)) : 0;
        Booked after = new Booked(held, amount - held);
        booked.compute(budget, (same, any) -> amount == 0 ? null : after);
        if (!after.equals(before)) {
            budget.markBooked(now);
            budget.addBooked(after.earmarked - before.earmarked, 0);
            budget.addOwed(after.lacking - before.lacking);
        }
    }

    private void count(long now) {
        List<Map.Entry<ResourceState, Booked>> payable = booked.entrySet().stream()
                .filter(debt -> debt.getValue().earmarked > 0)
                .toList();
        Claims paid = new Claims(
                payable.stream().mapToInt(debt -> debt.getKey().index).toArray(),
                payable.stream().mapToLong(debt -> debt.getValue().earmarked).toArray());
        if (paid.size() == 0 && !isCountDue()) {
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
        context.proposals().add(new Entry.CountCoreHours(paid, spent), outcome -> {
            nextAt = isCountDue() ? now : now + PERIOD;
            rebook(context.time().now());
        });
    }

    private boolean isCountDue() {
        return countDueAt.compareTo(states.ledger().runTime()) <= 0;
    }
}
