package dev.tollgate.spark.settings;

import static dev.tollgate.spark.settings.Settings.PREFIX;

import dev.tollgate.model.Query;
import dev.tollgate.spark.PlacementException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The only settings that a session may change. Where the application sets a bid or a cost, a session may only lower it.
 *
 * @param bid the query's value, or null if none is set
 * @param finishWithinS 0 for no deadline. With one, a statement reserves only the speed that meets it, so more statements
 *     fit a busy site. It is off by default, since a statement that cannot meet it fails. Set it where a late answer is
 *     worth nothing, as for a dashboard. See journal/spark-overload.md.
 * @param preemptible statements run on idle cores, and reserve none that others need. It is off by default, since their
 *     tasks can then be killed at any time. Turn it on for work that can wait. See journal/preemption.md.
 */
public record Terms(
        @Nullable Double bid,
        @Nullable Double maxUsd,
        double maxWaitS,
        double finishWithinS,
        boolean preemptible,
        @Nullable String job) {
    static final List<String> KEYS =
            List.of("value", "maxUsd", "maxWaitSeconds", "finishWithinSeconds", "preemptible", "job");

    private static final double MOST_USD = 1e15;
    private static final Terms DEFAULTS = new Terms(null, null, 10, 0, false, null);

    static Terms of(Function<String, @Nullable String> settings) {
        return DEFAULTS.changed(settings);
    }

    /** {@code changes} has whole keys. */
    Terms with(Map<String, String> changes) {
        return changed(key -> changes.get(PREFIX + key));
    }

    public double value() {
        return bid == null ? 1 : bid;
    }

    private Terms changed(Function<String, @Nullable String> settings) {
        String label = settings.apply("job");
        return new Terms(
                lowered("value", settings.apply("value"), bid, Query.MAX_VALUE),
                lowered("maxUsd", settings.apply("maxUsd"), maxUsd, MOST_USD),
                Settings.number("maxWaitSeconds", settings.apply("maxWaitSeconds"), maxWaitS, 0, 86_400),
                Settings.number(
                        "finishWithinSeconds",
                        settings.apply("finishWithinSeconds"),
                        finishWithinS,
                        0,
                        Query.MAX_FINISH_WITHIN_S),
                preemptibleAfter(settings.apply("preemptible")),
                label == null ? job : label);
    }

    private boolean preemptibleAfter(@Nullable String text) {
        if (text == null) {
            return preemptible;
        }
        boolean asked = text.strip().equalsIgnoreCase("true");
        if (!asked && !text.strip().equalsIgnoreCase("false")) {
            throw new PlacementException(PREFIX + "preemptible is " + text + ", but must be true or false.");
        }
        if (preemptible && !asked) {
            throw new PlacementException(
                    PREFIX + "preemptible is true for the application, so a session may not turn it off.");
        }
        return asked;
    }

    private static @Nullable Double lowered(String key, @Nullable String text, @Nullable Double limit, double most) {
        if (text == null) {
            return limit;
        }
        double number = Settings.number(key, text, 0, 0, most);
        if (limit != null && number > limit) {
            throw new PlacementException(PREFIX + key + " is " + text
                    + ", but a session may not raise it above the application's " + limit + ".");
        }
        return number;
    }
}
