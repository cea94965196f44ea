package dev.tollgate.audit;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows one cell's events in order. It keeps only the live reservations, and hands on what concerns each ID. */
final class CellHistory {
    final String cell;
    final CellAccounts accounts;
    /** The versions of the topology that the cell has taken up, in order. */
    final List<Estate> estates = new ArrayList<>();

    private final Findings findings;
    private final Consumer<Fact> facts;
    private final boolean listUsed;
    private final Map<String, Map<String, Long>> live = new HashMap<>();
    private long seq;
    /** The query that the latest event completed. A capacity that comes into force through that does not count. */
    private @Nullable String justCompleted;

    CellHistory(String cell, Findings findings, Consumer<Fact> facts, boolean listUsed) {
        this.cell = cell;
        this.findings = findings;
        this.facts = facts;
        this.listUsed = listUsed;
        accounts = new CellAccounts(cell, what -> fault(Promise.CAPACITY, what));
    }

    long seq() {
        return seq;
    }

    void skipTo(long last) {
        seq = last;
    }

    void accept(Event event) {
        long expected = seq + 1;
        seq = event.seq();
        if (seq != expected) {
            fault(Promise.DURABILITY, "event " + expected + " should stand here");
        }
        if (event instanceof Event.Amend amend) {
            amend(new Estate(amend.charter()));
        } else if (estates.isEmpty()) {
            fault(Promise.DURABILITY, "the history does not begin with a topology");
        } else if (event instanceof Event.Admit admit) {
            admit(admit);
        } else if (event instanceof Event.Reject reject) {
            decided(reject.id(), reject.query(), reject.decision(), null);
        } else if (event instanceof Event.Release release) {
            release(release);
        } else if (event instanceof Event.Loan loan) {
            loan(loan);
        } else if (event instanceof Event.Capacity capacity) {
            capacity(capacity);
        } else if (event instanceof Event.Fence fence) {
            accounts.fence(fence.cell());
        }
        if (!(event instanceof Event.Capacity)) {
            justCompleted =
                    event instanceof Event.Release ended && ended.cause() == Lease.State.COMPLETED ? ended.id() : null;
        }
    }

    private Estate estate() {
        return estates.get(estates.size() - 1);
    }

    /** The founding capacities are in force at once. Later ones are when a capacity event says so. */
    private void amend(Estate next) {
        if (estates.isEmpty()) {
            for (int owned : next.ownedBy(next.cellIndex(cell))) {
                if (!next.inherited(owned)) {
                    accounts.setCapacity(
                            account(next, next.resource(owned).name()),
                            next.resource(owned).capacity());
                }
            }
        }
        estates.add(next);
    }

    private void capacity(Event.Capacity change) {
        if (!cell.equals(ownerOf(change.resource()))
                || estate().resource(estate().resourceIndex(change.resource())).capacity() != change.capacity()) {
            fault(Promise.CAPACITY, "the topology does not give it that capacity of " + change.resource());
        }
        accounts.setCapacity(account(estate(), change.resource()), change.capacity());
    }

    private void loan(Event.Loan loan) {
        if (!loan.owner().equals(ownerOf(loan.resource()))
                || loan.owner().equals(cell) == loan.borrower().equals(cell)) {
            fault(Promise.CAPACITY, "the loan of " + loan.resource() + " has the wrong parties");
        }
        accounts.loan(account(estate(), loan.resource()), loan);
    }

    private void admit(Event.Admit admit) {
        Query query = admit.query();
        Placement placement = admit.decision().placement();
        placementFaults(query, placement)
                .forEach(what -> fault(Promise.CAPACITY, admit.id() + " is misplaced: " + what));
        if (query.replaces() != null && !query.replaces().equals(justCompleted)) {
            fault(Promise.RELEASE, admit.id() + " replaces " + query.replaces() + ", but does not complete it");
        }
        Map<String, Long> holds = CellAccounts.holds(estate(), query.tenant(), placement.reserved());
        Map<String, Long> booked = new HashMap<>();
        holds.forEach((name, amount) -> booked.put(account(estate(), name), amount));
        accounts.reserve(booked);
        live.put(admit.id(), booked);
        List<String> used = listUsed ? PlacementRules.used(placement) : List.of();
        decided(admit.id(), query, admit.decision(), new Fact.Grant(query.leaseS(), holds, used));
    }

    /** A plan may have been billed at the prices of the version before the one under which it commits. */
    private List<String> placementFaults(Query query, Placement placement) {
        List<String> faults = PlacementRules.faults(estate(), query, placement);
        boolean rightBefore = !faults.isEmpty()
                && estates.size() > 1
                && PlacementRules.faults(estates.get(estates.size() - 2), query, placement)
                        .isEmpty();
        return rightBefore ? List.of() : faults;
    }

    private void decided(String id, @Nullable Query query, Decision decision, Fact.@Nullable Grant grant) {
        if (!id.equals(decision.id()) || (query != null && !id.equals(query.id()))) {
            fault(Promise.DURABILITY, id + " has the query or the decision of another ID");
        }
        if (!cell.equals(homeOf(estate(), id))) {
            fault(Promise.DURABILITY, id + " is decided away from its home");
        }
        long asked = Fact.digest(query);
        long unnamed = query != null && Holder.isNamed(query) ? Fact.digest(Holder.unnamed(query)) : asked;
        facts.accept(new Fact.Decided(id, cell, seq, asked, unnamed, Fact.digest(decision), grant));
    }

    private void release(Event.Release release) {
        Map<String, Long> holds = live.remove(release.id());
        if (holds == null || release.cause() == Lease.State.HELD) {
            fault(Promise.RELEASE, release.id() + " is released a second time, or was never admitted");
            return;
        }
        accounts.release(holds);
        facts.accept(new Fact.Released(release.id(), seq, release.cause()));
    }

    /** A resource that moves has an account under each owner, whose name must not change when it is closed. */
    private static String account(Estate estate, String name) {
        int index = estate.resourceIndex(name);
        if (index == Estate.NONE || estate.moves().isEmpty()) {
            return name;
        }
        return estate.charter().resources().get(index)
                + (estate.inherited(index) ? " (moved, as resource " + index + ")" : "");
    }

    /** Null if the estate lacks the ID's site or cell. */
    static @Nullable String homeOf(Estate estate, String id) {
        return estate.knowsHomeOf(id) ? estate.cells().get(estate.homeOf(id)).name() : null;
    }

    private @Nullable String ownerOf(String resource) {
        int index = estate().resourceIndex(resource);
        return index == Estate.NONE
                ? null
                : estate().cells().get(estate().resource(index).owner()).name();
    }

    private void fault(Promise promise, String what) {
        findings.add(promise, "cell " + cell + ", event " + seq + ": " + what);
    }
}
