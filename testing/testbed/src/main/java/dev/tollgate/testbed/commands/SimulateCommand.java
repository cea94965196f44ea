package dev.tollgate.testbed.commands;

import dev.tollgate.console.Progress;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.simulation.faults.Campaign;
import dev.tollgate.simulation.faults.Simulation;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "simulate", description = "Checks the promises on the real core, under seeded faults in virtual time.")
final class SimulateCommand implements Callable<Integer> {
    private static final int MOST_THREADS = 1024;
    private static final int FAILURES_SHOWN = 50;

    @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to run.")
    long seeds = 1000;

    @Option(names = "--first", paramLabel = "SEED", description = "The first of them.")
    long first = 1;

    @Option(names = "--threads", paramLabel = "N", description = "How many run at once.")
    int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--show", paramLabel = "SEED", description = "Runs only this seed, and prints its history.")
    @Nullable
    Long shown;

    @Override
    public Integer call() {
        if (shown != null) {
            System.out.printf(
                    "Passed, with fingerprint %016x%n",
                    new Simulation(shown).run(System.out::println).fingerprint());
            return 0;
        }
        if (seeds < 1) {
            throw new InvalidInputException("--seeds", "is " + seeds + ". Give 1 or more.");
        }
        if (threads < 1 || threads > MOST_THREADS) {
            throw new InvalidInputException("--threads", "is " + threads + ". Give 1 to " + MOST_THREADS + ".");
        }
        Progress progress = new Progress();
        Campaign campaign = Campaign.run(first, seeds, threads, done -> {
            if (progress.isDue()) {
                System.err.printf("%,d of %,d seeds%n", done, seeds);
            }
        });
        print(campaign);
        return campaign.failures().isEmpty() && campaign.tooRare().isEmpty() ? 0 : 1;
    }

    private void print(Campaign campaign) {
        campaign.counts().forEach((kind, count) -> System.out.printf("%,14d %s%n", count, kind));
        campaign.tooRare()
                .forEach((kind, met) -> System.out.printf("Too rare: only %,d seeds met \"%s\".%n", met, kind));
        campaign.failures().entrySet().stream()
                .limit(FAILURES_SHOWN)
                .forEach(failure -> System.out.printf("--show %d fails: %s%n", failure.getKey(), failure.getValue()));
        System.out.printf(
                "%,d of %,d seeds failed. Fingerprint %016x%n",
                campaign.failures().size(), seeds, campaign.fingerprint());
    }
}
