package dev.tollgate.testbed.commands;

import dev.tollgate.analysis.advice.Copying;
import dev.tollgate.analysis.querylog.CatalogFile;
import dev.tollgate.analysis.querylog.Spelling;
import dev.tollgate.console.ClientCommand;
import dev.tollgate.console.ExitGuard;
import dev.tollgate.console.OutageList;
import dev.tollgate.formats.Documents;
import dev.tollgate.formats.TraceReader;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TraceLine;
import dev.tollgate.testbed.execution.Driver;
import dev.tollgate.testbed.execution.FreeForAll;
import dev.tollgate.testbed.load.ExecutionReport;
import dev.tollgate.testbed.load.Load;
import dev.tollgate.testbed.load.LoadOptions;
import dev.tollgate.testbed.load.LoadReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "load", description = "Sends a trace to a running cluster, renews and completes, and audits.")
final class LoadCommand extends ClientCommand {

    @Option(names = "--trace", required = true, paramLabel = "FILE", description = "Queries as JSON Lines.")
    Path trace = Path.of("");

    @Option(
            names = "--catalog",
            paramLabel = "FILE",
            description = "Takes the inputs' sites from it, as a router would.")
    @Nullable
    Path catalog;

    @Option(names = "--seconds", paramLabel = "S", description = "Sends only the first S seconds of the trace.")
    @Nullable
    Double seconds;

    @Option(names = "--report", paramLabel = "FILE", description = "Writes the result there as JSON.")
    @Nullable
    Path report;

    @Option(names = "--record", paramLabel = "FILE", description = "Keeps every request and reply there, for audit.")
    @Nullable
    Path record;

    @Option(names = "--warm-up", paramLabel = "S", description = "Leaves the first S seconds out of the waits.")
    double warmUpS;

    @Option(names = "--abandon-percent", paramLabel = "P", description = "Leaves this share of the leases to expire.")
    double abandonPercent;

    @Option(
            names = "--id-tag",
            paramLabel = "TEXT",
            description = "Is added to every ID. By default only IDs in use get a tag.")
    @Nullable
    String idTag;

    @Mixin
    private final Execution execution = new Execution();

    @Mixin
    private final OutageList outages = new OutageList();

    private double startS = Double.NaN;

    LoadCommand() {
        super(60);
    }

    @Override
    protected int execute() throws IOException {
        if (report != null && !Files.isDirectory(report.toAbsolutePath().resolveSibling(""))) {
            throw new NoSuchFileException(String.valueOf(report.getParent()));
        }
        LoadOptions options = options();
        Catalog tables = catalog == null ? null : CatalogFile.read(catalog, Spelling.LEARNED);
        try (TraceReader reader = new TraceReader(trace);
                Driver driver = execution.driver(cluster.dir)) {
            Stream<TraceLine> lines = Stream.generate(() -> next(reader))
                    .takeWhile(Objects::nonNull)
                    .map(this::sinceStart)
                    .map(line -> tables == null ? line : Copying.applyTo(line, tables));
            if (driver != null && execution.letAllIn) {
                ExecutionReport result = new FreeForAll(driver, cluster.options(), err()::line)
                        .run(lines.takeWhile(line -> seconds == null || line.atS() < seconds)
                                .iterator());
                return conclude(result, result.lines(), result.passed());
            }
            Load load = new Load(options.runner(driver == null ? execution.timers() : driver));
            try (ExitGuard guard = new ExitGuard(load::stop)) {
                LoadReport result = load.run(lines.iterator());
                return conclude(result, result.lines(), result.passed());
            }
        }
    }

    private TraceLine sinceStart(TraceLine line) {
        if (Double.isNaN(startS)) {
            startS = line.atS() < TraceLine.LEAST_UNIX_TIME_S ? 0 : line.atS();
        }
        // The cluster is taken to give the wait that the query has used up.
        Query query =
                line.withWaitLeft(TenantLimit.named(TenantLimit.OTHERS).build()).query();
        return new TraceLine(line.atS() - startS, line.runsS(), line.time(), query);
    }

    private int conclude(Object result, List<String> lines, boolean passed) throws IOException {
        out().lines(lines);
        if (report != null) {
            Documents.replace(report, result);
        }
        return passed ? 0 : 1;
    }

    private LoadOptions options() throws IOException {
        return new LoadOptions(cluster.targets(), seconds == null ? Double.POSITIVE_INFINITY : seconds)
                .client(cluster.options())
                .record(record)
                .warmUpS(warmUpS)
                .abandonPercent(abandonPercent)
                .outages(outages::read)
                .idTag(idTag)
                .progress(err()::line);
    }

    private static @Nullable TraceLine next(TraceReader reader) {
        try {
            return reader.next();
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }
}
