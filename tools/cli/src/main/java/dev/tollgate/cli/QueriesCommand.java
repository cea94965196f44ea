package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.QueryList;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "queries",
        description = "Lists the queries that are running, are waiting, or were refused in the last day.")
final class QueriesCommand extends ClientCommand {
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
        try (TollgateClient client = connect()) {
            do {
                String path = filter + "&limit=" + (limit - rows.size()) + part("cursor", cursor);
                QueryList page = await(client.request("GET", path, null, QueryList.class));
                rows.addAll(page.queries());
                missing.addAll(page.missingCells());
                cursor = page.next();
            } while (cursor != null && rows.size() < limit);
        }
        if (json) {
            for (QueryList.Row row : rows) {
                out().json(row);
            }
        } else {
            out().line(rows.size() + " " + state + (cursor == null ? "." : ". A higher --limit may list more."));
            out().lines(table(rows));
        }
        missing.forEach(cell -> complain("The cell " + cell + " did not answer, so its queries are left out."));
        return missing.isEmpty() ? 0 : 1;
    }

    private List<String> table(List<QueryList.Row> rows) {
        boolean running = state.equals("running");
        TextTable table = running
                ? new TextTable("ID", "TENANT", "ADMITTED", "CORES>", "WORKS AT", "BILL>", "")
                : new TextTable(
                        "ID",
                        "TENANT",
                        state.equals("waiting") ? "SINCE" : "REFUSED",
                        "CORES>",
                        "DATA AT",
                        "REASON",
                        "IN THE WAY");
        for (QueryList.Row row : rows) {
            table.row(
                    row.id(),
                    row.tenant(),
                    row.time() == null ? "?" : Wording.time(row.time()),
                    Wording.number(row.cores()),
                    String.join(", ", row.sites()),
                    row.usd() != null ? "$" + Wording.number(row.usd()) : row.reason() == null ? "-" : row.reason(),
                    String.join(", ", row.blockedBy()));
        }
        return table.lines();
    }

    private static String part(String name, @Nullable String value) {
        return value == null ? "" : "&" + name + "=" + encoded(value);
    }

    private static String encoded(String value) {
        return URLEncoder.encode(value, StandardCharsets.UTF_8);
    }
}
