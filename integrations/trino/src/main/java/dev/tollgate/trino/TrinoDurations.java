package dev.tollgate.trino;

import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lengths of time as Trino writes them, such as {@code 4.00h}. */
final class TrinoDurations {
    private static final Pattern TIME = Pattern.compile("(\\d+(?:\\.\\d+)?)\\s*([a-z]+)");
    private static final Map<String, Double> UNIT_MS =
            Map.of("ns", 1e-6, "us", 1e-3, "ms", 1.0, "s", 1e3, "m", 60e3, "h", 3600e3, "d", 86_400e3);

    private TrinoDurations() {}

    /** Null if the text is not one. */
    static @Nullable Duration parse(String text) {
        Matcher time = TIME.matcher(text.strip());
        Double unitMs = time.matches() ? UNIT_MS.get(time.group(2)) : null;
        return unitMs == null ? null : Duration.ofMillis((long) (Double.parseDouble(time.group(1)) * unitMs));
    }
}
