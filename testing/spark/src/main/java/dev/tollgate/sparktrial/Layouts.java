package dev.tollgate.sparktrial;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** A write has plain Spark's files and order, where its query chose them. */
record Layouts(Trial trial, Analyst analyst) {
    private static final String SOME = " FROM shipments WHERE day = 1 AND weight_kg < 40";

    void run() throws IOException {
        for (Analyst side : List.of(analyst, trial.reference)) {
            side.rows("SET spark.sql.adaptive.enabled = false");
        }
        String byHiddenKey =
                "SELECT nullif(customer_id % 5, 3) AS grade, concat('item', id)" + SOME + " ORDER BY grade DESC, id";
        String coalesced = "SELECT /*+ COALESCE(3) */ * FROM (SELECT id" + SOME + " ORDER BY id)";
        for (String sorted : List.of(byHiddenKey, coalesced)) {
            List<String> lines =
                    files(analyst, sorted).stream().flatMap(List::stream).toList();
            System.out.println("== " + sorted + "\n   " + lines.size() + " lines");
            trial.checks.that(
                    lines.equals(files(trial.reference, sorted).stream()
                            .flatMap(List::stream)
                            .toList()),
                    "they are not in plain Spark's order");
        }
        String dealt = "SELECT /*+ REPARTITION(7, id) */ id" + SOME + " SORT BY id";
        List<List<String>> files = files(analyst, dealt);
        System.out.println("== " + dealt + "\n   " + files.size() + " files");
        trial.checks.that(
                files.size() == 7 && files.equals(files(trial.reference, dealt)), "they are not plain Spark's");
    }

    /** The lines of each, in the order of their names. */
    private List<List<String>> files(Analyst side, String query) throws IOException {
        Path folder = trial.lake.root().resolve("written/" + UUID.randomUUID());
        side.rows("INSERT OVERWRITE DIRECTORY '" + folder + "' USING csv " + query);
        List<List<String>> files = new ArrayList<>();
        try (Stream<Path> all = Files.list(folder)) {
            for (Path file : all.filter(one -> one.getFileName().toString().startsWith("part-"))
                    .sorted()
                    .toList()) {
                files.add(Files.readAllLines(file));
            }
        }
        return files;
    }
}
