package dev.tollgate.cli;

import dev.tollgate.analysis.bound.Bound;
import dev.tollgate.analysis.bound.Hindsight;
import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Json;
import dev.tollgate.formats.TraceReader;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "bound", description = "Says how much of a trace any scheduler must refuse, and what to enlarge.")
final class BoundCommand implements Callable<Integer> {
    private static final int SHOWN = 10;

    @Option(names = "--topology", required = true, paramLabel = "FILE", description = "The estate.")
    Path topology = Path.of("");

    @Option(names = "--trace", required = true, paramLabel = "FILE", description = "The queries.")
    Path trace = Path.of("");

    @Option(
            names = "--delay-s",
            paramLabel = "S",
            description = "Lets hindsight start a query this long after its max_wait_s.")
    double delayS;

    @Option(
            names = "--rounds",
            paramLabel = "N",
            description =
                    "More rounds give a tighter bound. It is valid after any number. The default is 75, or 300 for a short trace.")
    @Nullable
    Integer rounds;

    @Option(
            names = "--slot-s",
            paramLabel = "S",
            description =
                    "The length of a slot of time. Shorter ones give a tighter bound. By default it suits the trace.")
    @Nullable
    Double slotS;

    @Option(names = "--json", description = "Prints JSON.")
    boolean json;

    @Override
    public Integer call() throws IOException {
        Hindsight hindsight = new Hindsight(rounds, delayS, slotS == null ? 0 : slotS);
        Estate estate = Estate.of(Documents.read(topology, Topology.class));
        Bound bound = hindsight.bound(estate, TraceReader.readAll(trace), BoundCommand::showProgress);
        if (json) {
            System.out.println(Json.text(bound));
        } else {
            print(bound);
        }
        return 0;
    }

    static void showProgress(int round, int rounds, double refusedPercent) {
        if (10L * round / rounds > 10L * (round - 1) / rounds) {
            String proved = refusedPercent > 0 ? ": at least %.3f%% refused".formatted(refusedPercent) : "";
            System.err.printf("Bound, round %d of %d%s%n", round, rounds, proved);
        }
    }

    private static void print(Bound bound) {
        System.out.printf(
                "Even with hindsight, at least %.3f%% of the value is refused: %,.1f of %,.1f, in %,d queries.%n",
                bound.refusedPercent(),
                Math.max(0, bound.offeredValue() - bound.mostValue()),
                bound.offeredValue(),
                bound.queries());
        if (!bound.enlargements().isEmpty()) {
            System.out.printf("%n%-28s %18s %22s%n", "enlarge", "capacity", "value for each 1% more");
        }
        for (Bound.Enlargement one : bound.enlargements().stream().limit(SHOWN).toList()) {
            System.out.printf(
                    "%-28s %,11.1f %-6s %22.2f%n", one.name(), one.capacity(), one.unit(), one.valuePerPercent());
        }
    }
}
