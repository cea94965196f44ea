package dev.tollgate.trino.plugin;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How the router learns which rules a cluster enforces. An access control can say nothing but no, so the router sets a
 * session property, and the denial is the answer. Trino checks that before a query queues or needs a worker.
 */
public final class Handshake {
    public static final String PROPERTY = "tollgate_rules";

    /** Each of the plugin's denials begins so. */
    public static final String DENIAL = "Tollgate's rules ";

    /**
     * The session properties that must be false before a restricted table is read beside one that is kept elsewhere. With
     * the first, Trino filters one scan by the other's join keys. With the others, it does so by the other's partitions.
     */
    public static final List<String> PUSHDOWNS =
            List.of("enable_dynamic_filtering", "predicate_pushdown_use_table_properties", "optimize_metadata_queries");

    private static final Pattern KEPT = Pattern.compile(DENIAL + keep("(.+?)"));

    private Handshake() {}

    /** How the denial of a table outside its sites goes on. */
    static String keep(String table) {
        return "keep " + table + " to the sites ";
    }

    /** Null unless the message is such a denial. */
    public static @Nullable String tableKeptBy(String message) {
        Matcher kept = KEPT.matcher(message);
        return kept.find() ? kept.group(1) : null;
    }

    public static String answer(String site, String digest) {
        return "for the site " + site + " are in force, with the digest " + digest + ".";
    }
}
