package dev.tollgate.testbed.commands;

import dev.tollgate.testbed.demo.Demo;
import dev.tollgate.testbed.load.LoadReport;
import dev.tollgate.transport.VertxInternals;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = "Starts a 12-site estate, drives traffic through it, crashes a site, and audits the promises.")
final class DemoCommand implements Callable<Integer> {
    @Option(names = "--seconds", paramLabel = "S", description = "How long the traffic runs.")
    private int seconds = 45;

    @Option(names = "--seed", paramLabel = "N", description = "Picks the traffic.")
    private long seed = 1;

    @Option(
            names = "--replicas",
            paramLabel = "3|5",
            description = "In each cell. Default: 5, or 3 on fewer than 8 cores.")
    private @Nullable Integer replicas;

    @Override
    public Integer call() throws IOException, InterruptedException {
        // On a slow machine, the workers in this JVM would bury the demo's lines under warnings.
        System.setProperty("org.slf4j.simpleLogger.log." + VertxInternals.SLOW_LOOP_LOGGER, "error");
        LoadReport report = new Demo(seconds, seed, replicas, System.out::println).run();
        System.out.println();
        report.lines().forEach(System.out::println);
        System.out.println(report.passed() ? "The demo passed." : "The demo FAILED.");
        return report.passed() ? 0 : 1;
    }
}
