package dev.tollgate.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A table's statistics lie in its own folder, which may be open to all, but they hold the least and greatest values of each file
 * under it. So they are under the rules of every exposed folder inside the table.
 *
 * @param kind what a refusal calls the file
 * @param tableDepth how many names of the file's path lead to its table
 */
record TableStatistics(String kind, int tableDepth) {
    /** Manifests and their lists, Puffin files, and the statistics of partitions. */
    private static final Pattern ICEBERG_FILE = Pattern.compile("(?s).*\\.(avro|stats|puffin)|partition-stats-.*");

    /** As Iceberg names them. With {@code write.metadata.path}, their folder may have any name. */
    private static final Pattern ICEBERG_NAME =
            Pattern.compile("(?s).*-m\\d+\\.avro|snap--?\\d+-.*\\.avro|.*\\.(stats|puffin)|partition-stats-.*");

    /** Whether the file of this path may hold values of the {@link IcebergPlaces} that its folder names. */
    static boolean mayBeIcebergs(List<String> names) {
        String name = names.get(names.size() - 1);
        return ICEBERG_NAME.matcher(name).matches()
                || (names.size() > 1
                        && names.get(names.size() - 2).equals("metadata")
                        && ICEBERG_FILE.matcher(name).matches());
    }

    /** One for each table whose values the file of this path may hold. */
    static List<TableStatistics> in(List<String> names) {
        List<TableStatistics> found = new ArrayList<>();
        for (int depth = 0; depth < names.size(); depth++) {
            if (names.get(depth).equals("_delta_log")) {
                found.add(new TableStatistics("Delta log", depth));
            } else if (names.get(depth).equals("metadata")
                    && depth == names.size() - 2
                    && ICEBERG_FILE.matcher(names.get(depth + 1)).matches()) {
                found.add(new TableStatistics("file of Iceberg's metadata", depth));
            }
        }
        return found;
    }

    String mayHoldValuesOf(String folder) {
        return "This " + kind + " may hold values of " + folder + ". ";
    }
}
