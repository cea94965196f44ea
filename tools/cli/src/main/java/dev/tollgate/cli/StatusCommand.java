package dev.tollgate.cli;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.ClientCommand;
import dev.tollgate.console.TextTable;
import dev.tollgate.console.Wording;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.CapacityView.Figures;
import dev.tollgate.model.CapacityView.ResourceView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Problem;
import dev.tollgate.model.QueryRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "status",
        description = "Shows what is wrong, the cells and the fullest sites and links, or the state of some queries.")
final class StatusCommand extends ClientCommand {
    private static final int FULLEST = 12;

    @Parameters(paramLabel = "ID", description = "Queries to show, in place of the cluster.")
    List<String> ids = new ArrayList<>();

    @Option(names = "--all", description = "Lists every problem, site and link.")
    boolean all;

    @Option(names = "--json", description = "Prints the capacity view, or each record, as a line of JSON.")
    boolean json;

    @Override
    protected int execute() throws IOException {
        ids.forEach(QueryFile::refuseInPlaceOfId);
        try (TollgateClient client = connect()) {
            if (ids.isEmpty()) {
                CapacityView view = client.blocking().capacity();
                print(json, view, describe(view));
                return view.cells().stream().allMatch(cell -> cell.reachable() || cell.fenced()) ? 0 : 1;
            }
            boolean allKnown = true;
            for (String id : ids) {
                allKnown &= show(id, Onlooker.read(client, id));
            }
            return allKnown ? 0 : 1;
        }
    }

    private boolean show(String id, TollgateClient.Lookup found) throws IOException {
        QueryRecord record = found.record();
        if (record != null) {
            print(json, record, List.of(Wording.headline(record)));
        } else {
            print(
                    json,
                    Map.of("id", id, "decision", found.waiting() ? "pending" : "unknown"),
                    List.of(Wording.undecided(id, found)));
        }
        return record != null || found.waiting();
    }

    private List<String> describe(CapacityView view) {
        TextTable cells = new TextTable("CELL", "STATE", "LEADER", "REPLICAS UP>", "RUNNING>", "WAITING>");
        for (CapacityView.CellView cell : view.cells()) {
            cells.row(
                    cell.name(),
                    cell.fenced() ? "fenced" : cell.reachable() ? "up" : "UNREACHABLE",
                    cell.leader() == null ? "-" : cell.leader(),
                    replicasUp(cell),
                    cell.reachable() ? "%,d".formatted(cell.live()) : "?",
                    cell.reachable() ? "%,d".formatted(cell.waiting()) : "?");
        }
        long up = view.cells().stream()
                .filter(cell -> cell.reachable() && !cell.fenced())
                .count();
        long standing = view.cells().stream().filter(cell -> !cell.fenced()).count();
        List<String> lines = new ArrayList<>(List.of(up + " of " + standing + " cells answer."));
        lines.addAll(problems(view.problems()));
        lines.addAll(cells.lines());
        List<ResourceView> limited = view.resources().stream()
                .filter(one -> one.capacity() < Estate.UNLIMITED)
                .toList();
        lines.addAll(resources(limited));
        if (!all && limited.size() > FULLEST) {
            lines.add("  ... and " + (limited.size() - FULLEST) + " more, which --all lists.");
        }
        return lines;
    }

    private static String replicasUp(CapacityView.CellView cell) {
        long up = cell.replicas().stream()
                .filter(replica -> replica.state() == CapacityView.ReplicaView.State.UP)
                .count();
        return cell.replicas().isEmpty() ? "?" : up + " of " + cell.replicas().size();
    }

    private List<String> problems(List<Problem> problems) {
        TextTable table = new TextTable("PROBLEMS");
        problems.stream().limit(all ? Long.MAX_VALUE : FULLEST).forEach(problem -> table.row(problem.message()));
        if (!all && problems.size() > FULLEST) {
            table.row("... and " + (problems.size() - FULLEST) + " more, which --all lists.");
        }
        return table.lines();
    }

    private List<String> resources(List<ResourceView> resources) {
        TextTable table = new TextTable("RESOURCE", "FULL>", "RESERVED>", "CAPACITY>", "PRICE>", "");
        resources.stream()
                .sorted(Comparator.comparing(StatusCommand::isClosed)
                        .thenComparing(one -> one.reachable() && one.healthy() >= one.capacity())
                        .thenComparingDouble(one -> -(double) one.reserved() / Math.max(1, one.healthy())))
                .limit(all ? Long.MAX_VALUE : FULLEST)
                .forEach(one -> table.row(
                        one.name(),
                        Wording.fill(one),
                        one.figures() == Figures.UNKNOWN ? "?" : Wording.amount(one.name(), one.reserved()),
                        Wording.amount(one.name(), one.capacity()),
                        one.figures() == Figures.UNKNOWN ? "?" : Wording.number(one.price()),
                        trouble(one)));
        return table.lines();
    }

    /** A retired site stays in the topology for ever, and must not hide the living ones. */
    private static boolean isClosed(ResourceView resource) {
        return resource.capacity() == 0 && resource.reserved() == 0;
    }

    private static String trouble(ResourceView resource) {
        return isClosed(resource) ? "closed" : Wording.caveats(resource);
    }
}
