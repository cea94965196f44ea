package dev.tollgate.cli;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.ClientCommand;
import dev.tollgate.console.Fencing;
import dev.tollgate.console.Testbed;
import dev.tollgate.console.TextTable;
import dev.tollgate.console.Wording;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "fence",
        description = "Shows what a lost cell holds and, with --stopped-for-good, shuts it out and takes that back.")
final class FenceCommand extends ClientCommand {
    @Parameters(paramLabel = "CELL", description = "The lost cell.")
    String name = "";

    @Option(
            names = "--stopped-for-good",
            description = "Your word that none of its replicas runs, or will again. It cannot be undone.")
    boolean stoppedForGood;

    @Override
    protected int execute() throws IOException, InterruptedException {
        try (TollgateClient client = connect()) {
            CapacityView view = client.blocking().capacity();
            CapacityView.CellView cell = find(view.cells());
            out().lines(holdings(view.loans()));
            Estate estate = new Estate(BlockingClient.await(client.topology()).charter());
            out().lines(TopologyPreview.strandedQuotas(estate, List.of(name)));
            if (stoppedForGood) {
                Fencing.fence(client, name);
                if (cluster.dir != null && Testbed.load().hasClusterIn(cluster.dir)) {
                    Testbed.load().noteFenced(cluster.dir, name);
                }
            }
            out().line(
                            stoppedForGood || cell.fenced()
                                    ? name + " is fenced. Its loans come back once its last lease has run out."
                                    : cell.reachable()
                                            ? name + " still answers, so it cannot be fenced."
                                            : "Nothing has changed. If " + name
                                                    + " can come back, wait for it. If not, stop all its replicas, and add --stopped-for-good.");
            return 0;
        }
    }

    private CapacityView.CellView find(List<CapacityView.CellView> cells) {
        List<String> names = cells.stream().map(CapacityView.CellView::name).toList();
        if (!names.contains(name)) {
            throw new InvalidInputException("CELL", "is '" + name + "'. Use one of: " + String.join(", ", names) + ".");
        }
        return cells.get(names.indexOf(name));
    }

    private List<String> holdings(List<CapacityView.LoanView> loans) {
        List<CapacityView.LoanView> held =
                loans.stream().filter(loan -> loan.borrower().equals(name)).toList();
        if (held.isEmpty()) {
            return List.of(name + " holds nothing of the cells that answer.");
        }
        TextTable table = new TextTable("RESOURCE", "OWNER", "BORROWED>");
        held.forEach(loan -> table.row(loan.resource(), loan.owner(), Wording.amount(loan.resource(), loan.amount())));
        return table.lines();
    }
}
