package dev.tollgate.testbed.commands;

import dev.tollgate.analysis.workload.Estates;
import dev.tollgate.console.Terminal;
import dev.tollgate.testbed.faults.Conditions;
import dev.tollgate.testbed.faults.Scenario;
import dev.tollgate.testbed.faults.ScenarioRun;
import dev.tollgate.testbed.faults.ScenarioVerdict;
import dev.tollgate.testbed.faults.Scenarios;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "faults",
        description = "Kills, pauses and cuts a 12-site cluster on this machine under load, and audits the promises.")
final class FaultsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO", description = "By default all of them, which takes over an hour.")
    private List<String> names = new ArrayList<>();

    @Option(names = "--list", description = "Lists the scenarios, and runs none.")
    private boolean list;

    @Option(names = "--seed", paramLabel = "N", description = "Picks the traffic and the faults.")
    private long seed = 1;

    @Option(names = "--per-minute", paramLabel = "N", description = "Queries a minute.")
    private double perMinute = 3000;

    @Option(names = "--cells", paramLabel = "N", description = "By default, one for each region.")
    private @Nullable Integer cells;

    @Option(names = "--replicas", paramLabel = "3|5", description = "Where a scenario leaves it open. Default: 5.")
    private @Nullable Integer replicas;

    @Option(names = "--base-port", paramLabel = "P", description = "The first port. By default a free range is picked.")
    private @Nullable Integer basePort;

    @Option(names = "--keep", description = "Keeps the logs and the clients' record even if the run passes.")
    private boolean keep;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Scenario> scenarios = names.isEmpty()
                ? Scenarios.ALL
                : names.stream().map(Scenarios::named).toList();
        Conditions conditions = Conditions.of(Estates.builtIn(), seed, perMinute, cells, basePort);
        conditions = replicas == null ? conditions : conditions.withReplicas(replicas);
        boolean failed = false;
        for (Scenario scenario : scenarios) {
            System.out.printf("%-14s %s%n", scenario.name(), scenario.summary());
            if (!list) {
                ScenarioVerdict verdict = ScenarioRun.run(
                        scenario, conditions, keep, line -> System.out.println("  " + Terminal.safe(line)));
                failed |= !verdict.failures().isEmpty();
                System.out.printf(
                        "%s, seed %d: %d failures, %d targets missed.%n%n",
                        scenario.name(),
                        seed,
                        verdict.failures().size(),
                        verdict.misses().size());
            }
        }
        return failed ? 1 : 0;
    }
}
