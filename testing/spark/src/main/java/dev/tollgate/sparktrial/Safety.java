package dev.tollgate.sparktrial;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One application gets plain Spark's result or a refusal that changes nothing, and leaves no rows behind. */
record Safety(Trial trial) {
    void run() throws Exception {
        Map<String, String> settings = Refusals.settings(trial.lake);
        settings.put("spark.tollgate.targetSeconds", "0.01");
        settings.putAll(UnplannedReads.settings(trial));
        // Only a restricted folder that exists when a process starts can be hidden from it.
        Refusals.writeTables(trial);
        UnplannedReads.writeTables(trial);
        Analyst analyst = trial.placed(settings);
        new SameResults(trial, analyst).run();
        new UnplannedReads(trial, analyst).run();
        new Copies(trial).ownCodeChangesNothing(analyst);
        new Refusals(trial, analyst).run();

        try (AutoCloseable frozen = trial.estate.freezeRelay("iad")) {
            var unused = SameResults.startTransfer(trial, analyst, "unfinished");
            checkScratchEmptiedBy(trial, analyst::finish);
        }
    }

    /** Those that the driver is fetching. */
    static List<File> partialFiles(Trial trial) throws IOException {
        return scratch(trial).stream()
                .filter(folder -> folder.startsWith(trial.estate.scratch(Lake.HOME)))
                .flatMap(
                        folder -> Stream.ofNullable(folder.toFile().listFiles()).flatMap(Stream::of))
                .filter(file -> file.getName().endsWith(".partial"))
                .toList();
    }

    static void checkScratchEmptiedBy(Trial trial, Runnable end) throws Exception {
        trial.checks.that(
                scratch(trial).size() > 1,
                "files are not in use at two sites, so their removal cannot be checked: " + scratch(trial));
        end.run();
        try {
            Processes.await("the scratch folders to empty", () -> scratch(trial).isEmpty());
        } catch (IllegalStateException late) {
            trial.checks.that(false, "the application has ended, and left " + scratch(trial));
        }
    }

    private static List<Path> scratch(Trial trial) throws IOException {
        List<Path> folders = new ArrayList<>();
        for (String site : Lake.SITES) {
            try (Stream<Path> entries = Files.list(trial.estate.scratch(site))) {
                entries.filter(Files::isDirectory).forEach(folders::add);
            }
        }
        return folders;
    }
}
