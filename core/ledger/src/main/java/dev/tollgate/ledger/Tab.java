package dev.tollgate.ledger;

import dev.tollgate.model.CoreHours;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Query;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The core-hours of one line of replacements, for as long as any of its queries holds room. It is a stored format. Amounts are
 * millicore-seconds.
 *
 * @param id that of the line's latest query
 * @param budgets the names of those that it was admitted under. No other is charged for it, or stops it.
 * @param dueAt when it is next counted
 */
public record Tab(
        String id, List<String> budgets, Room room, Prepaid prepaid, Cover cover, RunTime countedAt, RunTime dueAt) {
    /**
     * What the line holds, in millicores.
     *
     * @param reserved by its latest query
     * @param fullSpeed the most that that query can use, with spare
     * @param kept on top of {@code reserved}, for queries that have ended while their holders may still run
     * @param keepsAny whether there are such queries
     */
    public record Room(boolean live, long reserved, long fullSpeed, long kept, boolean keepsAny) {
        static Room ofLive(long reserved, long fullSpeed) {
            return new Room(true, reserved, fullSpeed, 0, false);
        }

        Room ended() {
            return new Room(false, 0, 0, kept, keepsAny);
        }

        Room keeping(long millicores, boolean any) {
            return new Room(live, reserved, fullSpeed, millicores, any);
        }

        /** The most that it can be charged for at once. */
        long most() {
            return Math.max(reserved, fullSpeed) + kept;
        }

        long mostUsedIn(long ms) {
            return (long) (most() * (ms / 1e3));
        }
    }

    /**
     * What has been paid and not used.
     *
     * @param deposit see {@link CoreHours#deposit}. Nothing is charged to it before the line ends.
     * @param pledged set aside for long promises to replaced queries, so that a successor that adds room cannot use it up
     * @param refundable how much was paid to {@code paidTo} on {@code day}
     * @param day the last in which that can have been paid
     */
    public record Prepaid(long left, long deposit, long pledged, long refundable, List<Integer> paidTo, long day) {
        Prepaid with(long newLeft, long newPledged) {
            return new Prepaid(newLeft, deposit, newPledged, refundable, paidTo, day);
        }

        /** With at least that much set aside, or else all of it. The deposit is taken last. */
        Prepaid pledging(long amount) {
            long lacking = Math.max(0, amount - pledged);
            long ofLeft = Math.min(left, lacking);
            long ofDeposit = Math.min(deposit, lacking - ofLeft);
            return new Prepaid(
                    left - ofLeft, deposit - ofDeposit, pledged + ofLeft + ofDeposit, refundable, paidTo, day);
        }

        /** With nothing set aside. What was, and has not been given back, fills the deposit first. */
        Prepaid unpledged(long givenBack, long fullDeposit) {
            long rest = pledged - givenBack;
            long toDeposit = Math.min(rest, Math.max(0, fullDeposit - deposit));
            return new Prepaid(left + rest - toDeposit, deposit + toDeposit, 0, refundable - givenBack, paidTo, day);
        }

        Prepaid paidBy(long latestDay) {
            return new Prepaid(left, deposit, pledged, refundable, paidTo, latestDay);
        }
    }

    /**
     * How far the latest query may be promised.
     *
     * @param promisedUntilMs the lease time by which every such promise so far has run out
     * @param longLease whether any query of the line had a lease above {@link CoreHours#CREDIT_MS}
     * @param stoppedBy the budget that it has run out of, if any
     */
    public record Cover(
            RunTime until,
            long promisedUntilMs,
            boolean longLease,
            @Nullable String stoppedBy) {
        Cover stoppedBy(String budget) {
            return new Cover(until, promisedUntilMs, longLease, budget);
        }
    }

    /**
     * What a replacement pays at its admission. One with no more cores goes on where the old query was, and pays as that would
     * have. A larger one pays as a new query does, less what the old one would get back if it were cancelled.
     *
     * @param tab the old query's, if it has one
     * @param isOwed whether the cell owes some of that budget, which would take the refund
     */
    public static long dueFrom(
            Query next, @Nullable Run old, @Nullable Tab tab, Estate estate, Predicate<String> isOwed, RunTime now) {
        List<String> budgets = TenantClaims.coreHourBudgets(estate, next.tenant());
        if (budgets.isEmpty() || !grows(next, old)) {
            return 0;
        }
        long credit = tab != null
                        && tab.budgets.equals(budgets)
                        && !tab.cover.longLease
                        && budgets.stream().noneMatch(isOwed)
                ? Math.max(0, tab.prepaid.left - tab.reservedUntil(now))
                : 0;
        return Math.max(0, Math.max(1, CoreHours.inAdvance(next, estate)) - credit);
    }

    static boolean grows(Query next, @Nullable Run old) {
        return Math.round(next.cores() * 1000) > (old == null ? 0 : Math.round(old.cores() * 1000));
    }

    /** What its room has used since it was counted. */
    long reservedUntil(RunTime now) {
        return (long) ((room.reserved + room.kept) * (now.msSince(countedAt) / 1e3));
    }

    /** How long what is left would last at full speed. */
    long prepaidMs() {
        return msFor(prepaid.left);
    }

    long depositMs() {
        return prepaid.deposit == 0 ? 0 : msFor(prepaid.deposit);
    }

    private long msFor(long amount) {
        long millicores = room.most();
        return millicores == 0 ? RunTime.NEVER.ms() : (long) Math.min(1e15, 1e3 * amount / millicores);
    }

    /** It holds only what has been paid, is never counted, and lasts until that replaced lease is given up. */
    Tab setAsideFor(String replaced) {
        return new Tab(
                idAsideFor(replaced),
                budgets,
                new Room(false, 0, 0, 0, true),
                prepaid,
                cover,
                countedAt,
                RunTime.NEVER);
    }

    /** No query's ID has a space. */
    static String idAsideFor(String replaced) {
        return "aside for " + replaced;
    }

    Tab with(Room next) {
        return new Tab(id, budgets, next, prepaid, cover, countedAt, dueAt);
    }

    Tab with(Prepaid next) {
        return new Tab(id, budgets, room, next, cover, countedAt, dueAt);
    }

    Tab with(Cover next) {
        return new Tab(id, budgets, room, prepaid, next, countedAt, dueAt);
    }

    Tab under(List<String> next) {
        return new Tab(id, next, room, prepaid, cover, countedAt, dueAt);
    }

    Tab countedAt(RunTime now) {
        return new Tab(id, budgets, room, prepaid, cover, now, dueAt);
    }

    Tab dueAt(RunTime next) {
        return new Tab(id, budgets, room, prepaid, cover, countedAt, next);
    }

    long digest() {
        return Digests.of(
                31L * id.hashCode() + budgets.hashCode(),
                Digests.of(room.live ? 1 : 0, room.reserved, room.fullSpeed, room.kept, room.keepsAny ? 1 : 0),
                Digests.of(
                        prepaid.left,
                        prepaid.deposit,
                        prepaid.pledged,
                        prepaid.refundable,
                        prepaid.paidTo.hashCode(),
                        prepaid.day),
                Digests.of(
                        cover.until.ms(),
                        cover.promisedUntilMs,
                        cover.longLease ? 1 : 0,
                        Objects.hashCode(cover.stoppedBy)),
                countedAt.ms(),
                dueAt.ms());
    }
}
