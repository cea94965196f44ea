package dev.tollgate.analysis.report;

import static java.util.Objects.requireNonNull;

import dev.tollgate.analysis.billing.Totals;
import dev.tollgate.analysis.bound.Bound;
import dev.tollgate.formats.Json;
import dev.tollgate.replay.ReplaySummary;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The page's data. The first run is the one under study.
 *
 * @param title such as the trace's name
 * @param tracesPerMonth null if the trace says too little of a month
 * @param totals those of each run. All totals are for a month, or else for the trace.
 * @param baseline the name of the run that stands for today, or null if none does
 * @param bound null if the runs differ in their estates
 */
public record Report(
        String title,
        Periods periods,
        @Nullable Double tracesPerMonth,
        List<Recording.Run> runs,
        List<Totals> totals,
        @Nullable String baseline,
        Changes changes,
        List<Setting> tradeOff,
        @Nullable Bound bound) {
    /**
     * The first run again, with something changed.
     *
     * @param afterEndPercent the share of the value that got in only after the last arrival, when room came for nothing
     */
    public record Trial(ReplaySummary summary, Totals totals, double afterEndPercent) {}

    /**
     * What would help the first run.
     *
     * @param best the best first
     * @param tooShortForWait whether a wait might help, but was not tried
     * @param tooShortForBudget likewise, a higher budget
     */
    public record Changes(List<Change> best, List<String> tried, boolean tooShortForWait, boolean tooShortForBudget) {}

    /**
     * A change that helps.
     *
     * @param obstacle the kind that it removes, or null if it is not aimed at one
     * @param smallerStep less of the same change, which gains at least half as much
     */
    public record Change(
            String description,
            Obstacle.@Nullable Kind obstacle,
            Trial trial,
            @Nullable Change smallerStep) {}

    /** The first run again, with another worth of an admission. */
    public record Setting(double admissionUsd, Totals totals) {}

    /** The data goes in last and without any {@code <}, and the scripts make only text of it. */
    public String html() throws IOException {
        return resource("page.html")
                .replace("/*STYLE*/", resource("page.css"))
                .replace("/*SCRIPT*/", resource("drawing.js") + resource("answer.js") + resource("page.js"))
                .replace("/*DATA*/", Json.text(this).replace("<", "\\u003c"));
    }

    private static String resource(String name) throws IOException {
        try (InputStream bytes = requireNonNull(Report.class.getResourceAsStream(name))) {
            return new String(bytes.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
