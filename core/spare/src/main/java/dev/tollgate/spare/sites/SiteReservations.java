package dev.tollgate.spare.sites;

import dev.tollgate.spare.sites.SpareMessage.AgedReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What all cells have reserved at a site, by their reports. A cell that cannot probe the site admits nothing there, so
 * through an election its last figures stand.
 *
 * <p>Spare is given out beside all that may be {@link #reserved}. A stop cannot be undone, so work that cannot slow yields
 * only to what is {@link #made}, or has been {@link #heldSince} some time.
 */
final class SiteReservations {
    /** A cell that has missed this many probes may be gone for good, and its owner's figure for it is used instead. */
    private static final long STALE = 3_000_000;

    /** No message is this late, so such a report counts even if its epoch is lower, as after a cell's recovery. */
    private static final long SUPERSEDED = 10_000_000;

    private final Map<Integer, RecentReports> byCell = new TreeMap<>();

    /** Returns whether it is the cell's latest. */
    boolean hear(CellReservations report, long at) {
        RecentReports known = byCell.get(report.cell());
        if (known == null) {
            byCell.put(report.cell(), new RecentReports(report, at));
            return true;
        }
        boolean latest = Math.abs(at - known.heardAt()) > SUPERSEDED
                ? at > known.heardAt() && !report.equals(known.latest())
                : report.follows(known.latest());
        if (latest) {
            known.add(report, at);
        }
        return latest;
    }

    List<AgedReport> reports(long now) {
        return byCell.values().stream()
                .map(cell -> new AgedReport(cell.latest(), now - cell.heardAt()))
                .toList();
    }

    boolean isEmpty() {
        return byCell.isEmpty();
    }

    /**
     * Until when the agent may go by the owner's figures. A stray report may be a late one, and older than what the agent
     * knew before a restart. So they stand through a silence only if the owner has been heard steadily.
     */
    long trustedUntil() {
        RecentReports owner = owner();
        if (owner == null) {
            return SpareTimes.LONG_AGO;
        }
        return owner.haveComeSteadily() ? Long.MAX_VALUE : owner.heardAt() + SpareTimes.TAKE_BACK;
    }

    /** Empty until the site's owner has reported. */
    Map<String, Long> capacities() {
        CellReservations.Owner view = ownersView();
        return view == null ? Map.of() : view.capacity();
    }

    Map<String, Long> idleGuarantees() {
        CellReservations.Owner view = ownersView();
        return view == null ? Map.of() : view.idleGuarantees();
    }

    /** {@code hearsEveryProbe} is false while a probe could reach another agent without this one learning of it. */
    long reserved(String resource, boolean hearsEveryProbe) {
        CellReservations.Owner view = ownersView();
        return view == null
                ? 0
                : sum(
                        cell -> cell.latest().reserved(resource),
                        view.usedByOthers().getOrDefault(resource, 0L),
                        hearsEveryProbe);
    }

    /** The most that one cell has committed. Two cells' figures are of different moments, and may never have held together. */
    long made(String resource) {
        RecentReports owner = owner();
        return byCell.values().stream()
                .filter(cell -> owner != null && isFresh(cell, owner))
                .mapToLong(cell -> cell.latest().made(resource))
                .max()
                .orElse(0);
    }

    /** The most that can still be held of what had been admitted by that time. */
    long heldSince(String resource, long time, boolean hearsEveryProbe) {
        RecentReports owner = owner();
        if (owner == null) {
            return 0;
        }
        ToLongFunction<RecentReports> held = cell -> cell.heldSince(resource, time);
        long bound = sum(held, owner.leastSince(time, report -> gossiped(report, resource, true)), hearsEveryProbe);
        if (!hearsEveryProbe || byCell.size() < cellCount()) {
            return bound;
        }
        // Each cell's own last word, however old, is better than what the owner supposes of it.
        long own = held.applyAsLong(owner);
        long ofOthers = byCell.values().stream().mapToLong(held).sum() - own;
        return Math.min(
                bound, own + Math.max(ofOthers, owner.leastSince(time, report -> gossiped(report, resource, false))));
    }

    private long sum(ToLongFunction<RecentReports> figure, long gossiped, boolean hearsEveryProbe) {
        RecentReports owner = owner();
        if (owner == null) {
            return 0;
        }
        List<RecentReports> others = byCell.values().stream()
                .filter(cell -> cell != owner && isFresh(cell, owner))
                .toList();
        boolean complete = hearsEveryProbe && others.size() + 1 >= cellCount();
        return figure.applyAsLong(owner)
                + Math.max(others.stream().mapToLong(figure).sum(), complete ? 0 : gossiped);
    }

    /** A report from before the cell owned the site sets no bound. */
    private static long gossiped(CellReservations report, String resource, boolean withSupposed) {
        CellReservations.Owner view = report.asOwner();
        return view == null
                ? Long.MAX_VALUE
                : view.usedByOthers().getOrDefault(resource, 0L)
                        - (withSupposed ? 0 : view.supposed().getOrDefault(resource, 0L));
    }

    private static boolean isFresh(RecentReports cell, RecentReports owner) {
        return cell.heardAt() >= owner.heardAt() - STALE;
    }

    private int cellCount() {
        CellReservations.Owner view = ownersView();
        return view == null ? 0 : view.cells();
    }

    private CellReservations.@Nullable Owner ownersView() {
        RecentReports owner = owner();
        return owner == null ? null : owner.latest().asOwner();
    }

    /** A site that has moved has a former owner too, whose last report may still say so. */
    private @Nullable RecentReports owner() {
        RecentReports latest = null;
        for (RecentReports cell : byCell.values()) {
            if (cell.latest().asOwner() != null && (latest == null || cell.heardAt() > latest.heardAt())) {
                latest = cell;
            }
        }
        return latest;
    }
}
