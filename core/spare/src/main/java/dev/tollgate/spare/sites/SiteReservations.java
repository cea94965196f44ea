package dev.tollgate.spare.sites;

import dev.tollgate.spare.sites.SpareMessage.AgedReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What all cells have reserved at a site, by the latest report of each. A cell that cannot probe the site
 * admits nothing there, so through an election its last figures stand.
 */
final class SiteReservations {
    /** A cell that has missed this many probes may be gone for good, and its owner's figure for it is used instead. */
    private static final long STALE = 3_000_000;

    /** No message is this late, so such a report counts even if its epoch is lower, as after a cell's recovery. */
    private static final long SUPERSEDED = 10_000_000;

    private record Heard(CellReservations report, long at) {}

    private final Map<Integer, Heard> byCell = new TreeMap<>();

    /** Returns whether it is the cell's latest. */
    boolean hear(CellReservations report, long at) {
        Heard known = byCell.get(report.cell());
        boolean latest = known == null
                || (Math.abs(at - known.at) > SUPERSEDED
                        ? at > known.at && !report.equals(known.report)
                        : report.follows(known.report));
        if (latest) {
            byCell.put(report.cell(), new Heard(report, at));
        }
        return latest;
    }

    List<AgedReport> reports(long now) {
        return byCell.values().stream()
                .map(heard -> new AgedReport(heard.report, now - heard.at))
                .toList();
    }

    boolean isEmpty() {
        return byCell.isEmpty();
    }

    boolean hasOwner() {
        return owner() != null;
    }

    /** Empty until the site's owner has reported. */
    Map<String, Long> capacities() {
        Heard owner = owner();
        return owner == null || owner.report.asOwner() == null
                ? Map.of()
                : owner.report.asOwner().capacity();
    }

    Map<String, Long> idleGuarantees() {
        Heard owner = owner();
        return owner == null || owner.report.asOwner() == null
                ? Map.of()
                : owner.report.asOwner().idleGuarantees();
    }

    /** {@code hearsEveryProbe} is false while a probe could reach another agent without this one learning of it. */
    long reserved(String resource, boolean hearsEveryProbe) {
        Heard owner = owner();
        if (owner == null || owner.report.asOwner() == null) {
            return 0;
        }
        CellReservations.Owner view = owner.report.asOwner();
        List<Heard> others = byCell.values().stream()
                .filter(heard -> heard.report.cell() != owner.report.cell() && heard.at >= owner.at - STALE)
                .toList();
        long reported = others.stream()
                .mapToLong(heard -> heard.report.reserved().getOrDefault(resource, 0L))
                .sum();
        boolean complete = hearsEveryProbe && others.size() + 1 >= view.cells();
        long gossiped = complete ? 0 : view.usedByOthers().getOrDefault(resource, 0L);
        return owner.report.reserved().getOrDefault(resource, 0L) + Math.max(reported, gossiped);
    }

    /** A site that has moved has a former owner too, whose last report may still say so. */
    private @Nullable Heard owner() {
        Heard latest = null;
        for (Heard heard : byCell.values()) {
            if (heard.report.asOwner() != null && (latest == null || heard.at > latest.at)) {
                latest = heard;
            }
        }
        return latest;
    }
}
