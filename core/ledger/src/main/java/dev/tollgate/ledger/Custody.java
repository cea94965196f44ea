package dev.tollgate.ledger;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Ownership;
import dev.tollgate.model.Resource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a cell has been given by the configuration, but may not use yet. A stored format, and never changed in place. A
 * version can be lost with the cells that have it, and its new names be given to others. So a new site's IDs, and new
 * sites and links, are used only once they are settled: every other cell knows of them.
 *
 * @param withheld by resource: all of it until it is settled, and then what may be in use under its former indexes
 * @param inheritedAtMs by resource, the lease time at which it came to this cell
 * @param closings by move, whoever its heir is. There are none before {@link FeatureLevel#TWO}.
 */
public record Custody(
        int settledSites, int settledResources, long[] withheld, long[] inheritedAtMs, List<Closing> closings) {
    /** More than any capacity, yet safe to add to. */
    public static final long EVERYTHING = 1L << 56;

    /**
     * What this cell knows of an index that a move has closed.
     *
     * @param sinceMs the lease time at which it logged the move in this form, with the operator's latest word
     * @param vacated the cells that have said that they hold nothing under it. They cannot take more.
     * @param formerOwnerHolds the most that the former owner's own queries hold, or null if that is not logged
     * @param billedUntilMs for a budget, the latest date of any cell's bill, or null if that is not logged
     */
    public record Closing(
            long sinceMs,
            Ownership.Move move,
            List<Integer> vacated,
            boolean drained,
            @Nullable Long formerOwnerHolds,
            @Nullable Long billedUntilMs) {
        /** The lease time by which that fenced cell's queries have ended. */
        public long runOutAtMs(int fenced, Fences fences) {
            return Fences.runOutAtMs(Math.max(fences.atMs()[fenced], sinceMs), move.leasesEndInS(fenced));
        }
    }

    public Custody {
        closings = requireNonNullElse(closings, List.of());
    }

    static Custody founding(Estate estate, int cell) {
        return allSettled(estate).inheriting(estate, cell, 0, 0).closing(estate, 0);
    }

    /** Null if this cell did not note when it logged the move. */
    public @Nullable Closing closingOf(int number, Estate estate, int cell) {
        if (number < closings.size()) {
            return closings.get(number);
        }
        Ownership.Move move = estate.moves().get(number);
        return estate.resource(move.to()).owner() == cell && move.to() < inheritedAtMs.length
                ? new Closing(inheritedAtMs[move.to()], move, List.of(), false, null, null)
                : null;
    }

    /** Whether nothing is in use under that closed index any more. */
    public boolean isDrained(int closed) {
        return closings.stream().anyMatch(closing -> closing.drained && closing.move.from() == closed);
    }

    public long withheld(int resource) {
        return resource < withheld.length ? withheld[resource] : 0;
    }

    /** The level rises only once every cell has the version before. A new quota must not stop its tenant meanwhile. */
    Custody amended(Estate before, Estate after, int cell, long clockMs) {
        if (!after.has(Capability.WITHHELD_RESOURCES) || after.cellCount() == 1) {
            return allSettled(after);
        }
        Custody known = before.has(Capability.WITHHELD_RESOURCES) ? this : allSettled(before);
        long[] amounts = Arrays.copyOf(known.withheld, after.resourceCount());
        IntStream.range(before.resourceCount(), amounts.length)
                .filter(index -> after.resource(index).owner() == cell
                        && after.resource(index).kind() != Resource.Kind.QUOTA)
                .forEach(index -> amounts[index] = EVERYTHING);
        return new Custody(known.settledSites, known.settledResources, amounts, inheritedAtMs, closings)
                .inheriting(after, cell, before.resourceCount(), clockMs)
                .closing(after, clockMs);
    }

    Custody settling(Estate estate, int sites, int resources) {
        long[] amounts = withheld.clone();
        IntStream.range(settledResources, Math.min(resources, amounts.length))
                .filter(index -> !estate.inherited(index))
                .forEach(index -> amounts[index] = 0);
        return new Custody(
                Math.max(settledSites, sites), Math.max(settledResources, resources), amounts, inheritedAtMs, closings);
    }

    Custody withholdingAtMost(int resource, long amount) {
        long[] lowered = withheld.clone();
        lowered[resource] = Math.min(lowered[resource], amount);
        return new Custody(settledSites, settledResources, lowered, inheritedAtMs, closings);
    }

    Custody drained(int move) {
        return changing(List.of(move), old -> new Closing(old.sinceMs, old.move, List.of(), true, null, null));
    }

    Custody heldByTheFormerOwner(int move, long amount) {
        return changing(
                List.of(move),
                old -> new Closing(old.sinceMs, old.move, old.vacated, old.drained, amount, old.billedUntilMs));
    }

    Custody billedUntil(int move, long dateMs) {
        return changing(
                List.of(move),
                old -> new Closing(old.sinceMs, old.move, old.vacated, old.drained, old.formerOwnerHolds, dateMs));
    }

    Custody vacatedBy(int cell, List<Integer> moves) {
        return changing(
                moves,
                old -> new Closing(
                        old.sinceMs,
                        old.move,
                        Stream.concat(old.vacated.stream(), Stream.of(cell)).toList(),
                        old.drained,
                        old.formerOwnerHolds,
                        old.billedUntilMs));
    }

    private Custody changing(List<Integer> moves, UnaryOperator<Closing> change) {
        List<Closing> changed = new ArrayList<>(closings);
        moves.forEach(move -> changed.set(move, change.apply(closings.get(move))));
        return new Custody(settledSites, settledResources, withheld, inheritedAtMs, changed);
    }

    /** Notes the new moves, and counts a wait that the operator has shortened from now. */
    private Custody closing(Estate estate, long clockMs) {
        if (!estate.has(Capability.TOPOLOGY_HISTORY)) {
            return this;
        }
        List<Closing> all = new ArrayList<>();
        for (Ownership.Move move : estate.moves()) {
            Closing known = all.size() < closings.size() ? closings.get(all.size()) : null;
            all.add(
                    known != null && (known.drained || known.move.equals(move))
                            ? known
                            : new Closing(
                                    clockMs,
                                    move,
                                    known == null ? List.of() : known.vacated,
                                    false,
                                    known == null ? null : known.formerOwnerHolds,
                                    known == null ? null : known.billedUntilMs));
        }
        return new Custody(settledSites, settledResources, withheld, inheritedAtMs, all);
    }

    private static Custody allSettled(Estate estate) {
        return new Custody(estate.siteCount(), estate.resourceCount(), new long[0], new long[0], List.of());
    }

    private Custody inheriting(Estate estate, int cell, int firstNew, long clockMs) {
        if (estate.moves().isEmpty()) {
            return this;
        }
        long[] amounts = Arrays.copyOf(withheld, estate.resourceCount());
        long[] times = Arrays.copyOf(inheritedAtMs, estate.resourceCount());
        for (Ownership.Move move : estate.moves()) {
            amounts[move.from()] = 0;
            if (move.to() >= firstNew && estate.resource(move.to()).owner() == cell) {
                amounts[move.to()] = EVERYTHING;
                times[move.to()] = clockMs;
            }
        }
        return new Custody(settledSites, settledResources, amounts, times, closings);
    }
}
