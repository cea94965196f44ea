package dev.tollgate.testbed.faults;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.Reservation;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.model.Cell;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Scripts that take one cell to its highest rate, and past it. Its replicas get few cores, so that one machine can. */
final class Overloads {
    private static final long SECOND_US = 1_000_000;
    private static final double TARGET_S = 5;
    private static final int WARM_UP_S = 25;
    private static final int PEAK_S = 12;
    private static final int CALM_S = 6;
    private static final int WATCHED_S = 12;
    private static final int FLOOD_S = 20;
    private static final double FLOODS_WAIT_S = 10;
    private static final int HOLDERS = 300;
    private static final int HOLDERS_AT_A_LOSS = 10_000;
    private static final double HOLDERS_LEASE_S = 10;
    static final List<String> SITES = NineSites.sitesOf("eu");

    /** How a busy leader goes. */
    enum Loss {
        KILL("the leader's loss"),
        SITE("the site's loss"),
        STOP("the leader's stop");

        final String description;

        Loss(String description) {
            this.description = description;
        }
    }

    private Overloads() {}

    /** One region, with a replica at each of its three sites. */
    static Conditions onOneCell(Conditions asked) {
        Topology nine = NineSites.with().apply(asked).topology();
        return asked.withPlainValues()
                .withRateTimes(0.25)
                .withTopology(new Topology(
                        nine.sites().stream()
                                .filter(site -> SITES.contains(site.name()))
                                .toList(),
                        nine.links().stream()
                                .filter(link -> SITES.containsAll(List.of(link.a(), link.b())))
                                .toList()));
    }

    static void tenTimesThePeak(Stage stage) throws IOException, InterruptedException {
        restartWithoutTheOptimizer(stage);
        try (Surge surge = new Surge(stage, SITES)) {
            warmUpAndConfine(stage, surge);
            double peak = peakOf(stage, surge);
            long beganUs = surge.offer(peak / 2, CALM_S);
            long endedUs = surge.offer(10 * peak, FLOOD_S);
            long lastUs = surge.offer(peak / 2, WATCHED_S);
            Sample all = surge.end();
            stage.verdict.note("it decided %,.0f a second in the overload, and %,.0f after it"
                    .formatted(
                            Surge.rateOf(all, beganUs, endedUs), Surge.rateOf(all, endedUs + 5 * SECOND_US, lastUs)));
            judge(stage, "the overload", all, beganUs, endedUs);
        }
    }

    /** The holders are of the flood's own tenant, and use its clients, so nothing but the kind of request sets them apart. */
    static void floodsBesideHolders(Stage stage) throws IOException, InterruptedException {
        restartWithoutTheOptimizer(stage);
        try (Surge surge = new Surge(stage, SITES)) {
            warmUpAndConfine(stage, surge);
            double peak = peakUnderPressure(surge);
            stage.verdict.require(peak > 0, "the peak is %,.0f decisions a second".formatted(peak));
            List<Reservation> holders = hold(stage, surge, HOLDERS);

            long beganUs = surge.offer(peak / 2, CALM_S);
            surge.allowToWait(FLOODS_WAIT_S);
            long endedUs = surge.offer(10 * peak, FLOOD_S);
            surge.allowToWait(0);
            surge.offer(peak / 2, WATCHED_S);
            Sample all = surge.end();
            requireRunning(stage, holders, "ran through the flood of queries");
            double rate = Surge.rateOf(all, beganUs, endedUs);
            stage.verdict.target(rate >= peak / 2, "it decided %,.0f a second in the flood".formatted(rate));
            judge(stage, "the flood", all, beganUs, endedUs);

            List<Node> agents =
                    SITES.stream().flatMap(site -> stage.agents(site).stream()).toList();
            long sent = StrayRenewals.flood(agents, Duration.ofSeconds(FLOOD_S));
            requireRunning(stage, holders, "ran through %,d renewals of unknown IDs".formatted(sent));
            holders.forEach(Reservation::close);
        }
    }

    /** Its batches grow with the load, so a cell that is pressed decides up to twice as much as one that is only kept busy. */
    private static double peakUnderPressure(Surge surge) throws IOException, InterruptedException {
        double busy = surge.findPeak(CALM_S);
        long endedUs = surge.offer(4 * busy, CALM_S);
        return Math.max(busy, Surge.rateOf(surge.end(), endedUs - CALM_S * SECOND_US / 2, endedUs));
    }

    static List<Reservation> hold(Stage stage, Surge surge, int count) {
        List<Reservation> holders =
                IntStream.range(0, count).mapToObj(number -> surge.hold(number, HOLDERS_LEASE_S)).toList().stream()
                        .map(BlockingClient::await)
                        .toList();
        requireRunning(stage, holders, "were admitted");
        return holders;
    }

    static void requireRunning(Stage stage, List<Reservation> holders, String what) {
        long running = holders.stream().filter(Reservation::mayRun).count();
        stage.verdict.require(
                running == holders.size(), "%d of %d holders %s".formatted(running, holders.size(), what));
    }

    /** With the optimizing compiler, the peak goes on rising for minutes, to more than a tenth of what the clients can send. */
    private static void restartWithoutTheOptimizer(Stage stage) throws IOException, InterruptedException {
        for (Node replica : stage.replicas(stage.estate.cells().get(0))) {
            stage.cluster.setEnvironment(replica.name(), Map.of("JAVA_TOOL_OPTIONS", "-XX:TieredStopAtLevel=1"));
        }
        stage.endure(stage.saboteur.kill(stage.replicas(stage.estate.cells().get(0))), 0);
    }

    private static void warmUpAndConfine(Stage stage, Surge surge) throws IOException, InterruptedException {
        surge.findPeak(CALM_S);
        Cores.confine(stage, 1);
    }

    static void lossNearThePeak(Stage stage, Loss how) throws IOException, InterruptedException {
        Cell cell = stage.estate.cells().get(0);
        Node leader = stage.leader(cell);
        List<String> others =
                SITES.stream().filter(site -> !site.equals(leader.site())).toList();
        try (Surge surge = new Surge(stage, others)) {
            // On one core, the compiler would not be done before the peak is measured.
            surge.findPeak(WARM_UP_S);
            Cores.confine(stage, SITES.size());
            double rate = 0.7 * peakOf(stage, surge);
            List<Reservation> holders = hold(stage, surge, HOLDERS_AT_A_LOSS);
            long lostUs = surge.offer(rate, CALM_S);
            Fault loss = switch (how) {
                case KILL -> stage.saboteur.kill(List.of(leader));
                case SITE -> stage.saboteur.crash(leader.site());
                case STOP -> stage.saboteur.stop(leader);
            };
            surge.offer(rate, WATCHED_S);
            judge(stage, how.description, surge.end(), lostUs, lostUs);
            requireRunning(stage, holders, "ran through " + how.description);
            holders.stream().map(holder -> holder.complete(null)).toList().forEach(BlockingClient::await);
            stage.endure(loss, 0);
        }
    }

    static double peakOf(Stage stage, Surge surge) throws IOException, InterruptedException {
        double peak = surge.findPeak(PEAK_S);
        stage.verdict.require(peak > 0, "the peak is %,.0f decisions a second".formatted(peak));
        return peak;
    }

    private static void judge(Stage stage, String what, Sample all, long beganUs, long endedUs) {
        Sample before = all.sentIn(beganUs - (CALM_S - 1) * SECOND_US, beganUs - SECOND_US);
        // A cell that was already behind would make any later wait look normal.
        stage.verdict.target(before.waitMs(99) < 500, "before " + what + ": " + before.figures());
        long lastUs = endedUs + WATCHED_S * SECOND_US;
        double seconds = Surge.secondsToNormal(all, before.waitMs(99), endedUs, lastUs);
        stage.verdict.target(
                seconds <= TARGET_S,
                Double.isFinite(seconds)
                        ? "new queries' waits are normal %.2f s after %s".formatted(seconds, what)
                        : "new queries' waits are not normal within %d s of %s".formatted(WATCHED_S, what));
        stage.verdict.note("from 5 s after it: "
                + all.sentIn(endedUs + 5 * SECOND_US, lastUs).figures());
        stage.verdict.note(
                "until then: " + all.sentIn(beganUs, endedUs + 5 * SECOND_US).figures());
    }
}
