package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;

import dev.tollgate.analysis.querylog.HistoryImport;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.ClientCommand;
import dev.tollgate.console.Terminal;
import dev.tollgate.formats.DraftFile;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "history", description = "Writes a running cluster's queries as a trace: by default, the last day's.")
final class HistoryCommand extends ClientCommand {
    @Option(names = "--out", required = true, paramLabel = "FILE", description = "The trace to write.")
    Path out = Path.of("");

    @Mixin
    private final TimeRange range = new TimeRange();

    HistoryCommand() {
        super(30);
    }

    @Override
    protected int execute() throws IOException {
        OutputFiles.checkApart("--out", out, List.of());
        try (TollgateClient client = connect()) {
            err().line("Wrote %,d queries to %s".formatted(write(client, range, out, err()), out));
        }
        return 0;
    }

    /** Returns the number of queries. */
    static long write(TollgateClient client, TimeRange range, Path trace, Terminal messages) throws IOException {
        range.check();
        CellHistories cells = new CellHistories(client, range.leftOut, messages);
        Instant end = range.end(cells.now());
        Instant start = range.start(end.minus(Duration.ofDays(1)), end);
        Estate estate = Estate.of(await(client.topology()).topology());
        try (HistoryImport all = new HistoryImport(estate, OutputFiles.scratchFor(trace), OutputFiles.sortBytes())) {
            cells.forEachCell(cell -> {
                Chronology chronology = cells.chronology(cell);
                all.beginHistory(chronology);
                cells.readBetween(cell, chronology, start, end, all::add);
                all.endHistory(end);
            });
            if (all.undatedLeftOut() > 0) {
                messages.line("Leaving out %,d queries that nobody can date. `usage` has them in its undated rows."
                        .formatted(all.undatedLeftOut()));
            }
            if (all.queries() == 0) {
                throw new InvalidInputException("--from", "No query was decided since " + start + ". Start earlier.");
            }
            try (DraftFile draft = new DraftFile(trace)) {
                all.writeTo(draft.out());
                draft.publish();
            }
            if (all.resizesLeftOut() > 0) {
                messages.line("Leaving out %,d refused resizes of queries that are not in the trace."
                        .formatted(all.resizesLeftOut()));
            }
            return all.queries();
        }
    }
}
