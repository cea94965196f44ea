package dev.tollgate.benchmarks.prices;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.model.CapacityView;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import dev.tollgate.replay.ReplaySummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Measures how the sites' fills swing on {@code day}. A site's swing is the root mean square of its fill's distance from
 * its own mean over the 30 s around, in percent of its capacity.
 *
 * <p>The arguments are the multiple of the usual rate, the seconds to replay, and any number of {@code
 * POLICY:CELLS:STALENESS_S}.
 */
public final class Herding implements ReplayObserver {
    private static final long SEED = 2;
    private static final double PERIOD_S = 0.25;
    private static final int HALF_WINDOW = 60;
    /** The estate fills during the first half, which is not measured. */
    private final double seconds;

    private final int sites;
    private final List<double[]> fills = new ArrayList<>();

    private Herding(double seconds, int sites) {
        this.seconds = seconds;
        this.sites = sites;
    }

    public static void main(String[] arguments) {
        Workload day = Workload.of("day", SEED);
        Workload workload = day.withPerMinute(day.perMinute() * Double.parseDouble(arguments[0]))
                .withSeconds(Double.parseDouble(arguments[1]));
        System.out.println("| policy | cells | staleness, s | mean swing | worst site | refused | bill |\n"
                + "| --- ".repeat(7) + "|");
        Arrays.stream(arguments, 2, arguments.length)
                .parallel()
                .map(row -> measure(workload, row.split(":", -1)))
                .forEachOrdered(System.out::println);
    }

    private static String measure(Workload workload, String[] fields) {
        Herding herding =
                new Herding(workload.seconds(), workload.topology().sites().size());
        ReplayOptions options = ReplayOptions.of(Policies.named(fields[0]))
                .withCells(Integer.parseInt(fields[1]))
                .withNewsDelayS(Double.parseDouble(fields[2]));
        ReplaySummary summary = Replay.run(workload.topology(), workload, options, herding);
        var swings =
                IntStream.range(0, herding.sites).mapToDouble(herding::swing).summaryStatistics();
        return String.format(
                Locale.ROOT,
                "| %s | %.3f%% | %.3f%% | %.3f%% | $%.0f |",
                String.join(" | ", fields),
                swings.getAverage(),
                swings.getMax(),
                summary.refusedPercent(),
                summary.usd());
    }

    @Override
    public double samplePeriodS() {
        return PERIOD_S;
    }

    @Override
    public void sampled(double atS, CapacityView view) {
        if (atS >= seconds / 2 && atS <= seconds) {
            fills.add(view.resources().stream()
                    .filter(resource -> !resource.name().contains(">"))
                    .mapToDouble(resource -> 100.0 * resource.reserved() / resource.capacity())
                    .toArray());
        }
    }

    private double swing(int site) {
        double[] series = fills.stream().mapToDouble(sample -> sample[site]).toArray();
        return Math.sqrt(IntStream.range(HALF_WINDOW, series.length - HALF_WINDOW)
                .mapToDouble(at -> series[at]
                        - Arrays.stream(series, at - HALF_WINDOW, at + HALF_WINDOW + 1)
                                .average()
                                .orElseThrow())
                .map(distance -> distance * distance)
                .average()
                .orElseThrow());
    }
}
