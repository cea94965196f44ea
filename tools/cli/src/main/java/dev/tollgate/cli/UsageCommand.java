package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;
import static java.util.Objects.requireNonNull;

import dev.tollgate.analysis.usage.UsageText;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.formats.Json;
import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.ledger.usage.UsageRow;
import dev.tollgate.model.CapacityView.CellView;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "usage", description = "Reports usage, refusals and the transfer bill by tenant, site and link.")
final class UsageCommand extends ClientCommand {
    record Document(Instant from, Instant to, List<String> cellsLeftOut, List<UsageRow> rows) {}

    @Mixin
    private final TimeRange range = new TimeRange();

    @Option(names = "--by", paramLabel = "GROUP", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    List<Grouping> by = List.of(Grouping.TENANT, Grouping.SITE, Grouping.LINK);

    @Option(names = "--csv", description = "Writes CSV.")
    boolean csv;

    @Option(names = "--json", description = "Writes JSON.")
    boolean json;

    @Option(names = "--out", paramLabel = "FILE", description = "Writes there, as CSV or JSON if its name says so.")
    @Nullable
    Path file;

    UsageCommand() {
        super(30);
    }

    @Override
    int execute() throws IOException {
        if (csv && json) {
            throw new InvalidInputException("--csv", "cannot go with --json. Give one of them.");
        }
        if (!csv && !json && file != null) {
            csv = file.toString().endsWith(".csv");
            json = file.toString().endsWith(".json");
        }
        Instant start = range.start(Instant.EPOCH);
        Instant end = range.end();
        Usage usage = new Usage(start, end);
        try (TollgateClient client = connect()) {
            CellHistories cells = new CellHistories(client, range.leftOut, err());
            Map<String, CompletableFuture<Usage.Rows>> asked = new HashMap<>();
            cells.forEachCell(cell -> asked.put(cell.name(), ask(client, cell, start, end)), cell -> {
                try {
                    awaitSums(requireNonNull(asked.get(cell.name())), () -> ask(client, cell, start, end))
                            .forEach(usage::add);
                } catch (TollgateException fault) {
                    if (fault.status() != 404) {
                        throw fault;
                    }
                    // Until every node is upgraded, the cells give only their events.
                    cells.read(cell, 0, cells.lastSeqBefore(cell, end), usage::add);
                    usage.endHistory();
                }
            });
        }
        String text = text(usage, start, end);
        if (file == null) {
            System.out.write(text.getBytes(StandardCharsets.UTF_8));
            System.out.flush();
        } else {
            Files.writeString(file, csv ? "\uFEFF" + text : text); // Without the mark, Excel misreads UTF-8.
        }
        return 0;
    }

    private CompletableFuture<Usage.Rows> ask(TollgateClient client, CellView cell, Instant start, Instant end) {
        String groups = by.stream().map(Grouping::toString).collect(Collectors.joining(","));
        String path = "/v1/usage?cell=" + cell.name() + "&from=" + start + "&to=" + end + "&by=" + groups;
        return client.request("GET", path, null, Usage.Rows.class);
    }

    /** A replica with a new disk, or an older release's, needs a while for a long history. */
    private List<UsageRow> awaitSums(
            CompletableFuture<Usage.Rows> first, Supplier<CompletableFuture<Usage.Rows>> again) {
        for (CompletableFuture<Usage.Rows> sums = first; ; sums = again.get()) {
            try {
                return await(sums).rows();
            } catch (TollgateException fault) {
                if (fault.status() != 429) {
                    throw fault;
                }
                err().line(String.valueOf(fault.getMessage()));
            }
        }
    }

    private String text(Usage usage, Instant start, Instant end) throws IOException {
        List<UsageRow> rows =
                by.stream().distinct().flatMap(one -> usage.rows(one).stream()).toList();
        if (json) {
            return Json.text(new Document(start, end, range.leftOut, rows)) + "\n";
        }
        return csv
                ? UsageText.csv(rows)
                : by.stream().map(one -> UsageText.table(one, usage.rows(one))).collect(Collectors.joining("\n"));
    }
}
