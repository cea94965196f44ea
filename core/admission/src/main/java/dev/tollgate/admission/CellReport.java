package dev.tollgate.admission;

import dev.tollgate.ledger.Tally;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One cell's committed accounts and present prices. The arrays are by resource.
 *
 * @param borrowed what it holds on loan, in use or idle
 * @param capacity less unhealthy cores
 * @param loans those of its own resources that are out
 */
public record CellReport(
        int cell,
        String leader,
        Tally tally,
        long live,
        long waiting,
        List<Integer> fencedCells,
        long[] reserved,
        long[] borrowed,
        long[] capacity,
        double[] price,
        boolean[] reachable,
        List<CapacityView.LoanView> loans) {

    /** Joins the reports of the cells that answered. */
    public static CapacityView merge(Estate estate, List<CellReport> reports) {
        Map<String, CellReport> byCell = new HashMap<>();
        reports.forEach(report -> byCell.put(estate.cells().get(report.cell).name(), report));
        List<CapacityView.LoanView> loans =
                reports.stream().flatMap(report -> report.loans.stream()).toList();
        Map<String, Long> withSilentCells = new HashMap<>();
        loans.stream()
                .filter(loan -> !byCell.containsKey(loan.borrower()))
                .forEach(loan -> withSilentCells.merge(loan.resource(), loan.amount(), Long::sum));
        return new CapacityView(
                IntStream.range(0, estate.resourceCount())
                        .mapToObj(index -> resourceView(
                                estate,
                                index,
                                reports,
                                withSilentCells.getOrDefault(
                                        estate.resource(index).name(), 0L)))
                        .toList(),
                IntStream.range(0, estate.cellCount())
                        .mapToObj(cell -> cellView(estate, cell, reports))
                        .toList(),
                loans);
    }

    /** The cells report at different moments, so their sum may count the same room twice, and is capped. */
    private static CapacityView.ResourceView resourceView(
            Estate estate, int index, List<CellReport> reports, long withSilentCells) {
        Resource resource = estate.resource(index);
        long reserved = withSilentCells;
        long idle = 0;
        CellReport owner = null;
        for (CellReport report : reports) {
            if (index < report.reserved.length) {
                reserved += report.reserved[index];
                idle += Math.max(0, report.borrowed[index] - report.reserved[index]);
                owner = report.cell == resource.owner() ? report : owner;
            }
        }
        String ownerName = estate.cells().get(resource.owner()).name();
        if (owner == null) {
            return new CapacityView.ResourceView(
                    resource.name(), resource.capacity(), resource.capacity(), reserved, idle, 0, ownerName, false);
        }
        long lentOut = owner.loans.stream()
                .filter(loan -> loan.resource().equals(resource.name()))
                .mapToLong(CapacityView.LoanView::amount)
                .sum();
        long possible = owner.reserved[index] + lentOut;
        reserved = Math.min(reserved, possible);
        return new CapacityView.ResourceView(
                resource.name(),
                resource.capacity(),
                owner.capacity[index],
                reserved,
                possible - reserved,
                owner.price[index],
                ownerName,
                owner.reachable[index]);
    }

    private static CapacityView.CellView cellView(Estate estate, int cell, List<CellReport> reports) {
        String name = estate.cells().get(cell).name();
        boolean fenced = reports.stream().anyMatch(report -> report.fencedCells.contains(cell));
        return reports.stream()
                .filter(report -> report.cell == cell)
                .map(report -> new CapacityView.CellView(
                        name,
                        report.tally.events(),
                        true,
                        report.leader,
                        fenced,
                        report.live,
                        report.waiting,
                        report.tally.admitted(),
                        report.tally.rejected()))
                .findFirst()
                .orElse(new CapacityView.CellView(name, 0, false, null, fenced, 0, 0, 0, 0));
    }
}
