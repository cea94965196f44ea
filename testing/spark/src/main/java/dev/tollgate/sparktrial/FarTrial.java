package dev.tollgate.sparktrial;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.FailableRunnable;

/** TPC-H at three far sites. Plain Spark and Spark with Tollgate each have a driver at fra, and an executor at each site. */
final class FarTrial {
    static final int CORES = Integer.parseInt(option("SITE_CORES", 4));

    /** BBR keeps a connection's least round trip for this long. */
    private static final int LEARNING_S = 10;

    final Checks checks;
    final Tpch tables;
    final FarNetwork network;
    final Analyst plain;
    final Analyst placed;

    /** The drivers to time, by name. */
    final Map<String, Analyst> arms = new LinkedHashMap<>();

    /** A folder at fra, for writes. */
    final Path out;

    private final Path unpaid;

    FarTrial(Processes processes, Checks checks, double scale, Map<String, String> more) throws Exception {
        this(processes, checks, scale, more, Map.of(), "plain Tollgate");
    }

    /** {@code more} settings are for both drivers, and {@code tuning} is for plain Spark's. */
    FarTrial(
            Processes processes,
            Checks checks,
            double scale,
            Map<String, String> more,
            Map<String, String> tuning,
            String usualArms)
            throws Exception {
        this.checks = checks;
        System.out.println("Starting Tollgate and Spark at " + Lake.SITES + ", in " + processes.folder);
        network = new FarNetwork(processes);
        tables = new Tpch(processes, Double.parseDouble(option("SCALE", scale)));
        out = processes.folder.resolve("out");
        unpaid = processes.folder.resolve("unpaid");
        List<Lake.Folder> folders = tables.folders();
        folders.add(new Lake.Folder("out", out, List.of(Lake.HOME)));
        Estate estate = Estate.far(processes, folders, network);
        List<String> readOnly = Lake.readOnly(folders.stream()
                .filter(folder -> folder.sites().size() > 1)
                .map(Lake.Folder::path)
                .toArray(Path[]::new));
        SparkCluster spark = new SparkCluster(
                processes,
                site -> Stream.concat(network.enter(site).stream(), readOnly.stream())
                        .toList(),
                Namespaces.SUBNET);
        spark.awaitWorkers();
        Map<String, String> ofPlain = new HashMap<>(LocalityFileSystem.settings(folders, unpaid));
        ofPlain.putAll(tuning);
        plain = analyst(spark, "plain", ofPlain, more);
        placed = analyst(spark, "placed", estate.settings(spark::host), more);
        for (String name : option("ARMS", usualArms).split(" ")) {
            arms.put(
                    name,
                    switch (name) {
                        case "plain" -> plain;
                        case "Tollgate", FarOverload.WITH_DEADLINES -> placed;
                        default ->
                            throw new IllegalArgumentException(
                                    "ARMS may name plain, Tollgate and deadlines, but not " + name);
                    });
        }
        plain.awaitExecutors();
        placed.awaitExecutors();
        Set<String> errors = new HashSet<>();
        Processes.await("an admission", () -> {
            String error = placed.send("first", "SELECT count(*) FROM range(10)")
                    .join()
                    .error();
            if (!error.isEmpty() && errors.add(error.replaceAll("spark-[-0-9a-f]+", ""))) {
                System.out.println("Not yet: " + error);
            }
            return error.isEmpty();
        });
        List.of(plain, placed).parallelStream().forEach(tables::attach);
    }

    static String option(String name, Object otherwise) {
        return System.getenv().getOrDefault(name, otherwise.toString());
    }

    /** Turns the delays on, and lets the open connections learn of them. */
    void delay() throws Exception {
        network.setDelayed(true);
        TimeUnit.SECONDS.sleep(LEARNING_S);
        arms.values().forEach(analyst -> analyst.rows(tables.statement(6)));
    }

    /** Says how often plain Spark read another site's file for nothing meanwhile. */
    void countingUnpaidReads(FailableRunnable<Exception> timed) throws Exception {
        Files.writeString(unpaid, "");
        timed.run();
        int count = Files.readAllLines(unpaid).size();
        if (count > 0) {
            System.out.println("Plain Spark opened another site's file " + count + " times, and paid no link for it.");
        }
    }

    private static Analyst analyst(SparkCluster spark, String name, Map<String, String> own, Map<String, String> more)
            throws IOException {
        Map<String, String> settings = new HashMap<>(own);
        settings.put("spark.executor.cores", "" + CORES);
        settings.put("spark.cores.max", "" + CORES * Lake.SITES.size());
        settings.put("spark.sql.shuffle.partitions", "" + CORES * Lake.SITES.size());
        settings.put("spark.sql.autoBroadcastJoinThreshold", "10m");
        settings.putAll(more);
        for (String setting : option("SETTINGS", "").split(" ")) {
            if (!setting.isEmpty()) {
                String[] parts = setting.split("=", 2);
                settings.put(parts[0], parts[1]);
            }
        }
        return new Analyst(spark.driver(name, Driver.class, settings));
    }
}
