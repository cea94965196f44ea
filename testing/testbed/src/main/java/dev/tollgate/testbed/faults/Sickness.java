package dev.tollgate.testbed.faults;

import dev.tollgate.client.ClientClock;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.model.Cell;
import dev.tollgate.model.Problem;
import dev.tollgate.model.Query;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Scripts in which replicas are slow or short of space, but never silent for long enough to pass for dead. */
final class Sickness {
    private static final double HANDOVER_TARGET_S = 5;

    /** Longer than a replica that was taken for well would need to get the lead back. */
    private static final Duration STAYS_SICK = Duration.ofSeconds(50);

    private static final Duration ALL_SLOW = Duration.ofSeconds(15);

    private final Stage stage;
    private final Cell cell;
    private final SickMachines machines;

    private Sickness(Stage stage) throws IOException, InterruptedException {
        this.stage = stage;
        cell = stage.any(stage.estate.cells());
        machines = SickMachines.install(stage, stage.replicas(cell));
        Failovers.awaitPreferredLeader(stage, cell);
    }

    static void sickLeaders(Stage stage) throws IOException, InterruptedException {
        Sickness play = new Sickness(stage);
        play.slowEveryDisk();
        Node first = play.leader();
        play.expectHandover(first, play.machines.slowDisk(first), "its disk is far slower");
        Node second = play.leader();
        play.expectHandover(second, play.machines.starve(second), "for a CPU");
    }

    static void fullDisks(Stage stage) throws IOException, InterruptedException {
        Sickness play = new Sickness(stage);
        Node first = play.leader();
        play.expectHandover(first, play.machines.fillDisk(first), "is nearly full");
        play.fillEveryDisk();
    }

    private void slowEveryDisk() throws IOException, InterruptedException {
        Node leader = leader();
        List<Fault> faults = new ArrayList<>();
        for (Node replica : stage.replicas(cell)) {
            faults.add(machines.slowDisk(replica));
        }
        stage.verdict.target(!Poll.until(ALL_SLOW, () -> !leads(leader)), "with every disk slow, the lead stays");
        repair(faults);
        stage.pass(5);
    }

    private void expectHandover(Node sick, Fault fault, String why) throws IOException, InterruptedException {
        long sickUs = ClientClock.micros();
        boolean moved = Poll.until(Stage.EVENTUALLY, () -> !leads(sick));
        double seconds = moved ? (ClientClock.micros() - sickUs) / 1e6 : Double.POSITIVE_INFINITY;
        stage.verdict.recovery(seconds, HANDOVER_TARGET_S, "another replica leads after %.1f s".formatted(seconds));
        stage.verdict.require(
                Poll.until(
                        Stage.EVENTUALLY,
                        () -> problemsOf(sick.name()).stream()
                                .anyMatch(one -> one.message().contains(why))),
                "the problems say why: "
                        + problemsOf(sick.name()).stream().map(Problem::message).toList());
        long fromUs = ClientClock.micros();
        stage.verdict.target(!Poll.until(STAYS_SICK, () -> leads(sick)), "the lead does not go back");
        Sample meanwhile =
                stage.crowd.sample().sentIn(fromUs, ClientClock.micros()).where(this::isAtHome);
        stage.verdict.require(meanwhile.admitted() > 0, cell.name() + " meanwhile: " + meanwhile.figures());
        repair(List.of(fault));
        stage.verdict.require(
                Poll.until(Stage.EVENTUALLY, () -> problemsOf(sick.name()).isEmpty()), "the problem ends");
    }

    /** The client of the new query keeps trying for twice as long as the held lease lasts without a renewal. */
    private void fillEveryDisk() throws IOException, InterruptedException {
        Query running = smallQuery().withMaxWaitS(10);
        Reservation held = stage.crowd.reserve(running).join();
        List<Fault> faults = new ArrayList<>();
        for (Node replica : stage.replicas(cell)) {
            faults.add(machines.fillDisk(replica));
        }
        stage.verdict.require(
                Poll.until(
                        Stage.EVENTUALLY,
                        () -> problemsOf(cell.name()).stream()
                                .anyMatch(one -> one.kind().equals(Problem.CELL_OUT_OF_DISK))),
                "the problems say that " + cell.name() + " is out of disk");
        stage.pass(HANDOVER_TARGET_S);
        String outcome = stage.crowd
                .reserve(smallQuery())
                .handle((got, fault) -> fault == null ? "a decision" : fault.toString())
                .join();
        stage.verdict.require(outcome.contains("nearly full"), "a new query gets " + outcome);
        stage.verdict.require(held.mayRun(), "a running query keeps its lease");
        try (TollgateClient client = stage.crowd.newClient()) {
            stage.verdict.require(
                    client.blocking()
                            .submit(running)
                            .decision()
                            .equals(held.record().decision()),
                    "its ID is answered as before");
        }
        stage.verdict.require(!held.complete(null).join().held(), "it completes");
        repair(faults);
        double seconds = stage.awaitFirst(this::isAtHome, ClientClock.micros());
        stage.verdict.recovery(
                seconds, HANDOVER_TARGET_S, "with room, it decides again after %.1f s".formatted(seconds));
    }

    private void repair(List<Fault> faults) throws IOException, InterruptedException {
        for (Fault fault : faults) {
            fault.repair();
        }
        stage.settle();
    }

    private Query smallQuery() {
        return Failovers.smallQueryAt(stage, cell.sites().get(0));
    }

    private List<Problem> problemsOf(String subject) {
        return stage.capacity().problems().stream()
                .filter(one -> one.subject().equals(subject))
                .toList();
    }

    private boolean isAtHome(Observed one) {
        return stage.homeOf(one).equals(cell);
    }

    private Node leader() throws IOException, InterruptedException {
        return stage.leader(cell);
    }

    private boolean leads(Node replica) throws IOException, InterruptedException {
        return leader().name().equals(replica.name());
    }
}
