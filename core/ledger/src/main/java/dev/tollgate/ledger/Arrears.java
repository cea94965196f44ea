package dev.tollgate.ledger;

import dev.tollgate.model.Estate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What this cell's queries have used of each budget of core-hours past their plans, until the leader can pay it. */
public final class Arrears {
    /**
     * A stored format. A busy tenant always owes something, so the age of a debt goes by its oldest part.
     *
     * @param since all that was charged before then is paid
     * @param older the part that was charged by {@code markedAt}
     */
    public record Debt(String budget, long owed, RunTime since, long older, RunTime markedAt) {
        private long digest() {
            return Digests.of(budget.hashCode(), owed, since.ms(), older, markedAt.ms());
        }
    }

    private final Map<String, Debt> byBudget = new TreeMap<>();
    private final List<String> changed = new ArrayList<>();
    private long sumOfDigests;

    Arrears(List<Debt> stored) {
        stored.forEach(this::put);
    }

    List<Debt> stored() {
        return List.copyOf(byBudget.values());
    }

    long digest() {
        return sumOfDigests;
    }

    Map<String, Long> owed() {
        Map<String, Long> owed = new TreeMap<>();
        byBudget.forEach((budget, debt) -> owed.put(budget, debt.owed));
        return owed;
    }

    /** What is owed now of each budget whose debt has changed since {@link #forgetChanges}. It is 0 for one that is paid. */
    Map<String, Long> changes() {
        if (changed.isEmpty()) {
            return Map.of();
        }
        Map<String, Long> changes = new HashMap<>();
        changed.forEach(budget -> changes.put(budget, owed(budget)));
        return changes;
    }

    void forgetChanges() {
        changed.clear();
    }

    boolean isOwed(String budget) {
        return byBudget.containsKey(budget);
    }

    long owed(String budget) {
        Debt debt = byBudget.get(budget);
        return debt == null ? 0 : debt.owed;
    }

    /** The oldest debt on any of those budgets. */
    @Nullable
    Debt oldestOf(List<String> budgets) {
        Debt oldest = null;
        for (String budget : budgets) {
            Debt debt = byBudget.get(budget);
            oldest = debt != null && (oldest == null || oldest.since.isAfter(debt.since)) ? debt : oldest;
        }
        return oldest;
    }

    void owe(String budget, long amount, RunTime now) {
        Debt debt = take(budget);
        long owed = Math.min(Estate.UNLIMITED, amount + (debt == null ? 0 : debt.owed));
        put(
                debt == null
                        ? new Debt(budget, owed, now, owed, now)
                        : new Debt(budget, owed, debt.since, debt.older, debt.markedAt));
    }

    /** Returns the part of the amount that was not owed. */
    long pay(String budget, long amount, RunTime now) {
        Debt debt = take(budget);
        long owed = (debt == null ? 0 : debt.owed) - amount;
        if (debt != null && owed > 0) {
            put(
                    amount < debt.older
                            ? new Debt(budget, owed, debt.since, debt.older - amount, debt.markedAt)
                            : new Debt(budget, owed, debt.markedAt, owed, now));
        }
        return Math.max(0, -owed);
    }

    private void put(Debt debt) {
        byBudget.put(debt.budget, debt);
        sumOfDigests += debt.digest();
    }

    private @Nullable Debt take(String budget) {
        changed.add(budget);
        Debt debt = byBudget.remove(budget);
        sumOfDigests -= debt == null ? 0 : debt.digest();
        return debt;
    }
}
