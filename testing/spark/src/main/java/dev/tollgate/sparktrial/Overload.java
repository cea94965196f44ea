package dev.tollgate.sparktrial;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Sends the same queries at the same times, faster than the links can carry them, with and without Tollgate. */
record Overload(Processes processes, Trial trial) {
    static final double GBPS = Double.parseDouble(System.getenv().getOrDefault("LINK_GBPS", "0.01"));
    private static final double PER_S = Double.parseDouble(System.getenv().getOrDefault("QUERIES_PER_S", "5"));
    private static final long SEED = Long.parseLong(System.getenv().getOrDefault("SEED", "1"));
    private static final int SECONDS = 120;
    private static final int DEADLINE_S = 15;

    /** A join, a count of distinct values, and a summary that moves next to nothing. */
    private static final List<String> MIX = List.of(
            "SELECT s.carrier, count(*), max(r.checksum) FROM shipments s JOIN readings r ON s.id = r.shipment_id"
                    + " WHERE s.day = ? AND r.day = ? GROUP BY s.carrier ORDER BY 1",
            "SELECT count(DISTINCT checksum) FROM readings WHERE day = ? AND celsius > 15",
            "SELECT origin, status, sum(weight_kg) FROM shipments WHERE day = ? GROUP BY 1, 2 ORDER BY 1, 2");

    void run() throws Exception {
        Map<String, List<String>> right = new HashMap<>();
        for (String statement : MIX) {
            IntStream.rangeClosed(1, 8)
                    .mapToObj(day -> statement.replace("?", "" + day))
                    .forEach(sql -> right.put(sql, trial.reference.rows(sql)));
        }
        System.out.printf(
                "%.1f queries a second for %d s, on links of %.0f Mbit/s. On time is within %d s of arrival.%n",
                PER_S, SECONDS, GBPS * 1000, DEADLINE_S);
        arm("Tollgate", trial.placed(Map.of("spark.tollgate.maxWaitSeconds", "5")), trial.estate::carried, right);
        processes.endAll();
        Namespaces network = new Namespaces(processes, GBPS);
        SparkCluster plain = new SparkCluster(processes, network::enter, Namespaces.SUBNET);
        for (String mode : List.of("FIFO", "FAIR")) {
            Map<String, String> settings =
                    LocalityFileSystem.settings(trial.lake.folders(), processes.folder.resolve("unpaid"));
            settings.put("spark.scheduler.mode", mode);
            settings.put("spark.sql.files.openCostInBytes", "128m");
            arm("plain, " + mode, plain.analyst(mode, trial.lake, settings), network::carried, right);
        }
    }

    private void arm(String name, Analyst analyst, Callable<Map<String, Long>> carried, Map<String, List<String>> right)
            throws Exception {
        try (analyst) {
            List<String> idle = new ArrayList<>();
            for (String statement : MIX) {
                IntStream.rangeClosed(1, 3).forEach(day -> analyst.rows(statement.replace("?", "" + day)));
                idle.add(String.format(
                        "%.1f",
                        analyst.send("idle", statement.replace("?", "4")).join().seconds()));
            }
            Map<String, Long> before = carried.call();
            Random random = new Random(SEED);
            List<String> sent = new ArrayList<>();
            List<Integer> kinds = new ArrayList<>();
            List<CompletableFuture<Analyst.Reply>> replies = new ArrayList<>();
            long startNanos = System.nanoTime();
            for (double atS = 0; atS < SECONDS; atS -= Math.log(1 - random.nextDouble()) / PER_S) {
                TimeUnit.NANOSECONDS.sleep(startNanos + (long) (atS * 1e9) - System.nanoTime());
                kinds.add(random.nextInt(MIX.size()));
                sent.add(MIX.get(kinds.get(sent.size())).replace("?", "" + (1 + random.nextInt(8))));
                replies.add(analyst.send("load " + sent.size(), sent.get(sent.size() - 1)));
            }
            TimeUnit.SECONDS.sleep(DEADLINE_S);
            Map<String, Long> bytes = carried.call();
            before.forEach((link, count) -> bytes.merge(link, -count, Long::sum));
            int[] onTime = new int[MIX.size()];
            Map<String, Integer> others = new TreeMap<>();
            for (int i = 0; i < sent.size(); i++) {
                Analyst.Reply reply = replies.get(i).getNow(null);
                if (reply == null || !reply.error().isEmpty()) {
                    others.merge(
                            reply == null
                                    ? "unfinished"
                                    : reply.error().contains("did not admit") ? "refused" : "failed",
                            1,
                            Integer::sum);
                    continue;
                }
                trial.checks.that(reply.rows().equals(right.get(sent.get(i))), "a wrong result for " + sent.get(i));
                if (reply.seconds() <= DEADLINE_S) {
                    onTime[kinds.get(i)]++;
                } else {
                    others.merge("late", 1, Integer::sum);
                }
            }
            System.out.printf(
                    "%-12s %d of %d on time (joins, counts, summaries: %s), %s. Alone they take %s s. Bill $%.4f: %s%n",
                    name,
                    IntStream.of(onTime).sum(),
                    sent.size(),
                    Arrays.toString(onTime),
                    others,
                    idle,
                    Estate.usd(bytes),
                    Demo.mb(bytes));
        }
    }
}
