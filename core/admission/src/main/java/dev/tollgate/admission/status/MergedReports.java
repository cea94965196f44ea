package dev.tollgate.admission.status;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.CapacityView;
import dev.tollgate.model.CapacityView.CellView;
import dev.tollgate.model.CapacityView.Figures;
import dev.tollgate.model.CapacityView.LoanView;
import dev.tollgate.model.CapacityView.ReplicaView;
import dev.tollgate.model.CapacityView.ResourceView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes the capacity view from the reports of the cells that answered, and marks what those cannot know. */
final class MergedReports {
    /** The cell that heard from a silent one most recently. */
    private record Witness(CellReport report, long quietMs) {}

    private final Estate estate;
    private final List<CellReport> reports;
    private final Map<Integer, CellReport> byCell = new HashMap<>();
    private final Map<Integer, Witness> witnesses = new HashMap<>();
    private final List<LoanView> loans = new ArrayList<>();
    private final List<LoanView> strandedLoans = new ArrayList<>();
    private final long waitedMs;
    private final long[] lentOut;
    private final long[] stranded;

    MergedReports(Estate estate, List<CellReport> reports, long waitedMs) {
        this.estate = estate;
        this.reports = reports;
        this.waitedMs = waitedMs;
        lentOut = new long[estate.resourceCount()];
        stranded = new long[estate.resourceCount()];
        reports.forEach(report -> byCell.put(report.cell(), report));
        for (CellReport report : reports) {
            report.loans().forEach(loan -> addLoanOut(report, loan));
            addLoansFromSilentOwners(report);
            for (CellReport.Contact peer : report.peers()) {
                if (peer.everHeard()) {
                    witnesses.merge(
                            peer.cell(),
                            new Witness(report, peer.quietMs() + waitedMs),
                            (one, other) -> one.quietMs <= other.quietMs ? one : other);
                }
            }
        }
    }

    CapacityView view() {
        List<CellView> cells =
                IntStream.range(0, estate.cellCount()).mapToObj(this::cell).toList();
        return new CapacityView(
                IntStream.range(0, estate.resourceCount())
                        .filter(this::isShown)
                        .mapToObj(this::resource)
                        .toList(),
                cells,
                loans,
                Problems.ofEstate(estate, cells, reports, strandedLoans));
    }

    /** What has moved is counted by its heir, as withheld. A limit that was removed stays in the estate for ever. */
    private boolean isShown(int resource) {
        return estate.isOpen(resource) && !estate.isLifted(resource);
    }

    private void addLoanOut(CellReport owner, LoanView loan) {
        int resource = estate.resourceIndex(loan.resource());
        if (resource != Estate.NONE && !isShown(resource)) {
            return;
        }
        loans.add(loan);
        int borrower = estate.cellIndex(loan.borrower());
        if (resource == Estate.NONE) {
            return;
        }
        lentOut[resource] += loan.amount();
        if (!byCell.containsKey(borrower) || owner.contact(borrower).silent()) {
            stranded[resource] += loan.amount();
            strandedLoans.add(loan);
        }
    }

    private void addLoansFromSilentOwners(CellReport borrower) {
        for (int index = 0; index < Math.min(estate.resourceCount(), borrower.borrowed().length); index++) {
            Resource resource = estate.resource(index);
            if (byCell.containsKey(resource.owner()) || !isShown(index) || usable(borrower, index) == 0) {
                continue;
            }
            CellReport.Contact owner = borrower.contact(resource.owner());
            loans.add(new LoanView(
                    resource.name(),
                    nameOf(resource.owner()),
                    nameOf(borrower.cell()),
                    usable(borrower, index),
                    owner.everHeard() ? Figures.OLD : Figures.UNKNOWN,
                    owner.everHeard() ? (owner.quietMs() + waitedMs) / 1000.0 : null,
                    lapsed(borrower, index),
                    null));
        }
    }

    private boolean lapsed(CellReport borrower, int index) {
        Resource resource = estate.resource(index);
        return LoanOutlook.lapsed(resource, borrower.contact(resource.owner()).quietMs());
    }

    private long usable(CellReport borrower, int index) {
        long borrowed = borrower.borrowed()[index];
        return borrowed > 0 && lapsed(borrower, index)
                ? LoanOutlook.leftAfterLapse(estate, index, borrowed, borrower.reserved()[index])
                : borrowed;
    }

    private ResourceView resource(int index) {
        long reserved = 0;
        long idle = 0;
        long held = 0;
        for (CellReport report : reports) {
            if (report.knows(index)) {
                reserved += report.reserved()[index];
                idle += Math.max(0, usable(report, index) - report.reserved()[index]);
                held = Math.max(held, report.held()[index]);
            }
        }
        CellReport owner = byCell.get(estate.resource(index).owner());
        return owner != null && owner.knows(index)
                ? fromOwner(index, owner, held)
                : withoutOwner(index, reserved, idle, held);
    }

    /** The cells report at different moments, so their sum may count the same room twice, and is capped. */
    private ResourceView fromOwner(int index, CellReport owner, long held) {
        Resource resource = estate.resource(index);
        long possible = owner.reserved()[index] + lentOut[index];
        long reserved = stranded[index];
        for (CellReport report : reports) {
            reserved += report.knows(index) && hears(owner, report) ? report.reserved()[index] : 0;
        }
        reserved = Math.min(possible, reserved);
        return new ResourceView(
                resource.name(),
                resource.capacity(),
                owner.capacity()[index],
                reserved + owner.withheld()[index],
                possible - reserved,
                owner.price()[index],
                nameOf(resource.owner()),
                owner.reachable()[index],
                Figures.FRESH,
                null,
                stranded[index],
                held,
                onSpare(index));
    }

    private ResourceView withoutOwner(int index, long reservedHere, long idleHere, long held) {
        Resource resource = estate.resource(index);
        Witness witness = witnesses.get(resource.owner());
        @Nullable CellReport last = witness != null && witness.report.knows(index) ? witness.report : null;
        long lastHeard = last == null ? 0 : last.usedByOthers()[index] + last.reserved()[index];
        long reserved = Math.max(reservedHere, Math.min(resource.capacity(), lastHeard));
        return new ResourceView(
                resource.name(),
                resource.capacity(),
                last == null ? resource.capacity() : last.capacity()[index],
                reserved,
                Math.min(idleHere, Math.max(0, resource.capacity() - reserved)),
                last == null ? 0 : last.price()[index],
                nameOf(resource.owner()),
                false,
                last == null ? Figures.UNKNOWN : Figures.OLD,
                witness == null || last == null ? null : witness.quietMs / 1000.0,
                0,
                held,
                onSpare(index));
    }

    /** For a cell that does not answer, another's last news of it stands in. What is closed is not empty until all have counted. */
    private long onSpare(int index) {
        long answered = 0;
        long heard = 0;
        for (CellReport report : reports) {
            CellReport.OnSpare figures = report.onSpare();
            if (figures != null) {
                long own = figures.own().getOrDefault(index, 0L);
                boolean unsure = figures.incomplete() && estate.resource(index).capacity() == 0;
                answered += unsure ? Math.max(1, own) : own;
                heard = Math.max(heard, own + figures.ofOthers().getOrDefault(index, 0L));
            }
        }
        return Math.max(answered, heard);
    }

    private CellView cell(int cell) {
        boolean fenced =
                reports.stream().anyMatch(report -> report.fencedCells().contains(cell));
        CellReport report = byCell.get(cell);
        return report == null
                ? new CellView(
                        nameOf(cell), 0, false, null, fenced, 0, 0, 0, 0, List.of(), List.of(), leasesEndInS(cell))
                : new CellView(
                        nameOf(cell),
                        report.tally().events(),
                        true,
                        report.leader(),
                        fenced,
                        report.live(),
                        requireNonNullElse(report.inLine(), report.waiting()),
                        report.tally().admitted(),
                        report.tally().rejected(),
                        report.replicas().stream().filter(one -> !one.standby()).toList(),
                        report.replicas().stream().filter(ReplicaView::standby).toList(),
                        leasesEndInS(cell));
    }

    /** Each leader's figure is an upper bound, so the least holds. */
    private long leasesEndInS(int cell) {
        return reports.stream()
                .map(report -> report.contact(cell).leasesEndInMs())
                .filter(Objects::nonNull)
                .mapToLong(ms -> (ms + 999) / 1000)
                .min()
                .orElse(0);
    }

    /** If not, all that it has borrowed is counted already, as stranded. */
    private static boolean hears(CellReport owner, CellReport borrower) {
        return !owner.contact(borrower.cell()).silent();
    }

    private String nameOf(int cell) {
        return estate.cells().get(cell).name();
    }
}
