package dev.tollgate.cli;

import dev.tollgate.analysis.querylog.CatalogFile;
import dev.tollgate.analysis.querylog.QueryMaker;
import dev.tollgate.analysis.querylog.Spelling;
import dev.tollgate.analysis.querylog.TraceImport;
import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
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

    @Option(names = "--result-site", paramLabel = "SITE", description = "Where outputs go, if the log does not say.")
    @Nullable
    String resultSite;

    @Option(names = "--split", description = "Lets a query's work run at several sites.")
    boolean split;

    @Option(names = "--max-wait-s", paramLabel = "S", description = "How long each query may wait for room.")
    double maxWaitS;

    @Option(names = "--skip-bad-rows", description = "Names every row that cannot be read, and writes the rest.")
    boolean skipBadRows;

    @Option(names = "--decimal", paramLabel = "point|comma", description = "The decimal mark in CSV.")
    Spelling.@Nullable Decimal decimal;

    @Option(names = "--date-order", paramLabel = "dmy|mdy", description = "How to read a date such as 01/02/2026.")
    Spelling.@Nullable DateOrder dateOrder;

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
        OutputFiles.checkApart("--out", out, topology == null ? List.of(catalog) : List.of(catalog, topology));
        Spelling spelling = new Spelling(encoding, decimal, dateOrder, zone);
        TraceImport all = new TraceImport(
                new QueryMaker(CatalogFile.read(catalog, spelling), resultSite, !split, maxWaitS),
                topology == null ? null : Estate.of(Documents.read(topology, Topology.class)));
        for (Path log : logs) {
            all.read(log, spelling);
        }
        reportFaults(all.faults());
        all.leftOut().forEach((reason, rows) -> System.err.printf("Left out, %s: %,d%n", reason, rows));
        List<TraceLine> trace = all.trace();
        if (trace.isEmpty()) {
            throw new InvalidInputException("", "The log has no query that read a table, so nothing was written.");
        }
        Files.write(out, trace.stream().map(Json::text).toList());
        System.err.printf(
                "Wrote %,d queries over %,.0f s to %s%n",
                trace.size(), trace.get(trace.size() - 1).atS(), out);
        return 0;
    }

    private void reportFaults(List<String> faults) {
        faults.stream()
                .limit(skipBadRows ? faults.size() : FAULTS_SHOWN)
                .map(Terminal::safe)
                .forEach(System.err::println);
        if (faults.isEmpty()) {
            return;
        }
        if (!skipBadRows) {
            throw new InvalidInputException(
                    "",
                    "Rows that cannot be read: " + faults.size()
                            + ". Nothing was written. Correct them, or give --skip-bad-rows.");
        }
        System.err.printf("Left out, cannot be read: %,d%n", faults.size());
    }
}
