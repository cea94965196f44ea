package dev.tollgate.spark.plan;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;

/** Tells by a file's path whether Delta or Iceberg keeps other files' least and greatest values in it. */
public final class TableMetadataFiles {
    /** Those in a table's own directory that hold such files. */
    public static final List<String> DIRECTORIES = List.of("_delta_log", "metadata");

    private static final String UUID = "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

    /** The names that Iceberg gives to manifests, their lists, statistics and versions of a table. */
    private static final Pattern ICEBERGS_NAME = Pattern.compile(
            "(@-m\\d+|snap-\\d+-\\d+-@|optimized-m-@.*|stage-\\d+-task-\\d+-manifest.*)\\.avro|.*@\\.stats|partition-stats-\\d+-@.*|(\\d+-@|v\\d+)(\\.gz)?\\.metadata\\.json"
                    .replace("@", UUID));

    /** Other writers may choose other names. This is the relays' rule. */
    private static final Pattern IN_ICEBERGS_DIRECTORY =
            Pattern.compile("(?s)(.*/)metadata/([^/]*\\.(avro|stats|puffin)|partition-stats-[^/]*)/");

    private TableMetadataFiles() {}

    /**
     * The rules of the rows that it may describe. An Iceberg table's data can lie in any folder, and only its manifests say where.
     *
     * @param file as {@link Folder#normal} gives it
     */
    static Residency describedBy(String file, Folders folders) {
        int log = file.indexOf("/_delta_log/");
        if (log >= 0) {
            return folders.residencyUnder(new Path(file.substring(0, log + 1)));
        }
        String name = file.substring(file.lastIndexOf('/', file.length() - 2) + 1, file.length() - 1);
        if (ICEBERGS_NAME.matcher(name).matches()) {
            return folders.residency();
        }
        Matcher table = IN_ICEBERGS_DIRECTORY.matcher(file);
        return table.matches() ? folders.residencyUnder(new Path(table.group(1))) : Residency.ANYWHERE;
    }
}
