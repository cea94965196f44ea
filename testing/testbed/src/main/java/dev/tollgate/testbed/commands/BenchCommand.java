package dev.tollgate.testbed.commands;

import dev.tollgate.console.ClientCommand;
import dev.tollgate.console.OutageList;
import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.formats.Documents;
import dev.tollgate.testbed.bench.Bench;
import dev.tollgate.testbed.bench.BenchReport;
import dev.tollgate.testbed.bench.Row;
import dev.tollgate.testbed.bench.Trial;
import dev.tollgate.testbed.bench.Venue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "bench", description = "Measures a fresh local cluster, or with --dir or --url a running one.")
final class BenchCommand extends ClientCommand {
    @Parameters(arity = "1..*", paramLabel = "ROW", description = "What to measure: ${COMPLETION-CANDIDATES}.")
    List<Row> rows = List.of();

    @Option(names = "--report", paramLabel = "FILE", description = "Writes a list of the results there as JSON.")
    @Nullable
    Path report;

    @Option(names = "--scratch", paramLabel = "DIR", description = "Where fresh clusters keep their data.")
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

    @Mixin
    private final TrialOptions settings = new TrialOptions();

    @Mixin
    private final OutageList outages = new OutageList();

    BenchCommand() {
        super(60);
    }

    @Override
    protected int execute() throws IOException, InterruptedException {
        Bench bench = new Bench(err()::line);
        List<BenchReport> results = new ArrayList<>();
        for (Trial trial : rows.stream().map(settings::of).toList()) {
            trial.outages = outages::read;
            BenchReport result = cluster.dir == null && cluster.urls == null
                    ? bench.run(trial, scratch)
                    : bench.run(trial, new Venue(cluster.targets(), cluster.options(), localNodes()));
            if (result.load() != null) {
                err().lines(result.load().lines());
            }
            out().line(result.line());
            results.add(result);
            if (report != null) {
                Documents.replace(report, results);
            }
        }
        return results.stream().allMatch(result -> result.faults().isEmpty()) ? 0 : 1;
    }

    private List<ClusterFile.Node> localNodes() throws IOException {
        return cluster.dir == null ? List.of() : ClusterFile.read(cluster.dir).serving();
    }
}
