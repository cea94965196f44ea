package dev.tollgate.cli;

import dev.tollgate.analysis.querylog.CatalogFile;
import dev.tollgate.analysis.workload.MemoryNeeds;
import dev.tollgate.analysis.workload.Partitions;
import dev.tollgate.analysis.workload.Shapes;
import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "workload", description = "Writes a synthetic workload: topology.json and trace.jsonl.")
final class WorkloadCommand implements Callable<Integer> {
    @Parameters(
            index = "0",
            paramLabel = "SHAPE",
            completionCandidates = ShapeNames.class,
            description = "One of ${COMPLETION-CANDIDATES}. See docs/workloads.md.")
    String shape = "";

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "The folder for the two files.")
    Path folder = Path.of("");

    @Option(names = "--seed", paramLabel = "N", description = "The same seed gives the same files.")
    long seed = 1;

    @Option(names = "--minutes", paramLabel = "M", description = "The length, if not the shape's own.")
    @Nullable
    Double minutes;

    @Option(
            names = "--per-minute",
            paramLabel = "N",
            description = "Queries a minute. The load stays, so more queries are smaller.")
    @Nullable
    Double perMinute;

    @Option(names = "--load", paramLabel = "L", description = "The core-seconds offered, over those of the estate.")
    @Nullable
    Double load;

    @Option(names = "--max-wait-s", paramLabel = "S", description = "How long each query may wait for room.")
    double maxWaitS;

    @Option(names = "--sites", paramLabel = "N", description = "Makes up an estate of this many sites.")
    @Nullable
    Integer sites;

    @Option(names = "--topology", paramLabel = "FILE", description = "Uses this estate.")
    @Nullable
    Path topology;

    @Option(
            names = "--recent-percent",
            paramLabel = "P",
            description = "Gives each read its days, this share of them a week at most, and writes catalog.json.")
    @Nullable
    Double recentPercent;

    @Option(
            names = "--memory",
            description = "Gives sites memory_gb. Half the queries need mostly that, and half mostly cores.")
    boolean memory;

    @Override
    public Integer call() throws IOException {
        Workload workload = onEstate(Workload.of(shape, seed)).withMaxWaitS(maxWaitS);
        workload = minutes == null ? workload : workload.withSeconds(minutes * 60);
        workload = perMinute == null ? workload : workload.withPerMinute(perMinute);
        workload = load == null ? workload : workload.withLoad(load);
        System.out.printf("Writing %s (%s)...%n", shape, workload.shape().about());
        Partitions partitions = recentPercent == null ? null : new Partitions(recentPercent, seed);
        UnaryOperator<TraceLine> days = partitions == null ? line -> line : partitions::withDays;
        MemoryNeeds needs = new MemoryNeeds(seed);
        long queries = memory
                ? workload.on(MemoryNeeds.addTo(workload.topology()))
                        .write(folder, line -> needs.addTo(days.apply(line)))
                : workload.write(folder, days);
        if (partitions != null && queries > 0) {
            CatalogFile.write(folder.resolve("catalog.json"), new Catalog(partitions.tables()));
        }
        System.out.printf(
                "Wrote %,d queries for %d sites to %s%n",
                queries, workload.topology().sites().size(), folder);
        return 0;
    }

    private Workload onEstate(Workload usual) throws IOException {
        if (topology == null) {
            return sites == null ? usual : usual.onSites(sites);
        }
        if (sites != null) {
            throw new InvalidInputException("--sites", "cannot go with --topology. Give one of them.");
        }
        return usual.on(Documents.read(topology, Topology.class));
    }

    static final class ShapeNames implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Shapes.names().iterator();
        }
    }
}
