package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.ClientCommand;
import dev.tollgate.console.TextTable;
import dev.tollgate.console.Wording;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.QueryList;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "queries",
        description = "Lists the queries that are running, are waiting, or were refused in the last day.")
final class QueriesCommand extends ClientCommand {
    /** The pace is null unless the query runs, with a deadline. */
    private record Listed(
            @JsonUnwrapped QueryList.Row row,
            @JsonUnwrapped @Nullable Pace pace) {}

    @Parameters(arity = "0..1", paramLabel = "STATE", description = "running, waiting or refused.")
    String state = "running";

    @Option(names = "--tenant", paramLabel = "NAME", description = "Only that tenant's.")
    @Nullable
    String tenant;

    @Option(names = "--site", paramLabel = "NAME", description = "Only those that use that site, or wanted to.")
    @Nullable
    String site;

    @Option(names = "--reason", paramLabel = "REASON", description = "Only those that it holds up or refused.")
    @Nullable
    String reason;

    @Option(names = "--from", paramLabel = "TIME", description = "Such as 2026-03-01 (UTC) or 2026-03-01T09:00+01:00.")
    @Nullable
    String from;

    @Option(names = "--to", paramLabel = "TIME", description = "The first moment that is left out.")
    @Nullable
    String to;

    @Option(names = "--limit", paramLabel = "N", description = "The most to list.")
    int limit = 50;

    @Option(names = "--json", description = "Prints each query as a line of JSON.")
    boolean json;

    @Override
    protected int execute() throws IOException {
        if (limit < 1) {
            throw new InvalidInputException("--limit", "is " + limit + ". Give 1 or more.");
        }
        String filter = "/v1/queries?state=" + encoded(state) + part("tenant", tenant) + part("site", site)
                + part("reason", reason) + part("from", from) + part("to", to);
        List<Listed> rows = new ArrayList<>();
        Set<String> missing = new TreeSet<>();
        String cursor = null;
        try (TollgateClient client = connect()) {
            do {
                String path = filter + "&limit=" + (limit - rows.size()) + part("cursor", cursor);
                QueryList page = await(client.request("GET", path, null, QueryList.class));
                page.queries().stream()
                        .map(row -> withPace(client, row))
                        .toList()
                        .forEach(listed -> rows.add(await(listed)));
                missing.addAll(page.missingCells());
                cursor = page.next();
            } while (cursor != null && rows.size() < limit);
        }
        if (json) {
            for (Listed row : rows) {
                out().json(row);
            }
        } else {
            out().line(rows.size() + " " + state + (cursor == null ? "." : ". A higher --limit may list more."));
            out().lines(table(rows));
        }
        missing.forEach(cell -> complain("The cell " + cell + " did not answer, so its queries are left out."));
        return missing.isEmpty() ? 0 : 1;
    }

    private static CompletableFuture<Listed> withPace(TollgateClient client, QueryList.Row row) {
        return row.floor() == null
                ? CompletableFuture.completedFuture(new Listed(row, null))
                : Pace.read(client, row.id(), row.floor()).thenApply(pace -> new Listed(row, pace));
    }

    private List<String> table(List<Listed> rows) {
        boolean running = state.equals("running");
        boolean timed =
                rows.stream().anyMatch(listed -> listed.row.finishWithinS() != null || listed.row.floor() != null);
        List<String> headings = new ArrayList<>(
                running
                        ? List.of("ID", "TENANT", "ADMITTED", "CORES>", "WORKS AT", "BILL>")
                        : List.of(
                                "ID",
                                "TENANT",
                                state.equals("waiting") ? "SINCE" : "REFUSED",
                                "CORES>",
                                "DATA AT",
                                "REASON",
                                "IN THE WAY"));
        if (timed) {
            headings.addAll(running ? List.of("WITHIN>", "FLOOR>", "SPEED>", "SLOWED BY") : List.of("WITHIN>"));
        }
        TextTable table = new TextTable(headings.toArray(String[]::new));
        rows.forEach(listed ->
                table.row(cells(listed, running).subList(0, headings.size()).toArray(String[]::new)));
        return table.lines();
    }

    private static List<String> cells(Listed listed, boolean running) {
        QueryList.Row row = listed.row;
        List<String> cells = new ArrayList<>(List.of(
                row.id(),
                row.tenant(),
                row.time() == null ? "?" : Wording.time(row.time()),
                Wording.number(row.cores()),
                String.join(", ", row.sites())));
        String within = row.finishWithinS() == null ? "-" : Wording.number(row.finishWithinS()) + " s";
        if (running) {
            Pace pace = requireNonNullElse(listed.pace, Pace.FULL);
            cells.addAll(List.of(
                    "$" + Wording.number(requireNonNullElse(row.usd(), 0.0)),
                    isLate(row) ? "LATE: " + within : within,
                    Wording.speed(requireNonNullElse(row.floor(), 1.0)),
                    pace.speed() == null ? "?" : Wording.speed(pace.speed()),
                    pace.slowedBy()));
        } else {
            cells.addAll(List.of(requireNonNullElse(row.reason(), "-"), String.join(", ", row.blockedBy()), within));
        }
        return cells;
    }

    /** Its arrival is not recorded, so a query that waited was late before this says so. */
    private static boolean isLate(QueryList.Row running) {
        return running.time() != null
                && running.finishWithinS() != null
                && Duration.between(running.time(), Instant.now()).toMillis() > 1000 * running.finishWithinS();
    }

    private static String part(String name, @Nullable String value) {
        return value == null ? "" : "&" + name + "=" + encoded(value);
    }

    private static String encoded(String value) {
        return URLEncoder.encode(value, StandardCharsets.UTF_8);
    }
}
