package dev.tollgate.sparktrial;

import dev.tollgate.sparktrial.Desk.Verdict;
import dev.tollgate.sparktrial.Player.Action;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Runs Spark's own SQL tests and random programs with the extension and without, over TLS and with tokens. */
final class Comparison {
    /**
     * @param tests matches the names of Spark's test files
     * @param desks how many statements run at once
     */
    record Scope(String tests, long firstSeed, int seeds, int desks) {
        static final Scope SHORT =
                new Scope("(having|limit|outer-join|using-join|subquery/in-subquery/in-limit)\\.sql", 0, 60, 6);

        static Scope fromEnvironment() {
            Map<String, String> given = System.getenv();
            return new Scope(
                    given.getOrDefault("TESTS", ".*"),
                    Long.parseLong(given.getOrDefault("FIRST_SEED", "0")),
                    Integer.parseInt(given.getOrDefault("SEEDS", "2000")),
                    Integer.parseInt(given.getOrDefault("AT_ONCE", "6")));
        }
    }

    /** Scans are divided by the first, so both sides need the same. Thousands of finished plans would fill a heap. */
    private static final Map<String, String> BOTH_SIDES = Map.of(
            "spark.sql.leafNodeDefaultParallelism", "4",
            "spark.sql.ui.retainedExecutions", "20",
            "spark.ui.retainedJobs", "100",
            "spark.ui.retainedStages", "100");

    private final Processes processes;
    private final Checks checks;
    private final Scope scope;
    private final Path lake;
    private final DriverProcess plain;
    private final DriverProcess placed;
    private final Estate estate;
    private final ResidencyAudit residency;
    private final Tally tests;
    private final Tally random;

    Comparison(Processes processes, Checks checks, Scope scope) throws Exception {
        this.processes = processes;
        this.checks = checks;
        this.scope = scope;
        tests = new Tally("Spark's own SQL tests", checks);
        random = new Tally("Random statements and DataFrame calls", checks);
        System.out.println("Starting Tollgate with TLS and tokens, and Spark, in " + processes.folder);
        lake = processes.folder.resolve("lake");
        Map<String, String> local = settings("plain");
        local.put("spark.master", "local[4]");
        plain = new DriverProcess(processes, "plain", List.of(), "127.0.0.1", local, Player.class);
        SparkCluster spark = new SparkCluster(processes);
        Desk writer = new Desk(null, plain, 0);
        MarkedTables.all().forEach(table -> writer.require(plain, Action.SQL, table.insertion(lake)));

        List<Lake.Folder> folders = new ArrayList<>(MarkedTables.folders(lake));
        folders.addAll(Shards.folders(lake));
        folders.add(new Lake.Folder("warehouse", lake.resolve("placed"), List.of(Lake.HOME)));
        estate = Estate.secure(processes, folders);
        residency = new ResidencyAudit(processes, checks, estate, spark);
        Map<String, String> settings = settings("placed");
        settings.putAll(estate.settings(spark::host));
        settings.putAll(MarkedTables.residencyRules());
        settings.putAll(residency.settings());
        // A step's cores then vary with what has been learned, which must not change a result.
        settings.put("spark.tollgate.targetSeconds", "0.02");
        settings.put("spark.task.maxFailures", "1");
        placed = spark.driver("placed", Player.class, settings);
    }

    void run() throws Exception {

        Queue<Consumer<Desk>> jobs = new ConcurrentLinkedQueue<>(List.of(this::plantBugs));
        jobs.addAll(sqlTests());
        LongStream.range(scope.firstSeed(), scope.firstSeed() + scope.seeds())
                .forEach(seed -> jobs.add(desk -> {
                    Desk.Finding finding = random(desk, seed);
                    random.add(finding);
                    residency.add(finding.placed());
                }));
        CompletableFuture.allOf(IntStream.range(0, scope.desks())
                        .mapToObj(number -> CompletableFuture.runAsync(
                                () -> work(new Desk(placed, plain, number), jobs), task -> new Thread(task).start()))
                        .toArray(CompletableFuture[]::new))
                .join();
        placed.finish();
        Bill bill = new Bill(estate.events(), "");
        checks.that(bill.isEachReleasedOnce(), "not every reservation was released once");
        tests.report(bill.labelsOnLinks(), 0.02, 0.05);
        random.report(bill.labelsOnLinks(), 0.15, 0.3);
        residency.report();
    }

    private void work(Desk desk, Queue<Consumer<Desk>> jobs) {
        for (Consumer<Desk> job; (job = jobs.poll()) != null; ) {
            job.accept(desk);
            int left = jobs.size();
            if (left > 0 && left % 50 == 0) {
                System.out.println(left + " files and seeds to go. So far: " + tests + "; " + random);
            }
        }
    }

    /** The longest first, so that the desks end together. */
    private List<Consumer<Desk>> sqlTests() throws IOException {
        Path jar = processes.target().resolve("spark/sql-tests.jar");
        Desk writer = new Desk(placed, plain, 0);
        Map<String, String> common = new HashMap<>();
        SqlTest.commonTables(jar, processes.folder).forEach((name, definition) -> {
            writer.require(plain, Action.SQL, "CREATE TEMPORARY VIEW " + name + " " + definition);
            common.put(name, writer.require(plain, Action.SHARD, name).rows().get(0));
        });
        return SqlTest.all(jar).stream()
                .filter(test -> test.name().matches(scope.tests()))
                .sorted(Comparator.comparing(test -> -test.statements().size()))
                .<Consumer<Desk>>map(test -> desk -> new ShardedTest(desk, test, tests::add).play(common))
                .toList();
    }

    private Desk.Finding random(Desk desk, long seed) {
        desk.onBoth(Action.CLEAR, "");
        return desk.compare("seed " + seed, Action.RANDOM, Long.toString(seed));
    }

    /** One loses a few rows, and one broadcasts a table that should stay at the driver's site. */
    private void plantBugs(Desk desk) {
        desk.onBoth(Action.CLEAR, "");
        MarkedTables.all().stream()
                .filter(MarkedTables.Table::reachesDriver)
                .forEach(table -> desk.onBoth(Action.SQL, table.definition(lake)));
        for (String sql : ResidencyAudit.PROBES) {
            Desk.Finding finding = desk.compare("probe", Action.SQL, sql);
            checks.that(finding.verdict() == Verdict.EQUAL, sql + " was " + finding);
            residency.add(finding.placed());
        }
        desk.require(placed, Action.PLANT_BUG, "");
        for (String sql : List.of("SELECT sum(v) FROM orders", "SELECT id FROM orders ORDER BY day")) {
            checks.that(
                    desk.compare("planted", Action.SQL, sql).verdict() == Verdict.DIFFERENT,
                    "the comparison missed the rows that were lost on purpose from " + sql);
        }
    }

    private Map<String, String> settings(String side) {
        Map<String, String> settings = new HashMap<>(BOTH_SIDES);
        settings.putAll(Processes.UNTIMED);
        settings.put(Player.LAKE, lake.toString());
        settings.put(Player.WAREHOUSE, lake.resolve(side).toString());
        return settings;
    }
}
