package dev.tollgate.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.Snapshot.ReplacedLease;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Holder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the room of leases that were replaced, or ended by another caller, since their holders may not have heard of that.
 * It is kept until the holder ends the query, or until the time that they were promised has run out. A holder runs only one
 * query of a line of replacements, so the line takes the most that any of them claims, and not their sum.
 */
final class ReplacedLeases {
    /** Hears of each change to what a line keeps. */
    interface Listener {
        /**
         * It may be called though nothing has changed.
         *
         * @param id the line's latest query
         * @param kept on top of that query's own claims
         * @param any false once no lease is kept for the line
         */
        void keeps(String id, Claims kept, boolean any);

        /** Just before that lease's room is given up. */
        default void drops(String id) {}
    }

    private static final class Line {
        final Predecessors replaced = new Predecessors();

        /** The latest replacement, and what it holds itself. */
        String successor = "";

        Claims successorsClaims = Claims.NONE;
        Claims successorsShares = Claims.NONE;

        /** What is reserved here on top of that, and what of it rests on standing shares. */
        Claims kept = Claims.NONE;

        Claims keptOnShare = Claims.NONE;

        /** Only {@link LevelTwoPromises} uses it. */
        long resumedUntilMs;
    }

    private final Accounts accounts;
    private final StandingShares shares;
    private final Leases leases;
    private final Map<String, HeldLease> byId = new HashMap<>();

    /** By the IDs of the replaced leases, and of their successor. */
    private final Map<String, Line> lines = new HashMap<>();

    private final NavigableSet<HeldLease> byDeadline =
            new TreeSet<>(Comparator.comparingLong(HeldLease::deadlineMs).thenComparing(HeldLease::id));

    /** By ID, as in {@link ReplacedLease#holderNames}. */
    private final Map<String, List<String>> holderNames = new HashMap<>();

    private List<String> dropped = new ArrayList<>();
    private long sumOfDigests;
    private Listener listener = (id, kept, any) -> {};

    ReplacedLeases(Snapshot snapshot, Accounts accounts, StandingShares shares, Leases leases) {
        this.accounts = accounts;
        this.shares = shares;
        this.leases = leases;
        Set<Line> all = new LinkedHashSet<>();
        for (ReplacedLease stored : snapshot.replaced()) {
            Leases.Held successor = leases.find(stored.successor());
            Line line = lines.computeIfAbsent(stored.successor(), id -> new Line());
            extend(line, stored, successor == null ? Claims.NONE : successor.claims);
            line.successorsShares = requireNonNullElse(stored.staleShares(), successorRestsOn(line));
            line.resumedUntilMs = stored.resumedUntilMs();
            all.add(line);
        }
        // Once each, since a release would find the accounts half built.
        all.forEach(this::recount);
    }

    void listen(Listener next) {
        listener = next;
    }

    void tellAll(Listener hearer) {
        allLines().forEach(line -> hearer.keeps(ReplacedLease.latestQueryOf(line.successor), line.kept, true));
    }

    int size() {
        return byDeadline.size();
    }

    long digest() {
        return sumOfDigests;
    }

    private long digestOf(HeldLease old) {
        return Digests.of(Digests.ofLease(old), Objects.hashCode(holderNames.get(old.id())));
    }

    /** Call it before the old lease is released, so that its room is never free. */
    void add(ReplacedLease old, Claims successorsClaims) {
        Line line = lines.computeIfAbsent(old.lease().id(), id -> new Line());
        if (old.hasSuccessor()) {
            listener.keeps(old.lease().id(), Claims.NONE, false);
        }
        extend(line, old, successorsClaims);
        recount(line);
    }

    /** Rests a lease that has just been granted or renewed on the standing shares, of which it may use its line's part. */
    void tryToRestOnShares(Leases.Held held) {
        Line line = lineOf(held.id);
        shares.tryToRest(held, line == null ? Claims.NONE : line.keptOnShare);
        if (line != null) {
            line.successorsShares = held.stored().onShares();
            recount(line);
        }
    }

    /** Follows a new topology. */
    void amended(Estate before) {
        if (!before.has(Capability.SHARES_BY_LINE) && accounts.estate().has(Capability.SHARES_BY_LINE)) {
            allLines().forEach(line -> {
                line.successorsShares = successorRestsOn(line);
                recountShares(line);
            });
        }
    }

    /** All that the held lease's line takes, and so all that its replacement can take over. */
    Claims roomOf(Leases.Held held) {
        Line line = lineOf(held.id);
        return line == null ? held.claims : held.claims.max(line.replaced.most());
    }

    /** Until when any of those that it replaced is promised, or 0. */
    long promisedUntilMs(Leases.Held held) {
        Line line = lineOf(held.id);
        return line == null ? 0 : line.replaced.lastDeadlineMs();
    }

    boolean hasPredecessors(Leases.Held held) {
        return lineOf(held.id) != null;
    }

    List<HeldLease> predecessorsOf(String id) {
        Line line = lineOf(id);
        return line == null
                ? List.of()
                : line.replaced.stream().takeWhile(old -> !old.id().equals(id)).toList();
    }

    /** The latest of the line that the query is in, or else its own ID. */
    String latestOf(String id) {
        Line line = lineOf(id);
        return line == null ? id : line.successor;
    }

    /** Call it before the lease's claims are released. What its predecessors shared with it is then theirs alone. */
    void ended(String id) {
        Line line = lineOf(id);
        if (line != null && line.successor.equals(id)) {
            line.successorsClaims = Claims.NONE;
            line.successorsShares = Claims.NONE;
            recount(line);
        }
    }

    /** Only for {@link LevelTwoPromises}. */
    long resumedUntilMs(String id) {
        Line line = lineOf(id);
        return line == null ? 0 : line.resumedUntilMs;
    }

    /** Only for {@link LevelTwoPromises}. */
    void raiseResumedUntil(String id, long untilMs) {
        Line line = lineOf(id);
        if (line != null) {
            line.resumedUntilMs = Math.max(line.resumedUntilMs, untilMs);
        }
    }

    @Nullable
    HeldLease find(String id) {
        return byId.get(id);
    }

    /** Whether the query's room is kept for a holder that is not known by that name. */
    boolean isAnothers(String id, String holder) {
        List<String> names = holderNames.get(id);
        if (!accounts.estate().has(Capability.KNOWN_HOLDERS)) {
            return names != null && !names.contains(holder);
        }
        return byId.containsKey(id) && !holder.equals(Holder.NO_NAME) && (names == null || !names.contains(holder));
    }

    /** Whether the query's room is kept for a holder that has a name. */
    boolean hasNamedHolder(String id) {
        HeldLease old = byId.get(id);
        List<String> names = holderNames.get(id);
        return old != null
                && (old.resumption() != null || (names != null && !names.get(0).equals(Holder.NO_NAME)));
    }

    /** Whether the query's room is kept though no query has replaced it. */
    boolean hasNoSuccessor(String id) {
        Line line = lineOf(id);
        return line != null && line.successor.equals(ReplacedLease.afterEndOf(id));
    }

    /** The holder has ended this query itself. */
    void givenUp(String id) {
        HeldLease old = find(id);
        if (old != null) {
            drop(old);
        }
    }

    void dropIf(Predicate<HeldLease> over) {
        byDeadline.stream().filter(over).toList().forEach(this::drop);
    }

    /** Each for all of its time. */
    void pinIf(Predicate<HeldLease> promisedWhole) {
        for (HeldLease old : byDeadline.stream().filter(promisedWhole).toList()) {
            HeldLease pinned = old.pinnedToItsDeadline();
            requireNonNull(lines.get(old.id())).replaced.update(pinned);
            byId.put(old.id(), pinned);
            sumOfDigests += digestOf(pinned) - digestOf(old);
            byDeadline.remove(old);
            byDeadline.add(pinned);
        }
    }

    void dropOverdue(long clockMs) {
        while (!byDeadline.isEmpty() && byDeadline.first().deadlineMs() <= clockMs) {
            drop(byDeadline.first());
        }
    }

    /** The IDs whose room has been given up since the last call. */
    List<String> takeDropped() {
        List<String> taken = dropped;
        dropped = new ArrayList<>(0);
        return taken;
    }

    /** Each line's, oldest first. */
    List<ReplacedLease> stored() {
        return allLines().flatMap(this::stored).toList();
    }

    private Stream<ReplacedLease> stored(Line line) {
        // A lease only ever comes on to more shares.
        Claims stale = successorRestsOn(line).less(line.successorsShares).size() > 0 ? line.successorsShares : null;
        return line.replaced.stream()
                .map(old ->
                        new ReplacedLease(old, line.successor, line.resumedUntilMs, holderNames.get(old.id()), stale));
    }

    private Stream<Line> allLines() {
        return byDeadline.stream()
                .map(old -> requireNonNull(lines.get(old.id())))
                .distinct();
    }

    private Claims successorRestsOn(Line line) {
        Leases.Held successor = leases.find(line.successor);
        return successor == null ? Claims.NONE : successor.stored().onShares();
    }

    private @Nullable Line lineOf(String id) {
        return lines.isEmpty() ? null : lines.get(id);
    }

    private void extend(Line line, ReplacedLease added, Claims successorsClaims) {
        HeldLease old = added.lease();
        String successor = added.successor();
        if (added.holderNames() != null) {
            holderNames.put(old.id(), added.holderNames());
        }
        line.replaced.add(old);
        line.successor = successor;
        line.successorsClaims = successorsClaims;
        line.successorsShares = Claims.NONE;
        lines.put(old.id(), line);
        lines.put(successor, line);
        byId.put(old.id(), old);
        sumOfDigests += digestOf(old);
        byDeadline.add(old);
    }

    private void drop(HeldLease old) {
        listener.drops(old.id());
        Line line = requireNonNull(lines.remove(old.id()));
        line.replaced.remove(old);
        byId.remove(old.id());
        sumOfDigests -= digestOf(old);
        byDeadline.remove(old);
        holderNames.remove(old.id());
        dropped.add(old.id());
        recount(line);
        if (line.replaced.isEmpty()) {
            lines.remove(line.successor);
        }
    }

    private void recount(Line line) {
        Claims before = line.kept;
        line.kept = line.replaced.most().less(line.successorsClaims);
        accounts.reserve(line.kept);
        accounts.release(before);
        listener.keeps(ReplacedLease.latestQueryOf(line.successor), line.kept, !line.replaced.isEmpty());
        recountShares(line);
    }

    private void recountShares(Line line) {
        shares.count(line.keptOnShare, -1);
        line.keptOnShare = line.replaced.mostOnShares().less(line.successorsShares);
        shares.count(line.keptOnShare, 1);
    }
}
