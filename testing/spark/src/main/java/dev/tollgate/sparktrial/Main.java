package dev.tollgate.sparktrial;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.commons.io.FileUtils;

/** What testing/spark/run starts, with the repository's folder and a mode. */
public final class Main {
    private static final List<String> MODES = List.of(
            "demo",
            "demo-short",
            "buckets",
            "shadow",
            "corners",
            "faults",
            "overhead",
            "sizes",
            "overload",
            "far",
            "far-short",
            "far-overload",
            "near",
            "compare",
            "compare-short",
            "scheduling",
            "stages",
            "leases",
            "kryo",
            "sessions",
            "thrift",
            "safety",
            "delta",
            "spare",
            "spare-faults",
            "speeds",
            "iceberg",
            "iceberg-short");
    private static final double GBPS = 0.1;

    /** So that a transfer on spare can be caught halfway. */
    private static final double SLOW_GBPS = 0.005;

    private static final int RTT_MS = 20;
    private static final double SCALE = 0.3;

    private Main() {}

    public static void main(String[] arguments) throws Exception {
        String mode = arguments[1];
        if (!MODES.contains(mode)) {
            System.err.println("The mode is '" + mode + "'. Give one of " + MODES + ".");
            System.exit(2);
        }
        Processes processes = new Processes(Path.of(arguments[0]), Files.createTempDirectory("tollgate-spark"));
        Checks checks = new Checks();
        try {
            run(mode, processes, checks);
        } catch (Exception fault) {
            fault.printStackTrace();
            checks.that(false, fault.toString());
        }
        processes.endAll();
        if (checks.passed() && System.getenv("KEEP_LOGS") == null) {
            FileUtils.deleteQuietly(processes.folder.toFile());
        }
        System.out.println(checks.passed() ? "\nEvery check passed." : "\nFAILED. The logs are in " + processes.folder);
        System.exit(checks.passed() ? 0 : 1);
    }

    private static void run(String mode, Processes processes, Checks checks) throws Exception {
        switch (mode) {
            case "demo" -> new Demo(Trial.withoutSpare(processes, checks, GBPS, RTT_MS)).run(false);
            case "buckets" -> new BucketTables(processes, checks).run();
            case "shadow" -> new ShadowMode(new Trial(processes, checks, 100, 0)).run();
            case "corners" -> new Corners(Trial.withoutSpare(processes, checks, GBPS, RTT_MS)).run();
            case "safety" -> new Safety(Trial.withoutSpare(processes, checks, GBPS, RTT_MS)).run();
            case "delta" -> new DeltaTables(new Trial(processes, checks, 100, 0)).run();
            case "faults" -> new Faults(Trial.withoutSpare(processes, checks, GBPS, RTT_MS)).run(false);
            case "spare" -> new Demo(new Trial(processes, checks, GBPS, RTT_MS)).run(true);
            case "spare-faults" -> new Faults(new Trial(processes, checks, SLOW_GBPS, RTT_MS)).run(false);
            case "iceberg" ->
                new IcebergTrial(processes, checks, Double.parseDouble(FarTrial.option("SCALE", "0.1"))).run(false);
            case "iceberg-short" -> new IcebergTrial(processes, checks, 0.01).run(true);
            case "compare" -> new Comparison(processes, checks, Comparison.Scope.fromEnvironment()).run();
            case "compare-short" -> new Comparison(processes, checks, Comparison.Scope.SHORT).run();
            case "scheduling" -> new Scheduling(new Trial(processes, checks, 100, 0)).run();
            case "stages" -> {
                Trial trial = new Trial(processes, checks, 100, 0);
                Cable cable = new Cable(trial.estate.url("agent", Lake.HOME));
                Map<String, String> settings = new HashMap<>(FaultyFileSystem.SETTINGS);
                settings.put("spark.tollgate.url", cable.url());
                Stages stages = new Stages(trial, trial.untimed(settings));
                stages.run(false);
                stages.runOutages(cable);
            }
            case "leases" -> {
                Trial trial = new Trial(processes, checks, 100, 0, Hub.USD_PER_GB, Map.of());
                Analyst analyst = trial.untimed(FaultyFileSystem.SETTINGS);
                new Layouts(trial, analyst).run();
                new Leases(trial, analyst).run();
                new LostScratch(trial, analyst).run();
                new FullSite(trial, analyst).run();
                new Hub(trial, analyst).run();
                new DrainedSite(trial, analyst).run();
            }
            case "kryo" -> {
                Trial trial = new Trial(processes, checks, 100, 0, Hub.USD_PER_GB, Map.of());
                Map<String, String> settings = new HashMap<>(FaultyFileSystem.SETTINGS);
                settings.put("spark.serializer", "org.apache.spark.serializer.KryoSerializer");
                new Layouts(trial, trial.untimed(settings)).run();
            }
            case "speeds" -> {
                Trial trial = new Trial(processes, checks, GBPS, RTT_MS);
                Map<String, String> settings = new HashMap<>(FaultyFileSystem.SETTINGS);
                settings.putAll(Speeds.SETTINGS);
                Analyst analyst = trial.untimed(settings);
                new Speeds(trial, analyst).run();
                new Deadlines(trial, analyst).run();
            }
            case "sessions" -> new Sessions(new Trial(processes, checks, 100, 0)).run();
            case "thrift" -> {
                Path distribution = Path.of(Objects.requireNonNull(System.getenv("SPARK_HOME"), "Set SPARK_HOME."));
                new Thrift(new Trial(processes, checks, 100, 0), distribution).run();
            }
            case "overhead" -> new Overhead(new Trial(processes, checks, 100, 0)).run();
            case "sizes" -> new SizeErrors(new Trial(processes, checks, 100, 0)).run();
            // The kernel's links have no delay, so the emulated ones get next to none.
            case "overload" -> new Overload(processes, Trial.withoutSpare(processes, checks, Overload.GBPS, 1)).run();
            case "far" ->
                new FarStatements(new FarTrial(processes, checks, SCALE, Map.of())).run(FarStatements.SIX, true);
            case "near" ->
                new FarStatements(new FarTrial(processes, checks, SCALE, Map.of())).run(FarStatements.ALL, false);
            case "far-overload" ->
                new FarOverload(new FarTrial(
                                processes,
                                checks,
                                SCALE,
                                Map.of(),
                                FarOverload.tuned(processes),
                                "plain Tollgate deadlines"))
                        .run();
            case "far-short" -> {
                Map<String, String> settings = new HashMap<>(Processes.UNTIMED);
                // At this scale every table would be small, and no join would read through the relays.
                settings.put("spark.sql.autoBroadcastJoinThreshold", "64k");
                new FarStatements(new FarTrial(processes, checks, 0.01, settings)).run("3 6 12", true);
            }
            default -> {
                Trial trial = Trial.withoutSpare(processes, checks, GBPS, RTT_MS);
                new Demo(trial).run(true);
                new Faults(trial).run(true);
            }
        }
    }
}
