package dev.tollgate.testbed.faults;

import dev.tollgate.client.ClientClock;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.model.Cell;
import dev.tollgate.model.Event;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleSupplier;

/** Scripts that stop processes, cut links and set clocks. */
final class Outages {
    private static final int YEAR_S = 365 * 86_400;

    private static final int DEAF_LEADERS = 9;

    private Outages() {}

    /** The long pause outlasts most leases and every timeout, so the leader wakes up deposed, with a backlog. */
    static void leaders(Stage stage) throws IOException, InterruptedException {
        Saboteur saboteur = stage.saboteur;
        for (Cell cell : stage.estate.cells()) {
            stage.endure(saboteur.kill(List.of(stage.leader(cell))), 4);
            stage.endure(saboteur.pause(List.of(stage.leader(cell))), 1.5);
            stage.endure(saboteur.pause(List.of(stage.leader(cell))), 8);
            stage.endure(saboteur.cutOff(List.of(stage.leader(cell).site())), 8);
        }
    }

    static void agents(Stage stage) throws IOException, InterruptedException {
        for (int round = 0; round < 4; round++) {
            stage.endure(stage.saboteur.kill(stage.agents(stage.any(stage.sites()))), 4);
            stage.endure(stage.saboteur.pause(stage.agents(stage.any(stage.sites()))), 4);
            stage.endure(stage.saboteur.pause(stage.at(stage.any(stage.sites()))), 5);
        }
    }

    static void oneWayCuts(Stage stage) throws IOException, InterruptedException {
        for (Cell cell : stage.estate.cells()) {
            stage.endure(
                    stage.saboteur.cutLinks(List.of(stage.any(stage.links()).name())), 5);
            stage.endure(stage.saboteur.cutLinks(stage.links(stage.leader(cell).site(), true)), 7);
            stage.endure(stage.saboteur.cutLinks(stage.links(stage.leader(cell).site(), false)), 7);
        }
    }

    /**
     * The cut lasts, so the cell goes on only if the others replace a leader whose heartbeats they still get. That takes
     * timeouts of about 5 s. A deposed leader that holds off the election makes it 8 s in the median, and not every time.
     */
    static void deafLeaders(Stage stage) throws IOException, InterruptedException {
        double[] seconds = new double[DEAF_LEADERS];
        for (int round = 0; round < DEAF_LEADERS; round++) {
            Cell cell = stage.estate.cells().get(round % stage.estate.cellCount());
            Fault cut = stage.saboteur.cutLinks(stage.links(stage.leader(cell).site(), false));
            long cutUs = ClientClock.micros();
            DoubleSupplier toAdmit = () -> stage.crowd
                    .sample()
                    .where(one -> stage.homeOf(one).equals(cell))
                    .secondsToFirstAdmission(cutUs);
            Poll.until(Duration.ofSeconds(20), () -> Double.isFinite(toAdmit.getAsDouble()));
            seconds[round] = toAdmit.getAsDouble();
            stage.verdict.require(
                    seconds[round] < 20,
                    "with a deaf leader, %s admits after %.1f s".formatted(cell.name(), seconds[round]));
            stage.endure(cut, 0);
            stage.pass(5);
        }
        Arrays.sort(seconds);
        double median = seconds[DEAF_LEADERS / 2];
        stage.verdict.require(median < 6.5, "the median is %.1f s, of at most 6.5 s".formatted(median));
    }

    static void blackouts(Stage stage) throws IOException, InterruptedException {
        for (int round = 0; round < 3; round++) {
            stage.endure(stage.saboteur.kill(stage.nodes()), 1);
            stage.pass(8);
        }
    }

    static void fiveReplicas(Stage stage) throws IOException, InterruptedException {
        for (Cell cell : stage.estate.cells()) {
            List<Node> two = stage.leaderFirst(cell).subList(0, 2);
            Fault first = stage.saboteur.killAndDamage(two.get(0), Disks.Damage.EMPTY);
            Fault second = stage.saboteur.killAndDamage(two.get(1), Disks.Damage.TORN);
            long killedUs = ClientClock.micros();
            stage.pass(8);
            double seconds = stage.crowd
                    .sample()
                    .where(one -> stage.homeOf(one).equals(cell))
                    .secondsToFirstAdmission(killedUs);
            stage.verdict.target(
                    seconds <= 5, "with three of five, %s admits after %.1f s".formatted(cell.name(), seconds));
            first.repair();
            stage.endure(second, 0);
            stage.endure(stage.saboteur.pause(stage.leaderFirst(cell).subList(0, 3)), 5);
        }
    }

    /** Every node's date jumps by up to a year, in either direction, while leaders come and go. */
    static void clockJumps(Stage stage) throws IOException, InterruptedException {
        Clocks clocks = new Clocks(stage.cluster);
        for (int round = 0; round < 12; round++) {
            for (Node node : stage.nodes()) {
                int mostS = stage.any(List.of(2, 60, YEAR_S));
                clocks.jump(node, stage.random.nextInt(-mostS, mostS));
            }
            stage.pass(3);
            if (round % 4 == 1) {
                stage.endure(
                        stage.saboteur.crash(
                                stage.leader(stage.any(stage.estate.cells())).site()),
                        4);
            }
        }
        requireFalseDates(stage);
    }

    static void clockRates(Stage stage) throws IOException, InterruptedException {
        for (Cell cell : stage.estate.cells()) {
            stage.endure(stage.saboteur.cutOff(List.of(stage.leader(cell).site())), 6);
            stage.pass(6);
        }
        requireFalseDates(stage);
    }

    /** A run in which the library had no effect would prove nothing. */
    private static void requireFalseDates(Stage stage) {
        long mostS = stage.estate.cells().stream()
                .flatMap(cell -> stage.operator.blocking().events(cell.name(), 0).stream())
                .map(Event::time)
                .mapToLong(
                        time -> Duration.between(time, ClientClock.now()).abs().toSeconds())
                .max()
                .orElse(0);
        stage.verdict.require(mostS > 1800, "the histories' dates are wrong by up to %,d s".formatted(mostS));
    }
}
