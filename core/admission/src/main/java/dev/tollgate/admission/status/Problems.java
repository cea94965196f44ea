package dev.tollgate.admission.status;

import dev.tollgate.ledger.Spending;
import dev.tollgate.model.CapacityView.CellView;
import dev.tollgate.model.CapacityView.LoanView;
import dev.tollgate.model.CapacityView.ReplicaView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Problem;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Names what the cells' reports show to be wrong, in the words that {@code status} and the page both use. */
public final class Problems {
    private Problems() {}

    /** All that one cell's leader can tell by itself. */
    public static List<Problem> seenBy(Estate estate, CellReport report) {
        List<Problem> found = new ArrayList<>();
        for (CellReport.Contact peer : silentPeers(report)) {
            found.add(cellSilent(nameOf(estate, peer.cell())));
        }
        List<String> silent = report.peers().stream()
                .filter(CellReport.Contact::silent)
                .map(peer -> nameOf(estate, peer.cell()))
                .toList();
        List<LoanView> stranded = report.loans().stream()
                .filter(loan -> silent.contains(loan.borrower()))
                .toList();
        StrandedLoans.byPair(estate, stranded).forEach(pair -> found.add(pair.forTheLog()));
        found.addAll(within(estate, report));
        return found;
    }

    static List<Problem> ofEstate(
            Estate estate, List<CellView> cells, List<CellReport> reports, List<LoanView> strandedLoans) {
        List<Problem> found = new ArrayList<>();
        cells.stream()
                .filter(cell -> !cell.reachable() && !cell.fenced())
                .forEach(cell -> found.add(cellSilent(cell.name())));
        for (CellReport report : reports) {
            for (CellReport.Contact peer : silentPeers(report)) {
                // This node may not have heard of a new cell yet.
                if (peer.cell() < cells.size() && cells.get(peer.cell()).reachable()) {
                    String name = nameOf(estate, report.cell());
                    found.add(new Problem(
                            Problem.CELLS_APART,
                            name,
                            "The cell " + name + " does not hear " + nameOf(estate, peer.cell()) + "."));
                }
            }
        }
        StrandedLoans.byPair(estate, strandedLoans).forEach(pair -> found.add(pair.withOutlook()));
        cells.stream().filter(CellView::fenced).forEach(cell -> found.addAll(leftWith(estate, cell.name(), reports)));
        reports.forEach(report -> found.addAll(within(estate, report)));
        return found;
    }

    private static List<CellReport.Contact> silentPeers(CellReport report) {
        return report.peers().stream()
                .filter(peer -> peer.silent() && !report.fencedCells().contains(peer.cell()))
                .toList();
    }

    private static Problem cellSilent(String cell) {
        return new Problem(Problem.CELL_SILENT, cell, "The cell " + cell + " does not answer.");
    }

    private static Problem dateWrong(String leader, long errorMs) {
        return new Problem(
                Problem.DATE_WRONG,
                leader,
                "The date of " + leader + " is " + roughly(Math.abs(errorMs)) + (errorMs > 0 ? " ahead of" : " behind")
                        + " the other nodes'. Its cell goes by theirs. Set its clock.");
    }

    private static Problem dateInDoubt(String cell, long doubtMs) {
        String known = doubtMs == Long.MAX_VALUE
                ? " cannot tell the date"
                : " knows the date only to within " + roughly(doubtMs);
        return new Problem(
                Problem.DATE_IN_DOUBT,
                cell,
                "The cell " + cell + known
                        + ", so budgets may renew late. Bring most sites' agents back, and check their clocks.");
    }

    private static String roughly(long millis) {
        Duration span = Duration.ofMillis(millis).plusSeconds(30);
        return span.toDays() > 1
                ? span.toDays() + " days"
                : span.toHours() > 1 ? span.toHours() + " h" : span.toMinutes() + " min";
    }

    /** What a fenced cell still owns, and what its heirs must still withhold. */
    private static List<Problem> leftWith(Estate estate, String name, List<CellReport> reports) {
        int fenced = estate.cellIndex(name);
        List<Problem> found = new ArrayList<>();
        if (IntStream.of(estate.ownedBy(fenced))
                .anyMatch(index -> estate.resource(index).capacity() > 0 && !estate.isLifted(index))) {
            found.add(new Problem(
                    Problem.ROOM_STRANDED,
                    name,
                    "Stranded: the sites and quotas of the fenced cell " + name
                            + ". Give them to another with 'tollgate cell'."));
        }
        estate.moves().stream()
                .filter(move -> move.formerOwner() == fenced)
                .filter(move -> isWithheld(estate, estate.successor(move.from()), reports))
                .map(move -> estate.resource(move.from()).isBudget()
                        ? "Withheld: the budgets of the fenced cell " + name + ", until the day or month is over."
                        : "Withheld: what the fenced cell " + name + " owned, until " + move.leasesEndInS()
                                + " s after it moved, and while other cells' queries may run there.")
                .distinct()
                .forEach(message -> found.add(new Problem(Problem.ROOM_STRANDED, name, message)));
        return found;
    }

    private static boolean isWithheld(Estate estate, int heir, List<CellReport> reports) {
        return !estate.isLifted(heir)
                && reports.stream().anyMatch(report -> heir < report.withheld().length && report.withheld()[heir] > 0);
    }

    /** Those of the cell's own replicas, sites and links. A link is not blamed for a site at its end. */
    private static List<Problem> within(Estate estate, CellReport report) {
        List<Problem> found = new ArrayList<>();
        for (int index = 0; index < Math.min(estate.resourceCount(), report.reachable().length); index++) {
            Resource resource = estate.resource(index);
            if (resource.owner() != report.cell() || !estate.isOpen(index)) {
                continue;
            }
            String name = resource.name();
            if (resource.kind() == Resource.Kind.COMPUTE
                    && index == estate.compute(resource.from()) // A site that has moved leaves a closed entry behind.
                    && estate.site(resource.from()).state() != Site.State.RETIRED) {
                if (!report.reachable()[index]) {
                    found.add(new Problem(Problem.SITE_UNREACHABLE, name, "The site " + name + " is unreachable."));
                } else if (report.capacity()[index] < resource.capacity()) {
                    found.add(new Problem(
                            Problem.WORKERS_LOST,
                            name,
                            "The site " + name + " has lost workers: " + number(report.capacity()[index] / 1e3) + " of "
                                    + number(resource.capacity() / 1e3) + " cores are healthy."));
                }
            } else if (resource.kind() == Resource.Kind.LINK
                    && resource.capacity() > 0
                    && !report.reachable()[index]
                    && answers(estate, report, resource.from())
                    && answers(estate, report, resource.to())) {
                found.add(new Problem(Problem.LINK_UNREACHABLE, name, "The link " + name + " is cut."));
            }
        }
        found.addAll(report.archiveProblems());
        if (report.dateErrorMs() != 0) {
            found.add(dateWrong(report.leader(), report.dateErrorMs()));
        }
        if (report.dateDoubtMs() > Spending.CLOCK_ERROR_MS) {
            found.add(dateInDoubt(estate.cells().get(report.cell()).name(), report.dateDoubtMs()));
        }
        for (ReplicaView replica : report.replicas()) {
            String who = "The replica " + replica.name();
            if (replica.state() == ReplicaView.State.SILENT && !replica.standby()) {
                found.add(new Problem(Problem.REPLICA_SILENT, replica.name(), who + " does not answer its leader."));
            } else if (replica.state() == ReplicaView.State.BEHIND) {
                found.add(new Problem(Problem.REPLICA_BEHIND, replica.name(), who + " is catching up."));
            }
            found.addAll(ailmentsOf(replica));
        }
        found.addAll(ofStandbys(nameOf(estate, report.cell()), report.replicas()));
        if (ReplicaView.areOutOfDisk(report.replicas())) {
            String cell = nameOf(estate, report.cell());
            found.add(new Problem(
                    Problem.CELL_OUT_OF_DISK,
                    cell,
                    "The cell " + cell + " takes no new queries: too few of its replicas have disk space left."));
        }
        return found;
    }

    private static List<Problem> ofStandbys(String cell, List<ReplicaView> replicas) {
        List<Problem> found = new ArrayList<>();
        for (ReplicaView replica : replicas) {
            String name = replica.name();
            String cure = " Start it on an empty folder, and it stands by.";
            if (replica.ailments().contains(ReplicaView.REPLACED)) {
                found.add(
                        new Problem(Problem.STANDBY_LOST, name, "The replica " + name + " has been replaced." + cure));
            } else if (replica.standby() && replica.state() == ReplicaView.State.SILENT) {
                found.add(new Problem(
                        Problem.STANDBY_LOST,
                        name,
                        "The replica " + name + " has no vote, and does not answer." + cure));
            } else if (replica.ailments().contains(ReplicaView.NO_STANDBY)) {
                found.add(new Problem(Problem.NO_STANDBY, name, "No standby can take the place of " + name + "."));
            }
        }
        List<String> crowded = replicas.stream()
                .filter(replica -> replica.ailments().contains(ReplicaView.CROWDED))
                .map(ReplicaView::name)
                .toList();
        if (!crowded.isEmpty()) {
            found.add(new Problem(
                    Problem.SPREAD_LOST,
                    cell,
                    "Most voters of the cell " + cell + " now share a site or a region: " + String.join(", ", crowded)
                            + "."));
        }
        return found;
    }

    private static List<Problem> ailmentsOf(ReplicaView replica) {
        List<Problem> found = new ArrayList<>();
        String name = replica.name();
        if (replica.ailments().contains(ReplicaView.SLOW_DISK)) {
            found.add(new Problem(
                    Problem.REPLICA_SLOW,
                    name,
                    "The replica " + name + " should not lead: its disk is far slower than the others'."));
        } else if (replica.ailments().contains(ReplicaView.SHORT_OF_CPU)) {
            found.add(new Problem(
                    Problem.REPLICA_SLOW,
                    name,
                    "The replica " + name + " should not lead: it waits far longer for a CPU than the others."));
        }
        if (replica.ailments().contains(ReplicaView.DISK_FULL)) {
            found.add(new Problem(Problem.DISK_FULL, name, "The disk of " + name + " is nearly full. Enlarge it."));
        }
        return found;
    }

    /** A report from before the site moved has no entry under its new index. */
    private static boolean answers(Estate estate, CellReport report, int site) {
        return report.knows(estate.compute(site)) && report.reachable()[estate.compute(site)];
    }

    static String number(double value) {
        return value >= 100
                ? String.valueOf(Math.round(value))
                : BigDecimal.valueOf(value)
                        .round(new MathContext(3))
                        .stripTrailingZeros()
                        .toPlainString();
    }

    private static String nameOf(Estate estate, int cell) {
        return estate.cells().get(cell).name();
    }
}
