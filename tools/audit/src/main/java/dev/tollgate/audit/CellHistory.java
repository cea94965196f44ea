package dev.tollgate.audit;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows one cell's events in order. It keeps only the live reservations, and hands on what concerns each ID. */
final class CellHistory {
    /** By account what it has booked, and by resource the most that it, or a query that it replaced, has held. */
    private record Live(Map<String, Long> booked, Map<Integer, Long> room, double usd) {}

    private static final Live NOTHING = new Live(Map.of(), Map.of(), 0);

    final String cell;
    final CellAccounts accounts;
    /** The versions of the topology that the cell has taken up, in order. */
    final List<Estate> estates = new ArrayList<>();

    private final Findings findings;
    private final Consumer<Fact> facts;
    private final Bills bills;
    private final boolean listUsed;
    private final Map<String, Live> live = new HashMap<>();
    private Live justReleased = NOTHING;
    private long seq;
    private boolean hasReplacements;
    /** The query that the latest event completed. A capacity that comes into force through that does not count. */
    private @Nullable String justCompleted;

    CellHistory(String cell, Findings findings, Consumer<Fact> facts, Bills bills, boolean listUsed) {
        this.bills = bills;
        this.cell = cell;
        this.findings = findings;
        this.facts = facts;
        this.listUsed = listUsed;
        accounts = new CellAccounts(cell, what -> fault(Promise.CAPACITY, what));
    }

    long seq() {
        return seq;
    }

    boolean hasReplacements() {
        return hasReplacements;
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
        hasReplacements |= query.replaces() != null;
        bill(admit);
        Map<String, Long> holds = CellAccounts.holds(estate(), query.tenant(), placement.reserved());
        Live replaced = query.replaces() == null ? NOTHING : justReleased;
        if (placement.usd() - admit.billedUsd() > replaced.usd() + 1e-6) {
            fault(
                    Promise.CAPACITY,
                    admit.id() + " is excused more of its bill than was paid for the query that it replaces");
        }
        live.put(admit.id(), book(holds, replaced.room(), placement.usd()));
        List<String> used = listUsed ? PlacementRules.used(placement) : List.of();
        List<String> pooled =
                holds.keySet().stream().filter(estate()::hasGuarantees).toList();
        decided(
                admit.id(),
                query,
                admit.decision(),
                new Fact.Grant(query.tenant(), query.replaces(), query.leaseS(), holds, pooled, used));
    }

    /**
     * A replacement may keep room with a resource's former owner, and no event says whether it did. So that much is
     * booked with neither owner, and is judged only by what the holders were told.
     */
    private Live book(Map<String, Long> holds, Map<Integer, Long> takenOver, double usd) {
        Map<Integer, Long> room = new HashMap<>(takenOver);
        Map<String, Long> booked = new HashMap<>();
        holds.forEach((name, amount) -> {
            int index = estate().resourceIndex(name);
            long mayKeep = takenOver.entrySet().stream()
                    .filter(old -> old.getKey() != index
                            && old.getKey() != Estate.NONE
                            && estate().successor(old.getKey()) == index)
                    .mapToLong(Map.Entry::getValue)
                    .sum();
            booked.put(account(estate(), name), Math.max(0, amount - mayKeep));
            room.merge(index, amount, Math::max);
        });
        accounts.reserve(booked);
        return new Live(booked, room, usd);
    }

    private void bill(Event.Admit admit) {
        TenantLimit tenant = estate().rulesOf(admit.query().tenant());
        if (!tenant.allowsLease(admit.query())
                || !tenant.allowsBill(admit.decision().placement())) {
            fault(Promise.CAPACITY, admit.id() + " is above its tenant's max_lease_s or max_query_usd");
        }
        bills.add(tenant, admit);
    }

    /** A plan may have been made under the version before, or billed at the links' earlier prices. */
    private List<String> placementFaults(Query query, Placement placement) {
        List<String> faults = PlacementRules.faults(estate(), query, placement);
        for (int version = estates.size() - 2; version >= 0 && !faults.isEmpty(); version--) {
            Estate earlier = estates.get(version);
            boolean repriced =
                    !earlier.topology().links().equals(estate().topology().links());
            if ((repriced || version == estates.size() - 2)
                    && PlacementRules.faults(earlier, query, placement).isEmpty()) {
                return List.of();
            }
            if (repriced) {
                break;
            }
        }
        return faults;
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
        List<Long> implied = query == null || !id.startsWith(query.tenant() + ":")
                ? List.of()
                : Stream.of(query, Holder.unnamed(query))
                        .map(one -> Fact.digest(one.withTenant(Query.DEFAULT_TENANT)))
                        .toList();
        facts.accept(new Fact.Decided(id, cell, seq, asked, unnamed, implied, Fact.digest(decision), grant));
    }

    private void release(Event.Release release) {
        Live held = live.remove(release.id());
        if (held == null || release.cause() == Lease.State.HELD) {
            fault(Promise.RELEASE, release.id() + " is released a second time, or was never admitted");
            return;
        }
        accounts.release(held.booked());
        justReleased = held;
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
