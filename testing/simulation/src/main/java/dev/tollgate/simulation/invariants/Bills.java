package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Event;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What admissions and relays' claims put on budgets. Such a bill goes by the query's ID, and a claim's by its site and sum too. */
final class Bills implements Invariant.Bookkeeper {
    /** In millionths of a dollar, by the name of each budget. */
    record Bill(String name, Map<String, Long> byBudget) {}

    private final Capacities capacities;
    private final Map<String, Event.Admit> admissions = new HashMap<>();

    Bills(Capacities capacities) {
        this.capacities = capacities;
    }

    /** Null if the record makes no bill. */
    static @Nullable String nameOf(Entry entry) {
        if (entry instanceof Entry.ClaimAllowance claim) {
            return nameOf(claim.id(), claim.claim().site()) + "+"
                    + claim.claim().resentMicroUsd();
        }
        return entry instanceof Entry.Admit admit ? admit.query().id() : null;
    }

    static String nameOf(String id, String site) {
        return id + " at " + site;
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Admit admit) {
            admissions.put(admit.id(), admit);
        }
    }

    Event.Admit admissionOf(String id) {
        return requireNonNull(admissions.get(id));
    }

    /** It is on no budget if the event makes none. */
    Bill of(int cell, Event event) {
        if (event instanceof Event.Claim claim) {
            long resentMicroUsd = Math.round(requireNonNullElse(claim.resentUsd(), 0.0) * 1e6);
            return bill(
                    cell,
                    nameOf(claim.id(), claim.site()) + "+" + resentMicroUsd,
                    admissionOf(claim.id()),
                    Math.round(claim.usd() * 1e6));
        } else if (event instanceof Event.Admit admit) {
            long microUsd = (long) Math.ceil(admit.decision().placement().usd() * 1e6)
                    - Math.round(requireNonNullElse(admit.alreadyPaidUsd(), 0.0) * 1e6);
            return bill(cell, admit.id(), admit, microUsd);
        }
        return new Bill("", Map.of());
    }

    private Bill bill(int cell, String name, Event.Admit admit, long microUsd) {
        return new Bill(
                name,
                Holdings.billsOf(
                        admit.query().tenant(),
                        microUsd,
                        capacities.estateOf(cell).charter()));
    }
}
