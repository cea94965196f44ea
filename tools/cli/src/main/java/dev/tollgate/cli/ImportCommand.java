package dev.tollgate.cli;

import dev.tollgate.analysis.querylog.CatalogFile;
import dev.tollgate.analysis.querylog.QueryMaker;
import dev.tollgate.analysis.querylog.Spelling;
import dev.tollgate.analysis.querylog.TeamsFile;
import dev.tollgate.analysis.querylog.TraceImport;
import dev.tollgate.console.Progress;
import dev.tollgate.console.Terminal;
import dev.tollgate.formats.Documents;
import dev.tollgate.formats.DraftFile;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "import", description = "Turns a query log into a trace for replay. See docs/import.md.")
final class ImportCommand implements Callable<Integer> {
    private static final int FAULTS_SHOWN = 20;

    @Parameters(arity = "1..*", paramLabel = "LOG", description = "Trino's events, or CSV (.csv, .tsv or .txt).")
    List<Path> logs = new ArrayList<>();

    @Option(names = "--catalog", required = true, paramLabel = "FILE", description = "The tables' sites and sizes.")
    Path catalog = Path.of("");

    @Option(names = "--out", required = true, paramLabel = "FILE", description = "The trace to write.")
    Path out = Path.of("");

    @Option(names = "--topology", paramLabel = "FILE", description = "Checks the sites' names against this estate.")
    @Nullable
    Path topology;

    @Option(names = "--teams", paramLabel = "FILE", description = "Each user's team, which becomes the tenant.")
    @Nullable
    Path teams;

    @Option(names = "--result-site", paramLabel = "SITE", description = "Where outputs go, if the log does not say.")
    @Nullable
    String resultSite;

    /**
     * A replay can then place each input's work by its data, and fit a query that no one site has room for. It is off by
     * default, since Trino runs a query in one cluster, and the replay would promise what it cannot do. Turn it on for an
     * engine that can split its work, such as Spark with the extension. See journal/switches.md.
     */
    @Option(names = "--split", description = "Lets a query's work run at several sites.")
    boolean split;

    @Option(names = "--max-wait-s", paramLabel = "S", description = "How long each query may wait for room.")
    double maxWaitS;

    @Option(names = "--skip-bad-rows", description = "Names every row that cannot be read, and writes the rest.")
    boolean skipBadRows;

    @Option(names = "--decimal", paramLabel = "point|comma", description = "The decimal mark in CSV.")
    Spelling.@Nullable Decimal decimal;

    @Option(names = "--date-order", paramLabel = "dmy|mdy|ymd", description = "How to read a date such as 01/02/2026.")
    Spelling.@Nullable DateOrder dateOrder;

    @Option(
            names = "--quotes",
            paramLabel = "enclose|text",
            description = "Whether quotes in a CSV log enclose cells, or are text as in sacct's output.")
    Spelling.@Nullable Quotes quotes;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "The zone of times in CSV that name none, such as Europe/Berlin.")
    ZoneId zone = ZoneId.of("UTC");

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "The encoding of CSV that is not Unicode, such as windows-1252.")
    @Nullable
    Charset encoding;

    @Override
    public Integer call() throws IOException {
        OutputFiles.checkApart("--out", out, logs);
        OutputFiles.checkApart(
                "--out",
                out,
                Stream.of(catalog, topology, teams).filter(Objects::nonNull).toList());
        Spelling spelling = new Spelling(encoding, decimal, dateOrder, zone, quotes);
        Messages messages = new Messages();
        QueryMaker maker = new QueryMaker(
                CatalogFile.read(catalog, spelling, messages::note),
                teams == null ? TeamsFile.NONE : TeamsFile.read(teams, spelling),
                resultSite,
                !split,
                maxWaitS);
        Estate estate = topology == null ? null : Estate.of(Documents.read(topology, Topology.class));
        try (TraceImport all =
                new TraceImport(maker, estate, messages, OutputFiles.scratchFor(out), OutputFiles.sortBytes())) {
            for (Path log : logs) {
                all.read(log, spelling);
            }
            TraceImport.Size size = all.finish();
            messages.checkFaults();
            all.leftOut().forEach((reason, rows) -> System.err.printf("Left out, %s: %,d%n", reason, rows));
            if (size.queries() == 0) {
                throw new InvalidInputException("", "The log has no query that read a table, so nothing was written.");
            }
            try (DraftFile trace = new DraftFile(out)) {
                all.writeTo(trace.out());
                trace.publish();
            }
            System.err.printf("Wrote %,d queries over %,.0f s to %s%n", size.queries(), size.spanS(), out);
        }
        return 0;
    }

    private final class Messages implements TraceImport.Listener {
        private final Progress progress = new Progress();
        private long faults;

        @Override
        public void fault(String text) {
            if (++faults <= FAULTS_SHOWN || skipBadRows) {
                note(text);
            }
        }

        @Override
        public void note(String text) {
            System.err.println(Terminal.safe(text));
        }

        @Override
        public void progress(long rows) {
            if (progress.isDue()) {
                System.err.printf("%,d rows read%n", rows);
            }
        }

        void checkFaults() {
            if (faults > 0 && !skipBadRows) {
                throw new InvalidInputException(
                        "",
                        "Rows that cannot be read: " + faults
                                + ". Nothing was written. Correct them, or give --skip-bad-rows.");
            }
            if (faults > 0) {
                System.err.printf("Left out, cannot be read: %,d%n", faults);
            }
        }
    }
}
