package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.QueryList;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
    private static final int READ_AT_ONCE = 1000;

    /** The pace is null for a query with no deadline, and if its record could not be read. */
    private record Listed(
            @JsonUnwrapped QueryList.Row row,
            @JsonUnwrapped @Nullable Pace pace,
            @JsonIgnore @Nullable Throwable unread) {}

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
    int execute() throws IOException {
        if (limit < 1) {
            throw new InvalidInputException("--limit", "is " + limit + ". Give 1 or more.");
        }
        String filter = "/v1/queries?state=" + encoded(state) + part("tenant", tenant) + part("site", site)
                + part("reason", reason) + part("from", from) + part("to", to);
        List<QueryList.Row> rows = new ArrayList<>();
        Set<String> missing = new TreeSet<>();
        String cursor = null;
        List<Listed> listed;
        try (TollgateClient client = connect()) {
            do {
                String path = filter + "&limit=" + (limit - rows.size()) + part("cursor", cursor);
                QueryList page = await(client.request("GET", path, null, QueryList.class));
                rows.addAll(page.queries());
                missing.addAll(page.missingCells());
                cursor = page.next();
            } while (cursor != null && rows.size() < limit);
            listed = withPaces(client, rows);
        }
        if (json) {
            for (Listed query : listed) {
                out().json(query);
            }
        } else {
            out().line(rows.size() + " " + state + (cursor == null ? "." : ". A higher --limit may list more."));
            out().lines(state.equals("running") ? running(listed) : others(rows));
        }
        missing.forEach(cell -> complain("The cell " + cell + " did not answer, so its queries are left out."));
        return missing.isEmpty() ? 0 : 1;
    }

    private List<Listed> withPaces(TollgateClient client, List<QueryList.Row> rows) {
        List<Listed> listed = new ArrayList<>();
        for (int from = 0; from < rows.size(); from += READ_AT_ONCE) {
            rows.subList(from, Math.min(rows.size(), from + READ_AT_ONCE)).stream()
                    .map(row -> withPace(client, row))
                    .toList()
                    .forEach(read -> listed.add(await(read)));
        }
        listed.stream()
                .map(Listed::unread)
                .filter(Objects::nonNull)
                .findFirst()
                .ifPresent(fault -> complain("Deadlines and speeds are left out where they could not be read. "
                        + Objects.requireNonNullElse(fault.getCause(), fault).getMessage()));
        return listed;
    }

    private CompletableFuture<Listed> withPace(TollgateClient client, QueryList.Row row) {
        return state.equals("running")
                ? client.get(row.id())
                        .thenCompose(found -> Pace.read(client, found.record()))
                        .handle((pace, fault) -> new Listed(row, pace, fault))
                : CompletableFuture.completedFuture(new Listed(row, null, null));
    }

    private static List<String> running(List<Listed> listed) {
        boolean paced = listed.stream().anyMatch(query -> query.pace() != null);
        TextTable table = paced
                ? new TextTable(
                        "ID",
                        "TENANT",
                        "ADMITTED",
                        "CORES>",
                        "WORKS AT",
                        "BILL>",
                        "WITHIN>",
                        "FLOOR>",
                        "SPEED>",
                        "SLOWED BY")
                : new TextTable("ID", "TENANT", "ADMITTED", "CORES>", "WORKS AT", "BILL>");
        for (Listed query : listed) {
            List<String> cells = cells(query.row());
            cells.add("$" + Wording.number(Objects.requireNonNull(query.row().usd())));
            cells.addAll(paced ? paceCells(query) : List.of());
            table.row(cells.toArray(String[]::new));
        }
        return table.lines();
    }

    private static List<String> paceCells(Listed query) {
        Pace pace = query.pace();
        if (pace == null) {
            return query.unread() == null ? List.of("-", "100%", "100%", "") : List.of("?", "?", "?", "");
        }
        return List.of(
                Wording.number(pace.finishWithinS()) + " s",
                Wording.speed(pace.floor()),
                pace.speed() == null ? "?" : Wording.speed(pace.speed()),
                pace.slowedBy());
    }

    private List<String> others(List<QueryList.Row> rows) {
        String when = state.equals("waiting") ? "SINCE" : "REFUSED";
        TextTable table = new TextTable("ID", "TENANT", when, "CORES>", "DATA AT", "REASON", "IN THE WAY");
        for (QueryList.Row row : rows) {
            List<String> cells = cells(row);
            cells.add(row.reason() == null ? "-" : row.reason());
            cells.add(String.join(", ", row.blockedBy()));
            table.row(cells.toArray(String[]::new));
        }
        return table.lines();
    }

    private static List<String> cells(QueryList.Row row) {
        return new ArrayList<>(List.of(
                row.id(),
                row.tenant(),
                row.time() == null ? "?" : Wording.time(row.time()),
                Wording.number(row.cores()),
                String.join(", ", row.sites())));
    }

    private static String part(String name, @Nullable String value) {
        return value == null ? "" : "&" + name + "=" + encoded(value);
    }

    private static String encoded(String value) {
        return URLEncoder.encode(value, StandardCharsets.UTF_8);
    }
}
