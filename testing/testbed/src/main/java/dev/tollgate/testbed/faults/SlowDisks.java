package dev.tollgate.testbed.faults;

import dev.tollgate.client.ClientClock;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.model.Cell;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.util.List;

/** A script in which leaders change while their followers have entries that are received, and not yet synced. */
final class SlowDisks {
    private static final int ROUNDS = 3;
    private static final int LOSSES = 2;

    private SlowDisks() {}

    static void play(Stage stage) throws IOException, InterruptedException {
        Cell cell = stage.any(stage.estate.cells());
        List<Node> replicas = stage.replicas(cell);
        slowDown(stage, replicas.get(1), 200);
        slowDown(stage, replicas.get(2), 100);
        for (int round = 0; round < ROUNDS; round++) {
            stage.pass(3);
            stage.endure(stage.saboteur.kill(List.of(stage.leader(cell))), 3);
            stage.endure(stage.saboteur.cutLinks(stage.links(stage.leader(cell).site(), true)), 4);
            leaveOneWitness(stage, stage.leaderFirst(cell));
        }
        needEach(stage, cell, replicas);
        // These restart replicas, which would hide one that had stopped storing from the check above.
        for (int round = 0; round < LOSSES; round++) {
            loseWhatIsUnsynced(stage, cell, replicas);
        }
        needEach(stage, cell, replicas);
    }

    /** A replica that no longer stores anything shows only once the cell needs it. */
    private static void needEach(Stage stage, Cell cell, List<Node> replicas) throws IOException, InterruptedException {
        for (Node replica : replicas) {
            Fault down = stage.saboteur.kill(List.of(replica));
            stage.verdict.require(decides(stage, cell), cell.name() + " decides without " + replica.name());
            stage.endure(down, 0);
        }
    }

    /** strace delays each sync, so that the product needs no hook for it. */
    private static void slowDown(Stage stage, Node replica, int syncMs) throws IOException, InterruptedException {
        String strace =
                "strace -D -f -qq --seccomp-bpf -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter=";
        stage.cluster.setLauncher(replica.name(), List.of((strace + syncMs * 1000).split(" ")));
        stage.verdict.note("each sync of %s takes %d ms longer".formatted(replica.name(), syncMs));
        stage.endure(stage.saboteur.kill(List.of(replica)), 0);
    }

    /** Only one slow follower can have the latest decisions, and it gets some of them twice, before the leader dies. */
    private static void leaveOneWitness(Stage stage, List<Node> leaderFirst) throws IOException, InterruptedException {
        Fault behind = stage.saboteur.cutOff(List.of(leaderFirst.get(2).site()));
        stage.pass(2);
        Fault hiccup = stage.saboteur.pause(List.of(leaderFirst.get(1)));
        stage.pass(1);
        hiccup.repair();
        stage.pass(0.5);
        Fault death = stage.saboteur.kill(List.of(leaderFirst.get(0)));
        behind.repair();
        stage.endure(death, 6);
    }

    /** Only what the slowest follower has written is left: it dies with the fast leader, whose disk is lost. */
    private static void loseWhatIsUnsynced(Stage stage, Cell cell, List<Node> replicas)
            throws IOException, InterruptedException {
        Node fast = replicas.get(0);
        Poll.await(Stage.EVENTUALLY, () -> stage.leader(cell).name().equals(fast.name()));
        Fault behind = stage.saboteur.cutOff(List.of(replicas.get(2).site()));
        stage.pass(4);
        Fault deaths = stage.saboteur.kill(replicas.subList(0, 2));
        stage.disks.damage(fast, Disks.Damage.EMPTY);
        stage.verdict.note("the disk of " + fast.name() + " is emptied");
        behind.repair();
        stage.endure(deaths, 0);
    }

    private static boolean decides(Stage stage, Cell cell) throws IOException, InterruptedException {
        return Double.isFinite(stage.awaitFirst(one -> stage.homeOf(one).equals(cell), ClientClock.micros()));
    }
}
