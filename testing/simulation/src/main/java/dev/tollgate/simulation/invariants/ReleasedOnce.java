package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.audit.FullSpeed;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.DateBounds;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Capability;
import dev.tollgate.model.CoreHours;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.KeptCores;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TenantLimit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Promise 3: only a live admission is released, and a cell's books always hold just what its live admissions do, and
 * its bills of the current period. One that has ended may stay in them for as long as {@link Lines} keeps it.
 */
public final class ReleasedOnce implements Invariant {
    /** The last period's bills stay for a minute, and dates may differ by as much again. */
    private static final long BILLS_LINGER_MS = 120_000;

    /** By resource. Events do not say which pool gave a site's cores, so all of a site's pools are one {@link Pools}. */
    private record Held(Map<Object, Long> amounts) {}

    /** The room is that of the old query, and of those that are still kept for its holder. */
    private record Takeover(Event.Admit admit, Held next, List<Held> room, Estate estate) {}

    /** Events do not say how an admission is divided among {@link KeptCores}, so that is read from its lease, and checked. */
    private record Undivided(Event.Admit admit, Held held, Estate estate) {}

    private record Pools(int site) {}

    /**
     * One admission's or claim's bill on one budget.
     *
     * @param latestMs the ledger may count it until then. That is the least of the latest dates that were proven since.
     *     Before any was, it is the highest date on a batch, since that may have gone back over midnight.
     */
    private record Bill(int budget, BillingPeriod period, long amount, long dateMs, long latestMs) {
        Bill madeBy(long provenMs) {
            return latestMs <= provenMs ? this : new Bill(budget, period, amount, dateMs, provenMs);
        }
    }

    private static final class Books {
        final Map<String, Held> live = new HashMap<>();

        final List<Undivided> undivided = new ArrayList<>();
        final List<Takeover> takeovers = new ArrayList<>();
        final Map<String, Held> ended = new HashMap<>();
        final List<Bill> bills = new ArrayList<>();
        long highestDateMs;
        final Map<Object, Long> reserved = new HashMap<>();
    }

    private final Capacities capacities;
    private final Dates dates;
    private final Bills bills;
    private final Lines lines;
    private final Map<Integer, Books> byCell = new HashMap<>();

    ReleasedOnce(Capacities capacities, Bills bills, Dates dates, Lines lines) {
        this.lines = lines;
        this.capacities = capacities;
        this.dates = dates;
        this.bills = bills;
    }

    @Override
    public void recorded(int cell, Event event) {
        Books books = byCell.computeIfAbsent(cell, first -> new Books());
        Bills.Bill bill = bills.of(cell, event);
        bill.byBudget()
                .forEach((budget, amount) -> books.bills.add(new Bill(
                        capacities.estateOf(cell).resourceIndex(budget),
                        requireNonNull(BillingPeriod.of(budget)),
                        amount,
                        dates.msOf(bill.name()),
                        capacities.estateOf(cell).has(Capability.PROVEN_DAYS)
                                ? DateBounds.UNKNOWN.latestMs()
                                : books.highestDateMs)));
        if (event instanceof Event.Admit admit) {
            Estate estate = capacities.estateOf(cell);
            Held held = held(admit, estate);
            Held old = books.ended.get(admit.query().replaces());
            if (old != null && admit.onlyShrinks()) {
                keepOnlyLimitsOf(old, held, estate);
            }
            books.live.put(admit.id(), held);
            add(books.reserved, held, 1);
            books.undivided.add(new Undivided(admit, held, estate));
            if (old != null) {
                List<Held> room = lines.roomOf(requireNonNull(admit.query().replaces())).stream()
                        .map(books.ended::get)
                        .filter(Objects::nonNull)
                        .toList();
                books.takeovers.add(new Takeover(admit, held, room, estate));
            }
        } else if (event instanceof Event.Release release) {
            Held held = books.live.remove(release.id());
            if (held == null) {
                throw new Violation(this, release.id() + " was released while it held nothing");
            }
            books.ended.put(release.id(), held);
            add(books.reserved, held, -1);
        }
    }

    @Override
    public void committed(int cell, Applied applied) {
        LedgerView view = applied.books();
        Books books = requireNonNull(byCell.get(cell));
        books.undivided.forEach(admitted -> divide(books, admitted, applied));
        books.undivided.clear();
        books.takeovers.forEach(takeover -> carryOver(books, takeover));
        books.takeovers.clear();
        books.ended.keySet().removeIf(id -> !lines.isKept(id));

        Map<Object, Long> least = new HashMap<>(books.reserved);
        Map<Object, Long> most = new HashMap<>(books.reserved);
        books.ended.values().forEach(replaced -> add(most, replaced, 1));
        long dateMs = dates.committedMs(cell);
        books.highestDateMs = Math.max(books.highestDateMs, dateMs);
        DateBounds proven = dates.provenIn(cell);
        long earliestMs = proven == null ? dateMs : proven.earliestMs();
        books.bills.replaceAll(bill -> proven == null ? bill : bill.madeBy(proven.latestMs()));
        for (Bill bill : books.bills) {
            long period = bill.period.at(earliestMs);
            boolean counts = bill.period.at(dateMs) <= bill.period.at(bill.dateMs);
            boolean isGone = !counts
                    && period > bill.period.at(bill.latestMs)
                    && bill.period.at(earliestMs - BILLS_LINGER_MS) == period;
            least.merge(bill.budget, counts ? bill.amount : 0, Long::sum);
            most.merge(bill.budget, isGone ? 0 : bill.amount, Long::sum);
        }
        Map<Object, Long> actual = new HashMap<>();
        most.keySet().forEach(key -> actual.put(key, 0L));
        for (int index = 0; index < view.estate().resourceCount(); index++) {
            // No event says what is paid or refunded of core-hours. CoreHoursAreCharged checks those.
            if (view.reserved(index) != 0
                    && !CoreHours.isBudget(view.estate().resource(index).name())) {
                Resource resource = view.estate().resource(index);
                actual.merge(resource.isPool() ? new Pools(resource.from()) : index, view.reserved(index), Long::sum);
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

    private void divide(Books books, Undivided admitted, Applied applied) {
        Event.Admit admit = admitted.admit;
        Estate estate = admitted.estate;
        Claims claims = applied.held().stream()
                .filter(lease -> lease.id().equals(admit.id()))
                .findFirst()
                .orElseThrow(() -> new Violation(this, admit.id() + " was admitted with no lease"))
                .claims()
                .afterMoves(estate);
        Held parts = new Held(new HashMap<>());
        for (int index : claims.resources()) {
            String name = estate.resource(index).name();
            if (KeptCores.isKept(name) || KeptCores.isRest(name)) {
                parts.amounts.put(index, claims.amountOf(index));
            }
        }
        checkParts(admit, parts, books.ended.get(admit.query().replaces()), estate);
        admitted.held.amounts.putAll(parts.amounts);
        add(books.reserved, parts, books.live.containsKey(admit.id()) ? 1 : 0);
    }

    /** In each divided quota, the parts add up to the query's cores. A shrink only keeps what it had of each. */
    private void checkParts(Event.Admit admit, Held parts, @Nullable Held old, Estate estate) {
        long cores = FullSpeed.coreQuota(admit.query(), admit.decision().placement());
        if (old != null && admit.onlyShrinks()) {
            Map<Object, Long> before = afterMoves(old, estate);
            if (parts.amounts.entrySet().stream()
                    .anyMatch(part -> part.getValue() > Math.min(cores, before.getOrDefault(part.getKey(), 0L)))) {
                throw new Violation(this, admit.id() + " shrinks, and keeps too much of a divided quota: " + parts);
            }
            return;
        }
        long kept = 0;
        for (TenantLimit level : Holdings.levelsOf(admit.query().tenant(), estate.topology())) {
            int rest = estate.resourceIndex(KeptCores.restOf(level.name()));
            if (rest != Estate.NONE && !estate.isLifted(rest) && kept + parts.amounts.getOrDefault(rest, 0L) != cores) {
                throw new Violation(
                        this,
                        "%s has %d millicores under %s, and holds %s"
                                .formatted(admit.id(), cores, level.name(), parts));
            }
            kept += parts.amounts.getOrDefault(estate.resourceIndex(KeptCores.keptFor(level.name())), 0L);
        }
    }

    private static Map<Object, Long> afterMoves(Held held, Estate estate) {
        Map<Object, Long> amounts = new HashMap<>();
        held.amounts.forEach((key, amount) -> amounts.merge(
                key instanceof Integer index ? (Object) estate.successor(index) : key, amount, Long::sum));
        return amounts;
    }

    /** Of a resource that has moved, a replacement may keep under the closed index what its predecessors held there. */
    private void carryOver(Books books, Takeover takeover) {
        Held next = takeover.next;
        int sign = books.live.containsKey(takeover.admit.id()) ? 1 : 0;
        add(books.reserved, next, -sign);
        requireNonNullElse(takeover.admit.carried(), Map.<String, Long>of()).forEach((name, carried) -> {
            int index = takeover.estate.resourceIndex(name);
            long left = next.amounts.merge(takeover.estate.successor(index), -carried, Long::sum);
            if (left < 0 || takeover.room.stream().allMatch(old -> carried > old.amounts.getOrDefault(index, 0L))) {
                throw new Violation(this, takeover.admit.id() + " carries over more than it needs, or than was held");
            }
            next.amounts.put(index, carried);
        });
        add(books.reserved, next, sign);
    }

    /** A shrink takes no more of a quota or of a site's pools than the old query held, whatever the estate now has. */
    private static void keepOnlyLimitsOf(Held old, Held next, Estate estate) {
        Map<Object, Long> before = afterMoves(old, estate);
        next.amounts.keySet().removeIf(Pools.class::isInstance);
        next.amounts.replaceAll((key, amount) -> estate.resource((Integer) key).isTenantQuota()
                ? Math.min(amount, before.getOrDefault(key, 0L))
                : amount);
        before.forEach((key, amount) -> {
            if (key instanceof Pools pools) {
                next.amounts.put(key, Math.min(amount, next.amounts.getOrDefault(estate.compute(pools.site), 0L)));
            }
        });
    }

    private static Held held(Event.Admit admit, Estate estate) {
        Map<Object, Long> amounts = new HashMap<>();
        Holdings.of(admit, estate.charter()).forEach((name, amount) -> {
            amounts.put(estate.resourceIndex(name), amount);
            if (!Holdings.guaranteesAt(name, estate.topology()).isEmpty()) {
                amounts.put(new Pools(estate.siteIndex(name)), amount);
            }
        });
        return new Held(amounts);
    }

    private static void add(Map<Object, Long> totals, Held held, int sign) {
        held.amounts.forEach((key, amount) -> totals.merge(key, sign * amount, Long::sum));
    }
}
