package dev.tollgate.testbed.faults;

import dev.tollgate.client.ClientClock;
import dev.tollgate.client.Reservation;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.model.Cell;
import dev.tollgate.model.Query;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Scripts that time how soon the estate works again after it loses a leader, a site or two. */
final class Failovers {
    private static final int KILLS = 20;
    private static final int PAIRS = 12;
    private static final double KILL_TARGET_S = 1.5;
    private static final double SITE_TARGET_S = 3;
    private static final double TWO_FAILURES_TARGET_S = 10;

    /** Longer than the leases that must outlast it. */
    private static final double SITE_DOWN_S = 12;

    private static final double SMALL_SHARE = 0.001;
    private static final double RETRY_S = 0.05;

    private Failovers() {}

    /** Every third kill of a cell waits for its preferred leader, so that both it and its successors are killed. */
    static void killedLeaders(Stage stage) throws IOException, InterruptedException {
        List<Double> times = new ArrayList<>();
        int cells = stage.estate.cellCount();
        for (int kill = 0; kill < KILLS; kill++) {
            Cell cell = stage.estate.cells().get(kill % cells);
            if (kill / cells % 3 == 0) {
                awaitPreferredLeader(stage, cell);
            }
            stage.pass(2 + stage.random.nextDouble());
            Node leader = stage.leader(cell);
            long killedUs = ClientClock.micros();
            Fault fault = stage.saboteur.kill(List.of(leader));
            long deadUs = ClientClock.micros();
            stage.pass(4);
            double seconds = (deadUs - killedUs) / 1e6
                    + stage.awaitFirst(one -> stage.homeOf(one).equals(cell), deadUs);
            stage.verdict.note("%s decides again after %.2f s".formatted(cell.name(), seconds));
            times.add(seconds);
            stage.endure(fault, 0);
        }
        Collections.sort(times);
        double worst = times.get(KILLS - 1);
        stage.verdict.recovery(
                worst,
                KILL_TARGET_S,
                "in %d kills: median %.2f s, worst %.2f s".formatted(KILLS, times.get(KILLS / 2), worst));
    }

    static void eachSite(Stage stage) throws IOException, InterruptedException {
        for (String site : stage.sites()) {
            for (Cell cell : stage.estate.cells()) {
                awaitPreferredLeader(stage, cell);
            }
            List<String> healthy = stage.sitesInTouchWithout(Set.of(site));
            List<Reservation> held = healthy.stream()
                    .map(one -> stage.crowd.reserve(smallQueryAt(stage, one).withMaxWaitS(10)))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();
            stage.verdict.require(held.stream().allMatch(Reservation::mayRun), "each other site holds a lease of 10 s");
            stage.pass(4 * stage.random.nextDouble());

            long lostUs = ClientClock.micros();
            Fault fault = stage.saboteur.crash(site);
            judge(stage, healthy, lostUs, SITE_TARGET_S, "without " + site);
            stage.pass(Math.max(0, SITE_DOWN_S - (ClientClock.micros() - lostUs) / 1e6));
            long lost = held.stream()
                    .filter(one -> one.lost().isDone() || !one.mayRun())
                    .count();
            stage.verdict.require(lost == 0, "  %d of their %d leases are lost".formatted(lost, held.size()));
            held.forEach(one -> stage.crowd.calls.after(0, () -> one.complete(null)));
            stage.endure(fault, 0);
        }
    }

    /** Each restarted replica must be ready before the next goes, which with three replicas it never would be. */
    static void restartsBesideALostSite(Stage stage) throws IOException, InterruptedException {
        for (Cell cell : stage.estate.cells()) {
            String site = stage.leader(cell).site();
            List<String> healthy = stage.sitesInTouchWithout(Set.of(site));
            Fault down = stage.saboteur.crash(site);
            stage.pass(3);
            List<Node> nodes = new ArrayList<>(stage.replicas(cell));
            nodes.addAll(stage.agents(stage.any(healthy)));
            nodes.removeIf(node -> node.site().equals(site));
            for (Node node : nodes) {
                long killedUs = ClientClock.micros();
                boolean emptied = node.role().equals("replica") && stage.random.nextBoolean();
                Fault killed = emptied
                        ? stage.saboteur.killAndDamage(node, Disks.Damage.EMPTY)
                        : stage.saboteur.kill(List.of(node));
                CompletableFuture<Map<String, Double>> times = timesToWork(stage, healthy, killedUs);
                killed.repair();
                judge(stage, times, TWO_FAILURES_TARGET_S, "without %s, as %s restarts".formatted(site, node.name()));
                stage.cluster.awaitReady(List.of(node));
            }
            stage.endure(down, 0);
        }
    }

    /** First each cell's two best-placed replicas, and then pairs drawn from the seed. */
    static void twoSites(Stage stage) throws IOException, InterruptedException {
        Set<Set<String>> pairs = new LinkedHashSet<>();
        stage.estate
                .cells()
                .forEach(cell ->
                        pairs.add(new LinkedHashSet<>(cell.replicaSites().subList(0, 2))));
        int sites = stage.sites().size();
        while (pairs.size() < Math.min(PAIRS, sites * (sites - 1) / 2)) {
            List<String> shuffled = new ArrayList<>(stage.sites());
            Collections.shuffle(shuffled, stage.random);
            pairs.add(new LinkedHashSet<>(shuffled.subList(0, 2)));
        }
        for (Set<String> pair : pairs) {
            List<String> inTouch = stage.sitesInTouchWithout(pair);
            List<String> healthy = new ArrayList<>(inTouch);
            for (Cell cell : stage.estate.cells()) {
                if (2 * cell.replicaSites().stream().filter(inTouch::contains).count()
                        < cell.replicaSites().size()) {
                    stage.verdict.note("losing %s splits the network, and most of %s's replicas with it"
                            .formatted(pair, cell.name()));
                    healthy.removeAll(cell.sites());
                }
            }
            long lostUs = ClientClock.micros();
            List<Fault> faults = new ArrayList<>();
            for (String site : pair) {
                faults.add(stage.saboteur.crash(site));
            }
            judge(stage, healthy, lostUs, TWO_FAILURES_TARGET_S, "without " + pair);
            stage.pass(3);
            for (Fault fault : faults) {
                fault.repair();
            }
            stage.settle();
        }
    }

    private static void judge(Stage stage, List<String> sites, long sinceUs, double targetS, String when)
            throws IOException, InterruptedException {
        judge(stage, timesToWork(stage, sites, sinceUs), targetS, when);
    }

    private static void judge(Stage stage, CompletableFuture<Map<String, Double>> times, double targetS, String when)
            throws IOException, InterruptedException {
        if (!Poll.until(Stage.EVENTUALLY, times::isDone)) {
            throw new IOException(when + ", some healthy site never took work");
        }
        Map.Entry<String, Double> last = Collections.max(times.join().entrySet(), Map.Entry.comparingByValue());
        stage.verdict.target(
                last.getValue() <= targetS,
                "%s, every healthy site takes work after %.2f s (the last is %s)"
                        .formatted(when, last.getValue(), last.getKey()));
    }

    /** Each site asks its own cell for a little of itself, until it is admitted. */
    private static CompletableFuture<Map<String, Double>> timesToWork(Stage stage, List<String> sites, long sinceUs) {
        Map<String, CompletableFuture<Double>> times = new LinkedHashMap<>();
        for (String site : sites) {
            CompletableFuture<Double> time = new CompletableFuture<>();
            times.put(site, time);
            tryUntilAdmitted(stage, site, sinceUs, time);
        }
        return CompletableFuture.allOf(times.values().toArray(CompletableFuture[]::new))
                .thenApply(all -> times.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, one -> one.getValue().join())));
    }

    private static void tryUntilAdmitted(Stage stage, String site, long sinceUs, CompletableFuture<Double> time) {
        stage.crowd.calls.after(
                RETRY_S,
                () -> stage.crowd
                        .reserve(smallQueryAt(stage, site))
                        .whenComplete((got, fault) -> {
                            if (fault == null && got.record().lease() != null) {
                                time.complete((ClientClock.micros() - sinceUs) / 1e6);
                            } else if (ClientClock.micros() - sinceUs < Stage.EVENTUALLY.toNanos() / 1000) {
                                tryUntilAdmitted(stage, site, sinceUs, time);
                            }
                        })
                        .thenCompose(got -> got.complete(null)));
    }

    static Query smallQueryAt(Stage stage, String site) {
        return stage.claim(stage.estate.resource(stage.estate.resourceIndex(site)), SMALL_SHARE, site);
    }

    static void awaitPreferredLeader(Stage stage, Cell cell) throws IOException, InterruptedException {
        Poll.await(
                Stage.EVENTUALLY,
                () -> stage.leader(cell).site().equals(cell.replicaSites().get(0)));
    }

    /** The wait for a decision over the WAN, when nothing fails. */
    static void calm(Stage stage) throws InterruptedException {
        stage.pass(20);
        long fromUs = ClientClock.micros();
        stage.pass(60);
        long toUs = ClientClock.micros();
        stage.pass(6);
        Sample sent = stage.crowd
                .sample()
                .sentIn(fromUs, toUs)
                .where(one -> one.query().id().contains("@"));
        stage.verdict.target(sent.waitMs(50) <= 150 && sent.waitMs(99) <= 420, sent.figures());
    }
}
