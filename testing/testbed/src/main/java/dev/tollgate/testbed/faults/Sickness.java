package dev.tollgate.testbed.faults;

import static dev.tollgate.testbed.cluster.SlowDisks.TWENTY_OPERATIONS_A_SECOND;

import dev.tollgate.client.ClientClock;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.model.Cell;
import dev.tollgate.testbed.cluster.SlowDisks;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Scripts in which a node is slow, but never silent for long enough to pass for dead. The seed picks the cell. */
final class Sickness {
    private static final double ADJUSTS_WITHIN_S = 10;
    private static final double TIMED_S = 30;
    private static final double MOST_SLOWDOWN = 1.2;

    /** For the last queries of a window to be answered. */
    private static final double STRAGGLERS_S = 3;

    /** Longer than the preferred replica needs to get the lead back. */
    private static final double WELL_BETWEEN_BOUTS_S = 22;

    private final Stage stage;
    private final Cell cell;
    private final List<String> leaders = new ArrayList<>();

    private Sickness(Stage stage) {
        this.stage = stage;
        cell = stage.estate.cells().get(Math.floorMod(stage.seed, stage.estate.cellCount()));
    }

    /** The follower is the leader's nearest, and so the one that its commits miss most. */
    static void slowDisks(Stage stage) throws IOException, InterruptedException {
        Sickness play = new Sickness(stage);
        Sample normal = play.timeNormal();
        List<Node> replicas = stage.leaderFirst(play.cell);
        play.compare(normal, stage.saboteur.slowDisks(replicas.subList(1, 2), TWENTY_OPERATIONS_A_SECOND), 0);
        play.compare(normal, stage.saboteur.slowDisks(replicas.subList(0, 1), TWENTY_OPERATIONS_A_SECOND), 1);
    }

    /** The agent is the one that probes go to at first. The replicas are also the nodes that their sites' clients call. */
    static void starved(Stage stage) throws IOException, InterruptedException {
        Sickness play = new Sickness(stage);
        Sample normal = play.timeNormal();
        List<Node> replicas = stage.leaderFirst(play.cell);
        play.compare(
                normal,
                stage.saboteur.starve(stage.agents(replicas.get(0).site()).get(0)),
                0);
        play.compare(normal, stage.saboteur.starve(replicas.get(1)), 0);
        play.compare(normal, stage.saboteur.starve(replicas.get(0)), 1);
    }

    static void steadyLead(Stage stage) throws IOException, InterruptedException {
        Sickness play = new Sickness(stage);
        List<Node> replicas = stage.leaderFirst(play.cell);

        play.countLeadersAfresh();
        play.suffer(stage.saboteur.slowDisks(replicas, TWENTY_OPERATIONS_A_SECOND), 20, 5);
        play.judgeLeaders(0, "with every disk slow");

        for (int bout = 0; bout < 3; bout++) {
            play.suffer(stage.saboteur.slowDisks(replicas.subList(0, 1), SlowDisks.HUNG), 1.5, 5);
        }
        play.judgeLeaders(0, "with three hiccups of the leader's disk");

        for (int bout = 0; bout < 3; bout++) {
            Fault fault = stage.saboteur.slowDisks(replicas.subList(0, 1), Duration.ofMillis(100));
            play.suffer(fault, ADJUSTS_WITHIN_S, WELL_BETWEEN_BOUTS_S);
        }
        play.judgeLeaders(1, "with the preferred replica's disk slow on and off");

        Fault hung = stage.saboteur.slowDisks(List.of(stage.leader(play.cell)), SlowDisks.HUNG);
        long hungUs = ClientClock.micros();
        stage.pass(ADJUSTS_WITHIN_S + STRAGGLERS_S);
        double seconds = stage.crowd.sample().where(play::isAtHome).secondsToFirstDecision(hungUs);
        stage.verdict.target(
                seconds <= ADJUSTS_WITHIN_S, "%s decides again after %.1f s".formatted(play.cell.name(), seconds));
        stage.endure(hung, 0);
    }

    private Sample timeNormal() throws IOException, InterruptedException {
        stage.pass(20);
        countLeadersAfresh();
        Sample normal = time();
        stage.verdict.note("normal: " + normal.figures());
        return normal;
    }

    private void compare(Sample normal, Fault fault, int handovers) throws IOException, InterruptedException {
        watchLeader(ADJUSTS_WITHIN_S);
        Sample sick = time();
        boolean quick = sick.waitMs(50) <= MOST_SLOWDOWN * normal.waitMs(50)
                && sick.waitMs(99) <= MOST_SLOWDOWN * normal.waitMs(99);
        stage.verdict.target(quick, "after %.0f s: %s".formatted(ADJUSTS_WITHIN_S, sick.figures()));
        if (normal.waitMs(50) > MOST_SLOWDOWN * sick.waitMs(50)) {
            stage.verdict.target(false, "the normal waits were longer still, so this machine is too busy to tell");
        }
        Predicate<Observed> own = this::isAtHome;
        stage.verdict.note("%s alone: p50 %.0f ms and p99 %.0f ms, against %.0f and %.0f"
                .formatted(
                        cell.name(),
                        sick.where(own).waitMs(50),
                        sick.where(own).waitMs(99),
                        normal.where(own).waitMs(50),
                        normal.where(own).waitMs(99)));
        judgeLeaders(handovers, "meanwhile");
        // So that what comes next does not find the node still taken for slow.
        suffer(fault, 0, ADJUSTS_WITHIN_S);
    }

    private Sample time() throws IOException, InterruptedException {
        long fromUs = ClientClock.micros();
        watchLeader(TIMED_S);
        long toUs = ClientClock.micros();
        watchLeader(STRAGGLERS_S);
        return stage.crowd
                .sample()
                .sentIn(fromUs, toUs)
                .where(one -> one.query().id().contains("@"));
    }

    private boolean isAtHome(Observed one) {
        return stage.homeOf(one).equals(cell);
    }

    private void suffer(Fault fault, double sickS, double wellS) throws IOException, InterruptedException {
        watchLeader(sickS);
        fault.repair();
        watchLeader(wellS);
    }

    /** Lets that much time pass. A look may wait for the cell, so none is taken near the end. */
    private void watchLeader(double seconds) throws IOException, InterruptedException {
        long endUs = ClientClock.micros() + (long) (seconds * 1e6);
        while (endUs - ClientClock.micros() > 2_000_000) {
            String leader = stage.leader(cell).name();
            if (!leader.equals(leaders.get(leaders.size() - 1))) {
                leaders.add(leader);
            }
            stage.pass(1);
        }
        stage.pass(Math.max(0, endUs - ClientClock.micros()) / 1e6);
    }

    private void judgeLeaders(int handovers, String when) throws IOException, InterruptedException {
        stage.verdict.target(leaders.size() == 1 + handovers, "%s, the leaders were %s".formatted(when, leaders));
        countLeadersAfresh();
    }

    private void countLeadersAfresh() throws IOException, InterruptedException {
        leaders.clear();
        leaders.add(stage.leader(cell).name());
    }
}
