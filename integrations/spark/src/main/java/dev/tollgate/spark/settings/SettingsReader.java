package dev.tollgate.spark.settings;

import static dev.tollgate.spark.settings.Settings.PREFIX;

import dev.tollgate.spark.PlacementException;
import java.util.Comparator;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.apache.spark.SparkConf;
import org.jspecify.annotations.Nullable;
import scala.Tuple2;

/** Reads the {@code spark.tollgate} settings. Any that is never asked for is unknown. */
final class SettingsReader {
    private final SparkConf conf;
    private final Set<String> asked = new TreeSet<>();

    SettingsReader(SparkConf conf) {
        this.conf = conf;
    }

    /** In any case, and with or without the dot, so that a slip in the prefix is noticed too. */
    static boolean isOurs(String key) {
        return key.toLowerCase(Locale.ROOT).contains("spark.tollgate");
    }

    /** The names between {@code kind} and the last dot of each key that begins so. */
    Set<String> names(String kind) {
        return Stream.of(conf.getAllWithPrefix(PREFIX + kind))
                .map(entry -> entry._1().replaceFirst("\\.[^.]*$", ""))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    @Nullable
    String optional(String key) {
        asked.add(PREFIX + key);
        return conf.contains(PREFIX + key) ? conf.get(PREFIX + key).strip() : null;
    }

    String required(String key) {
        String text = optional(key);
        if (text == null || text.isEmpty()) {
            throw missing(key);
        }
        return text;
    }

    void refuseUnread() {
        for (Tuple2<String, String> setting : conf.getAll()) {
            String key = setting._1();
            if (isOurs(key) && !asked.contains(key)) {
                String nearest = asked.stream()
                        .min(Comparator.comparing(known ->
                                LevenshteinDistance.getDefaultInstance().apply(known, key)))
                        .orElseThrow();
                throw new PlacementException(key + " is not a setting of Tollgate's. The nearest is " + nearest + ".");
            }
        }
    }

    static PlacementException missing(String key) {
        return new PlacementException(PREFIX + key + " is not set, so no query can be placed.");
    }
}
