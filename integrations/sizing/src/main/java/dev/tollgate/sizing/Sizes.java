package dev.tollgate.sizing;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Estimates a statement's usage from the latest runs of the same shape, that is, the same but for its constants. It takes
 * the runs whose inputs were nearest in size, and scales them. Any thread may call it.
 */
public final class Sizes {
    private static final int MAX_SHAPES = 10_000;
    private static final int RUNS_KEPT = 16;
    private static final int NEAREST = 5;

    /** Below this, fixed costs outweigh the input. */
    private static final double LEAST_GB = 1e-3;

    /** One run. {@code shape} is a digest, so the file holds no SQL. */
    record Run(String shape, double inputGb, Usage used) {}

    private final Map<String, List<Run>> byShape = new LinkedHashMap<>(16, 0.75f, true);
    private final @Nullable RunFile file;

    /** {@code file} keeps the runs for the next process. Null keeps them in memory only. */
    public Sizes(@Nullable Path file) {
        this.file = file == null ? null : new RunFile(file);
        if (this.file != null) {
            this.file.read(this::remember);
            this.file.compact(kept());
        }
    }

    /** Null for a shape that has not run. Too few bytes cost more than too many, so they are the highest of the runs. */
    public synchronized @Nullable Usage estimate(String shape, double inputGb) {
        List<Run> runs = byShape.get(digest(shape));
        if (runs == null) {
            return null;
        }
        List<Run> nearest = runs.stream()
                .sorted(Comparator.comparingDouble(run -> Math.abs(Math.log(growth(run, inputGb)))))
                .limit(NEAREST)
                .toList();
        return new Usage(
                quantile(nearest, 0.5, run -> run.used().coreS() * growth(run, inputGb)),
                quantile(nearest, 0.5, run -> run.used().seconds() * growth(run, inputGb)),
                quantile(nearest, 1, run -> run.used().movedGb() * growth(run, inputGb)));
    }

    /** Figures that are negative or not finite teach nothing. */
    public synchronized void learn(String shape, double inputGb, Usage used) {
        Run run = new Run(digest(shape), inputGb, used);
        if (remember(run) && file != null && file.append(run) > 2L * MAX_SHAPES * RUNS_KEPT) {
            file.compact(kept());
        }
    }

    private boolean remember(Run run) {
        if (!run.used().isValid() || !Double.isFinite(run.inputGb())) {
            return false;
        }
        List<Run> newestFirst = byShape.computeIfAbsent(run.shape(), shape -> new ArrayList<>());
        newestFirst.add(0, run);
        if (newestFirst.size() > RUNS_KEPT) {
            newestFirst.remove(RUNS_KEPT);
        }
        if (byShape.size() > MAX_SHAPES) {
            byShape.remove(byShape.keySet().iterator().next());
        }
        return true;
    }

    /** The oldest first. */
    private List<Run> kept() {
        List<Run> runs = new ArrayList<>();
        for (List<Run> newestFirst : byShape.values()) {
            for (int i = newestFirst.size() - 1; i >= 0; i--) {
                runs.add(newestFirst.get(i));
            }
        }
        return runs;
    }

    private static double growth(Run run, double inputGb) {
        return Math.max(LEAST_GB, inputGb) / Math.max(LEAST_GB, run.inputGb());
    }

    private static double quantile(List<Run> runs, double rank, ToDoubleFunction<Run> figure) {
        double[] sorted = runs.stream().mapToDouble(figure).sorted().toArray();
        return sorted[(int) (rank * (sorted.length - 1))];
    }

    private static String digest(String shape) {
        return UUID.nameUUIDFromBytes(shape.getBytes(StandardCharsets.UTF_8)).toString();
    }
}
