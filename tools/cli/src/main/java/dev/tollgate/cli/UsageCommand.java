package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.analysis.usage.Chargeback;
import dev.tollgate.analysis.usage.UsageText;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.console.ClientCommand;
import dev.tollgate.formats.DraftFile;
import dev.tollgate.formats.Json;
import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.ledger.usage.UsageRow;
import dev.tollgate.model.Event;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "usage",
        description = "Reports usage, refusals and the transfer bill by tenant, department, label, site and link.")
final class UsageCommand extends ClientCommand {
    private static final int PAGE_ROWS = 10_000;
    private static final String UNDATED = " (undated)";

    record Document(Instant from, Instant to, List<String> cellsLeftOut, List<UsageRow> rows, List<UsageRow> undated) {}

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
            description = "What a core costs for an hour. The site * stands for all others.")
    List<String> corePrices = List.of();

    @Option(
            names = "--spare-share",
            paramLabel = "SHARE",
            description = "What a spare core costs, from 0 to 1 of a reserved one. The default is 1.")
    @Nullable
    Double spareShare;

    @Option(names = "--csv", description = "Writes CSV.")
    boolean csv;

    @Option(names = "--json", description = "Writes JSON.")
    boolean json;

    @Option(names = "--out", paramLabel = "FILE", description = "Writes there, as CSV or JSON if its name says so.")
    @Nullable
    Path file;

    private final Usage dated = new Usage();
    private final Usage undated = new Usage();
    private final UsageEras eras = new UsageEras();

    UsageCommand() {
        super(30);
    }

    @Override
    protected int execute() throws IOException {
        if (csv && json) {
            throw new InvalidInputException("--csv", "cannot go with --json. Give one of them.");
        }
        if (!csv && !json && file != null) {
            csv = file.toString().endsWith(".csv");
            json = file.toString().endsWith(".json");
        }
        if (spareShare != null && corePrices.isEmpty()) {
            throw new InvalidInputException("--spare-share", "is a share of --core-price. Give that too.");
        }
        range.check();
        Instant start;
        Instant end;
        Map<String, Double> prices = Chargeback.corePrices(corePrices);
        String groups = groups(by);
        Chargeback chargeback;
        try (TollgateClient client = connect()) {
            CellHistories cells = new CellHistories(client, range.leftOut, err());
            end = range.end(cells.now());
            start = range.start(Instant.EPOCH, end);
            Topology topology = await(client.topology()).topology();
            String path = path(start, end, groups);
            Map<String, CompletableFuture<Usage.Page>> firstPages = new HashMap<>();
            cells.forEachCell(cell -> firstPages.put(cell.name(), ask(client, path + cell.name())), cell -> {
                String ofCell = path + cell.name();
                Usage.Page first = awaitPage(client, ofCell, requireNonNull(firstPages.get(cell.name())));
                Consumer<Usage.Page> sums = page -> page.addTo(dated, undated);
                if (by.contains(Chargeback.DEPARTMENT)) {
                    sums = sums.andThen(readEras(client, cell.name(), first.parents(), end, topology));
                }
                readPages(client, ofCell, first, sums);
            });
            chargeback = new Chargeback(dated, eras.dated(), topology, prices)
                    .withSpareAt(requireNonNullElse(spareShare, 1.0));
        }
        if (by.stream().anyMatch(one -> one.startsWith("label"))
                && Stream.of(dated, undated)
                        .allMatch(usage -> usage.rows(Grouping.LABEL).isEmpty()
                                && usage.rows(Grouping.LABEL_SITE).isEmpty())) {
            err().line("No query in this range has that label. Check its key.");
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

    private String groups(List<String> wanted) {
        return URLEncoder.encode(
                String.join(",", Chargeback.needs(wanted, !corePrices.isEmpty())), StandardCharsets.UTF_8);
    }

    private static String path(Instant start, Instant end, String groups) {
        return "/v1/usage?from=" + start + "&to=" + end + "&by=" + groups + "&limit=" + PAGE_ROWS + "&cell=";
    }

    /** If parents changed within the range, this asks for each part of it. Otherwise it returns what takes the whole range's pages. */
    private Consumer<Usage.Page> readEras(
            TollgateClient client, String cell, @Nullable List<Usage.Parents> changes, Instant end, Topology today) {
        if (changes == null) {
            err().line("The leader of " + cell + " runs an earlier release, so its usage goes by today's parents.");
            return eras.under(today);
        }
        if (changes.size() == 1) {
            return eras.under(topologyOf(client, cell, changes.get(0)));
        }
        for (int part = 0; part < changes.size(); part++) {
            Instant from = Instant.ofEpochMilli(changes.get(part).fromMs());
            Instant to = part + 1 < changes.size()
                    ? Instant.ofEpochMilli(changes.get(part + 1).fromMs())
                    : end;
            String path = path(from, to, groups(List.of(Chargeback.DEPARTMENT))) + cell;
            readPages(
                    client,
                    path,
                    awaitPage(client, path, ask(client, path)),
                    eras.under(topologyOf(client, cell, changes.get(part))));
        }
        return page -> {};
    }

    private static Topology topologyOf(TollgateClient client, String cell, Usage.Parents parents) {
        Event event = await(client.events(cell, parents.seq() - 1, 1)).get(0);
        return ((Event.Amend) event).charter().topology();
    }

    private void readPages(TollgateClient client, String path, Usage.Page first, Consumer<Usage.Page> each) {
        Usage.Page page = first;
        each.accept(page);
        while (page.next() != null) {
            String next = path + "&cursor=" + page.next();
            page = awaitPage(client, next, ask(client, next));
            each.accept(page);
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
        Map<String, List<UsageRow>> tables = new LinkedHashMap<>();
        by.forEach(one -> tables.put(one, chargeback.rows(one)));
        if (json) {
            List<UsageRow> withoutDate = by.stream()
                    .distinct()
                    .flatMap(one -> chargeback.of(undated, eras.undated()).rows(one).stream())
                    .toList();
            return Json.text(new Document(start, end, range.leftOut, rowsOf(tables), withoutDate)) + "\n";
        }
        for (String one : by) {
            List<UsageRow> rows = chargeback.of(undated, eras.undated()).rows(one).stream()
                    .map(row -> row.as(one + UNDATED, row.tenant()))
                    .toList();
            if (!rows.isEmpty()) {
                tables.put(one + UNDATED, rows);
            }
        }
        return csv
                ? UsageText.csv(
                        rowsOf(tables), !corePrices.isEmpty() || by.stream().anyMatch(one -> one.contains(":")))
                : tables.entrySet().stream()
                        .map(table -> UsageText.table(table.getKey(), table.getValue()))
                        .collect(Collectors.joining("\n"));
    }

    private static List<UsageRow> rowsOf(Map<String, List<UsageRow>> tables) {
        return tables.values().stream().flatMap(List::stream).toList();
    }
}
