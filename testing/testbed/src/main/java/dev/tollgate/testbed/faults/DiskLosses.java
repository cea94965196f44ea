package dev.tollgate.testbed.faults;

import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.model.Cell;
import dev.tollgate.testbed.faults.Disks.Damage;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.util.List;

/** Scripts in which replicas come back with less than they acknowledged. */
final class DiskLosses {
    /** Kills a replica, and takes records from its disk. */
    interface Forgetting {
        Fault strike(Node replica) throws IOException, InterruptedException;
    }

    private DiskLosses() {}

    static void all(Stage stage) throws IOException, InterruptedException {
        for (Damage damage : Damage.values()) {
            Cell cell = stage.any(stage.estate.cells());
            Node leader = stage.leader(cell);
            stage.disks.backUp(leader);
            stage.pass(3);
            stage.endure(stage.saboteur.killAndDamage(leader, damage), 0);
            forgetfulMajority(stage, cell, damage);
        }
    }

    /**
     * Where plain Raft loses decisions: only two replicas have them, one of those dies, and the other forgets them and
     * meets the third.
     */
    static void forgetfulMajority(Stage stage, Cell cell, Damage damage) throws IOException, InterruptedException {
        forgetfulMajority(stage, cell, replica -> stage.saboteur.killAndDamage(replica, damage));
    }

    static void forgetfulMajority(Stage stage, Cell cell, Forgetting forgetting)
            throws IOException, InterruptedException {
        List<Node> replicas = stage.leaderFirst(cell);
        stage.disks.backUp(replicas.get(1));
        Fault behind = stage.saboteur.cutOff(List.of(replicas.get(2).site()));
        stage.pass(4);
        Fault witness = stage.saboteur.kill(List.of(replicas.get(0)));
        Fault forgetful = forgetting.strike(replicas.get(1));
        behind.repair();
        forgetful.repair();
        stage.endure(witness, 8);
    }

    /** The same trap for five: three have the decisions, two of those die, and the third forgets them and meets the rest. */
    static void ofFive(Stage stage) throws IOException, InterruptedException {
        for (Damage damage : Damage.values()) {
            List<Node> replicas = stage.leaderFirst(stage.any(stage.estate.cells()));
            stage.disks.backUp(replicas.get(2));
            Fault behind = stage.saboteur.cutOff(
                    replicas.subList(3, 5).stream().map(Node::site).toList());
            stage.pass(4);
            Fault witnesses = stage.saboteur.kill(replicas.subList(0, 2));
            Fault forgetful = stage.saboteur.killAndDamage(replicas.get(2), damage);
            behind.repair();
            forgetful.repair();
            stage.endure(witnesses, 8);
        }
    }
}
