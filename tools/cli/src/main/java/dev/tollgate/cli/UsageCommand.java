package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;
import static java.util.Objects.requireNonNull;

import dev.tollgate.analysis.usage.Chargeback;
import dev.tollgate.analysis.usage.UsageText;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.formats.DraftFile;
import dev.tollgate.formats.Json;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.ledger.usage.UsageRow;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "usage",
        description = "Reports usage, refusals and the transfer bill by tenant, department, label, site and link.")
final class UsageCommand extends ClientCommand {
    private static final int PAGE_ROWS = 10_000;

    record Document(Instant from, Instant to, List<String> cellsLeftOut, List<UsageRow> rows) {}

    @Mixin
    private final TimeRange range = new TimeRange();

    @Option(
            names = "--by",
            paramLabel = "GROUP",
            split = ",",
            description =
                    "Any of tenant, department, site, link, tenant-site, tenant-link, label:KEY and label-site:KEY.")
    List<String> by = List.of("tenant", "site", "link");

    @Option(
            names = "--core-price",
            paramLabel = "SITE=USD",
            split = ",",
            description = "What a reserved core costs for an hour. The site * stands for all others.")
    List<String> corePrices = List.of();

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
        range.check();
        Instant start;
        Instant end;
        Map<String, Double> prices = Chargeback.corePrices(corePrices);
        Usage usage = new Usage();
        String groups = URLEncoder.encode(
                String.join(",", Chargeback.needs(by, !corePrices.isEmpty())), StandardCharsets.UTF_8);
        Chargeback chargeback;
        try (TollgateClient client = connect()) {
            CellHistories cells = new CellHistories(client, range.leftOut, err());
            end = range.end(cells.now());
            start = range.start(Instant.EPOCH, end);
            String path = "/v1/usage?from=" + start + "&to=" + end + "&by=" + groups + "&limit=" + PAGE_ROWS + "&cell=";
            Map<String, CompletableFuture<Usage.Page>> firstPages = new HashMap<>();
            cells.forEachCell(
                    cell -> firstPages.put(cell.name(), ask(client, path + cell.name())),
                    cell -> addPages(client, path + cell.name(), requireNonNull(firstPages.get(cell.name())), usage));
            chargeback = new Chargeback(usage, await(client.topology()).topology(), prices);
        }
        String text = text(chargeback, start, end);
        if (file == null) {
            System.out.write(text.getBytes(StandardCharsets.UTF_8));
            System.out.flush();
        } else {
            DraftFile.write(file, csv ? "\uFEFF" + text : text); // Without the mark, Excel misreads UTF-8.
        }
        return 0;
    }

    private static CompletableFuture<Usage.Page> ask(TollgateClient client, String path) {
        return client.request("GET", path, null, Usage.Page.class);
    }

    private void addPages(TollgateClient client, String path, CompletableFuture<Usage.Page> first, Usage usage) {
        Usage.Page page = awaitPage(client, path, first);
        page.rows().forEach(usage::add);
        while (page.next() != null) {
            String next = path + "&cursor=" + page.next();
            page = awaitPage(client, next, ask(client, next));
            page.rows().forEach(usage::add);
        }
    }

    /** A replica with a new disk needs a while for a long history. */
    private Usage.Page awaitPage(TollgateClient client, String path, CompletableFuture<Usage.Page> asked) {
        for (CompletableFuture<Usage.Page> page = asked; ; page = ask(client, path)) {
            try {
                return await(page);
            } catch (TollgateException fault) {
                if (!String.valueOf(fault.getMessage()).contains(Usage.STILL_SUMMING)) {
                    throw fault;
                }
                err().line(Usage.STILL_SUMMING);
            }
        }
    }

    private String text(Chargeback chargeback, Instant start, Instant end) throws IOException {
        List<UsageRow> rows = by.stream()
                .distinct()
                .flatMap(one -> chargeback.rows(one).stream())
                .toList();
        if (json) {
            return Json.text(new Document(start, end, range.leftOut, rows)) + "\n";
        }
        return csv
                ? UsageText.csv(rows, !corePrices.isEmpty() || by.stream().anyMatch(one -> one.contains(":")))
                : by.stream()
                        .map(one -> UsageText.table(one, chargeback.rows(one)))
                        .collect(Collectors.joining("\n"));
    }
}
