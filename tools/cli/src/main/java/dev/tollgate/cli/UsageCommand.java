package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;

import dev.tollgate.analysis.usage.Grouping;
import dev.tollgate.analysis.usage.Usage;
import dev.tollgate.analysis.usage.UsageRow;
import dev.tollgate.analysis.usage.UsageText;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.formats.Json;
import dev.tollgate.model.CapacityView.CellView;
import dev.tollgate.model.Event;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "usage", description = "Reports usage, refusals and the transfer bill by tenant, site and link.")
final class UsageCommand extends ClientCommand {
    record Document(Instant from, Instant to, List<String> cellsLeftOut, List<UsageRow> rows) {}

    @Option(names = "--from", paramLabel = "TIME", description = "Such as 2026-03-01 (UTC) or 2026-03-01T09:00+01:00.")
    @Nullable
    String from;

    @Option(names = "--to", paramLabel = "TIME", description = "The first moment that is left out. Default: now.")
    @Nullable
    String to;

    @Option(names = "--by", paramLabel = "GROUP", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    List<Grouping> by = List.of(Grouping.TENANT, Grouping.SITE, Grouping.LINK);

    @Option(names = "--csv", description = "Writes CSV.")
    boolean csv;

    @Option(names = "--json", description = "Writes JSON.")
    boolean json;

    @Option(names = "--out", paramLabel = "FILE", description = "Writes there, as CSV or JSON if its name says so.")
    @Nullable
    Path file;

    @Option(names = "--without-cell", paramLabel = "NAME", description = "Leaves out a lost cell's queries.")
    List<String> leftOut = new ArrayList<>();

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
        Instant now = Instant.now();
        Instant start = from == null ? Instant.EPOCH : time("--from", from);
        Instant end = to == null || time("--to", to).isAfter(now) ? now : time("--to", to);
        Usage usage = new Usage(start, end);
        try (TollgateClient client = connect()) {
            for (CellView cell : await(client.capacity()).cells()) {
                if (leftOut.contains(cell.name())) {
                    err().line("Leaving out the queries of " + cell.name() + ".");
                } else {
                    readOrAdvise(client, cell, usage);
                }
            }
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

    private void readOrAdvise(TollgateClient client, CellView cell, Usage usage) {
        try {
            read(client, cell, usage);
        } catch (TollgateException fault) {
            if (cell.fenced() && fault.status() == 410) {
                throw new InvalidInputException(
                        "--without-cell " + cell.name(),
                        "is needed, since that cell is fenced and its history is lost.");
            }
            throw fault;
        }
    }

    /** Stops at the history's length as it was at the start, so that a busy cell cannot keep it going. */
    private void read(TollgateClient client, CellView cell, Usage usage) {
        err().line("Reading the history of " + cell.name() + "...");
        Progress progress = new Progress();
        long last = cell.reachable() ? cell.seq() : Long.MAX_VALUE;
        List<Event> page = await(client.events(cell.name(), 0));
        while (!page.isEmpty()) {
            page.forEach(usage::add);
            long reached = page.get(page.size() - 1).seq();
            page = reached >= last ? List.of() : await(client.events(cell.name(), reached));
            if (progress.isDue()) {
                err().line("%,d of %,d events".formatted(reached, Math.max(reached, cell.seq())));
            }
        }
        usage.endHistory();
    }

    private String text(Usage usage, Instant start, Instant end) throws IOException {
        List<UsageRow> rows =
                by.stream().distinct().flatMap(one -> usage.rows(one).stream()).toList();
        if (json) {
            return Json.text(new Document(start, end, leftOut, rows)) + "\n";
        }
        return csv
                ? UsageText.csv(rows)
                : by.stream().map(one -> UsageText.table(one, usage.rows(one))).collect(Collectors.joining("\n"));
    }

    private static Instant time(String option, String text) {
        try {
            return text.contains(":")
                    ? OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant()
                    : LocalDate.parse(text.strip()).atStartOfDay(ZoneOffset.UTC).toInstant();
        } catch (DateTimeParseException fault) {
            throw new InvalidInputException(
                    option,
                    "is '" + text + "'. Give a day such as 2026-03-01, or a time with its zone: 2026-03-01T09:00Z.");
        }
    }
}
