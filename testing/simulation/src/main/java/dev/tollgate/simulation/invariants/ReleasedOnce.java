package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Resource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Promise 3: only a live admission is released, and a cell's books always hold just what its live admissions do, and
 * its bills of the current period. A replaced admission may stay in them until its lease would have run out.
 */
public final class ReleasedOnce implements Invariant {
    /** The last period's bills stay for a minute, and dates may differ by as much again. */
    private static final long BILLS_LINGER_MS = 120_000;

    /**
     * By resource. Events do not say which pool gave a site's cores, so all of a site's pools are one {@link Pools}.
     *
     * @param room the most that it, or any query that it replaced, held
     */
    private record Held(Map<Object, Long> amounts, Map<Object, Long> room, long leaseMs) {}

    private record Takeover(String id, Held next, Held old, Estate estate) {}

    private record Pools(int site) {}

    private record Replaced(Held held, long untilMs) {}

    /** If the date had gone back over midnight, the ledger may count the bill in the later period that it had seen. */
    private record Bill(int budget, BillingPeriod period, long amount, long dateMs, long seenMs) {}

    private static final class Books {
        final Map<String, Held> live = new HashMap<>();
        final Map<String, Held> justReleased = new HashMap<>();
        final List<Takeover> takeovers = new ArrayList<>();
        final List<Replaced> replaced = new ArrayList<>();
        final List<Bill> bills = new ArrayList<>();
        long highestDateMs;
        final Map<Object, Long> reserved = new HashMap<>();
    }

    private final Capacities capacities;
    private final Dates dates;
    private final Map<Integer, Books> byCell = new HashMap<>();

    ReleasedOnce(Capacities capacities, Dates dates) {
        this.capacities = capacities;
        this.dates = dates;
    }

    @Override
    public void recorded(int cell, Event event) {
        Books books = byCell.computeIfAbsent(cell, first -> new Books());
        if (event instanceof Event.Admit admit) {
            Estate estate = capacities.estateOf(cell);
            Held held = held(admit, estate);
            books.live.put(admit.id(), held);
            add(books.reserved, held, 1);
            Holdings.billsOf(admit, estate.charter())
                    .forEach((budget, amount) -> books.bills.add(new Bill(
                            estate.resourceIndex(budget),
                            requireNonNull(BillingPeriod.of(budget)),
                            amount,
                            dates.msOf(admit.id()),
                            books.highestDateMs)));
            Held old = books.justReleased.remove(admit.query().replaces());
            if (old != null) {
                books.takeovers.add(new Takeover(admit.id(), held, old, estate));
            }
        } else if (event instanceof Event.Release release) {
            Held held = books.live.remove(release.id());
            if (held == null) {
                throw new Violation(this, release.id() + " was released while it held nothing");
            }
            books.justReleased.put(release.id(), held);
            add(books.reserved, held, -1);
        }
    }

    @Override
    public void committed(int cell, Applied applied) {
        LedgerView view = applied.books();
        Books books = requireNonNull(byCell.get(cell));
        for (Takeover takeover : books.takeovers) {
            carryOver(books, takeover, applied);
            if (takeover.estate.hasLevel(FeatureLevel.TWO)) {
                // A lease is somewhat longer than its holder is promised, and ends with a tick.
                long untilMs = view.clockMs() + takeover.old.leaseMs * 101 / 100 + 4 * Ledger.MAX_TICK_MS;
                books.replaced.add(new Replaced(takeover.old, untilMs));
            }
        }
        books.takeovers.clear();
        books.justReleased.clear();
        books.replaced.removeIf(replaced -> replaced.untilMs < view.clockMs());

        Map<Object, Long> least = new HashMap<>(books.reserved);
        Map<Object, Long> most = new HashMap<>(books.reserved);
        books.replaced.forEach(replaced -> add(most, replaced.held, 1));
        long dateMs = dates.committedMs(cell);
        books.highestDateMs = Math.max(books.highestDateMs, dateMs);
        for (Bill bill : books.bills) {
            long period = bill.period.at(dateMs);
            boolean counts = dates.agree() && period <= bill.period.at(bill.dateMs);
            boolean isGone = dates.agree()
                    && !counts
                    && period > bill.period.at(bill.seenMs)
                    && bill.period.at(dateMs - BILLS_LINGER_MS) == period;
            least.merge(bill.budget, counts ? bill.amount : 0, Long::sum);
            most.merge(bill.budget, isGone ? 0 : bill.amount, Long::sum);
        }
        Map<Object, Long> actual = new HashMap<>();
        most.keySet().forEach(key -> actual.put(key, 0L));
        for (int index = 0; index < view.reserved().length; index++) {
            if (view.reserved()[index] != 0) {
                Resource resource = view.estate().resource(index);
                actual.merge(resource.isPool() ? new Pools(resource.from()) : index, view.reserved()[index], Long::sum);
            }
        }
        actual.forEach((key, amount) -> {
            if (amount < least.getOrDefault(key, 0L) || amount > most.getOrDefault(key, 0L)) {
                Object name = key instanceof Integer index
                        ? view.estate().resource(index).name()
                        : key;
                throw new Violation(
                        this,
                        "the books of cell %d have %d of %s, and its admissions %d to %d"
                                .formatted(
                                        cell, amount, name, least.getOrDefault(key, 0L), most.getOrDefault(key, 0L)));
            }
        });
    }

    /** Of a resource that has moved, a replacement may keep under the closed index what its predecessors held there. */
    private void carryOver(Books books, Takeover takeover, Applied applied) {
        Claims claims = applied.held().stream()
                .filter(lease -> lease.id().equals(takeover.id))
                .findFirst()
                .orElseThrow()
                .claims();
        Held next = takeover.next;
        int sign = books.live.containsKey(takeover.id) ? 1 : 0;
        add(books.reserved, next, -sign);
        takeover.old.room.forEach((key, amount) -> next.room.merge(key, amount, Math::max));
        for (int index : claims.resources()) {
            if (!takeover.estate.isOpen(index)
                    && !takeover.estate.resource(index).isPool()) {
                long carried = claims.amountOf(index);
                long left = next.amounts.merge(takeover.estate.successor(index), -carried, Long::sum);
                if (left < 0 || carried > takeover.old.room.getOrDefault(index, 0L)) {
                    throw new Violation(this, takeover.id + " carries over more than it needs, or than was held");
                }
                next.amounts.put(index, carried);
            }
        }
        add(books.reserved, next, sign);
    }

    private static Held held(Event.Admit admit, Estate estate) {
        Map<Object, Long> amounts = new HashMap<>();
        Holdings.of(admit, estate.charter()).forEach((name, amount) -> {
            amounts.put(estate.resourceIndex(name), amount);
            if (!Holdings.guaranteesAt(name, estate.topology()).isEmpty()) {
                amounts.put(new Pools(estate.siteIndex(name)), amount);
            }
        });
        return new Held(
                amounts, new HashMap<>(amounts), Math.round(admit.query().leaseS() * 1000));
    }

    private static void add(Map<Object, Long> totals, Held held, int sign) {
        held.amounts.forEach((key, amount) -> totals.merge(key, sign * amount, Long::sum));
    }
}
