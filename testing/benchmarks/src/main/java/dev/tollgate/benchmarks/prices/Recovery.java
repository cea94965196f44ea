package dev.tollgate.benchmarks.prices;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Decision;
import dev.tollgate.model.TraceLine;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import java.util.Arrays;
import java.util.Locale;

/**
 * Measures how soon prices are back after every cell has lost its leader at once, so that no cell can teach another. It
 * compares each half minute after that with the same replay without a failover, summed over several seeds.
 *
 * <p>The arguments are the names of workloads.
 */
public final class Recovery implements ReplayObserver {
    private static final int SEEDS = 6;
    private static final double FAILOVER_S = 600;
    private static final double WINDOW_S = 30;
    private static final int WINDOWS = 6;

    private final double[] prices = new double[WINDOWS];
    private final double[] offered = new double[WINDOWS];
    private final double[] refused = new double[WINDOWS];

    private Recovery() {}

    public static void main(String[] arguments) {
        System.out.println("| workload | seconds after | prices, over undisturbed | refused | undisturbed |\n"
                + "| --- ".repeat(5) + "|");
        Arrays.stream(arguments).parallel().map(Recovery::measure).forEachOrdered(System.out::print);
    }

    private static String measure(String name) {
        ReplayOptions usual = ReplayOptions.of(Policies.named(Policies.DEFAULT));
        Recovery undisturbed = replay(name, usual);
        Recovery failed = replay(name, usual.withFailoverAtS(FAILOVER_S));
        StringBuilder rows = new StringBuilder();
        for (int window = 0; window < WINDOWS; window++) {
            rows.append(String.format(
                    Locale.ROOT,
                    "| %s | %.0f to %.0f | %.2f | %.2f%% | %.2f%% |%n",
                    name,
                    window * WINDOW_S,
                    (window + 1) * WINDOW_S,
                    failed.prices[window] / undisturbed.prices[window],
                    100 * failed.refused[window] / failed.offered[window],
                    100 * undisturbed.refused[window] / undisturbed.offered[window]));
        }
        return rows.toString();
    }

    private static Recovery replay(String name, ReplayOptions options) {
        Recovery recovery = new Recovery();
        for (int seed = 2; seed < 2 + SEEDS; seed++) {
            Workload workload = Workload.of(name, seed).withSeconds(FAILOVER_S + WINDOWS * WINDOW_S);
            Replay.run(workload.topology(), workload, options, recovery);
        }
        return recovery;
    }

    @Override
    public void decided(TraceLine line, Decision decision, double atS) {
        int window = windowOf(line.atS());
        if (window >= 0 && window < WINDOWS) {
            offered[window] += line.query().value();
            refused[window] +=
                    decision instanceof Decision.Rejection ? line.query().value() : 0;
        }
    }

    @Override
    public double samplePeriodS() {
        return 1;
    }

    @Override
    public void sampled(double atS, CapacityView view) {
        int window = windowOf(atS);
        if (window >= 0 && window < WINDOWS) {
            view.resources().forEach(resource -> prices[window] += resource.price());
        }
    }

    private static int windowOf(double atS) {
        return (int) Math.floor((atS - FAILOVER_S) / WINDOW_S);
    }
}
