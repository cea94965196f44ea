package dev.tollgate.sparktrial;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.RawLocalFileSystem;

/** No driver or executor starts where it could write one of a folder's several copies, or read a folder that is forbidden at its site. */
record Copies(Trial trial) {
    private static final String UNCHANGED = "unchanged";

    void ownCodeChangesNothing(Analyst analyst) throws IOException {
        Path file = Files.writeString(trial.lake.copied().resolve("_kept"), "row");
        List<String> outcomes = analyst.rows(Cells.CHANGE_BY_OWN_CODE.of(file.toString()));
        System.out.println("== the driver's and a task's own code change one copy\n   " + outcomes);
        trial.checks.that(
                outcomes.size() == 10 && outcomes.stream().allMatch(UNCHANGED::equals), "one was let through");
        Files.deleteIfExists(file);
    }

    /** While no other application holds the workers' cores. */
    void writersDoNotStart() throws Exception {
        Path copied = trial.lake.copied();
        refused("writable-driver", List.of(), Map.of(), "Mount " + copied + "/ read-only");
        refused("no-plugin", Lake.readOnly(copied), Map.of("spark.plugins", ""), "to spark.plugins");

        // Only this driver has the folder read-only, so each executor could write it.
        Path other = Files.createDirectory(trial.lake.root().resolve("other"));
        Map<String, String> more = Map.of(
                "spark.tollgate.folder.other.path",
                other.toString(),
                "spark.tollgate.folder.other.primary",
                other.toString(),
                "spark.tollgate.folder.other.sites",
                "iad,sin",
                "spark.cores.max",
                "1");
        refused(
                "writable-executor",
                Lake.readOnly(copied, other),
                trial.spark.settings(more),
                "Unable to create executor due to file:" + other + "/ is kept at [iad, sin]");
    }

    /** While no other application holds the workers' cores. No site here is allowed. */
    void readersDoNotStart() throws Exception {
        List<String> prefix = new ArrayList<>(Lake.readOnly(trial.lake.copied()));
        Map<String, String> more = Map.of(
                "spark.tollgate.folder.customers.path",
                        trial.lake.root().resolve("customers").toString(),
                "spark.tollgate.folder.customers.allowedSites", "ams",
                "spark.tollgate.folder.customers.aggregatesMayLeave", "true",
                "spark.cores.max", "1");
        String rule = "The rows of customers may reach only [ams]. This process is at ";
        refused("reading-driver", prefix, more, rule + "[fra]");

        prefix.addAll(new HostViews(trial.processes, more).ofDriver("reading-executor"));
        refused("reading-executor", prefix, trial.spark.settings(more), "Unable to create executor due to " + rule);
    }

    private void refused(String name, List<String> prefix, Map<String, String> more, String why) throws Exception {
        Map<String, String> settings = trial.estate.settings(trial.spark::host);
        settings.put("spark.master", "local");
        settings.putAll(more);
        settings.putAll(Processes.UNTIMED);
        Path log = trial.processes.folder.resolve(name + ".log");
        System.out.println("== " + name + "\n   " + why);
        try (DriverProcess driver =
                new DriverProcess(trial.processes, name, prefix, trial.spark.host(Lake.HOME), settings, Driver.class)) {
            var job = new Analyst(driver).send(name, Driver.AS_RDD + "SELECT 1");
            Processes.awaitStart(
                    name, () -> job.isDone() || Files.readString(log).contains(why));
            trial.checks.that(Files.readString(log).contains(why), "it started");
        }
    }

    /** In a driver or a task. */
    static List<String> tryToChange(String name) {
        Path file = Path.of(name);
        var path = new org.apache.hadoop.fs.Path(name);
        List<String> outcomes = new ArrayList<>();
        for (Callable<?> change : List.<Callable<?>>of(
                () -> Files.writeString(file, "other"),
                () -> new ProcessBuilder("rm", name).start().waitFor(),
                () -> FileSystem.getLocal(new Configuration()).delete(path, false),
                () -> FileContext.getLocalFSFileContext().delete(path, false),
                () -> madeWithNew().delete(path, false))) {
            try {
                change.call();
            } catch (Exception refusal) {
                // Some calls throw, and others only return false. The file shows what each did.
            }
            outcomes.add(file.toFile().length() == "row".length() ? UNCHANGED : "changed");
        }
        return outcomes;
    }

    private static FileSystem madeWithNew() throws IOException {
        FileSystem files = new RawLocalFileSystem();
        files.initialize(URI.create("file:///"), new Configuration());
        return files;
    }
}
