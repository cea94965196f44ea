package dev.tollgate.testbed.faults;

import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.model.Cell;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Scripts with faults of every kind. */
final class Mixes {
    private static final int ROUNDS = 12;
    private static final int MOST_AT_ONCE = 3;

    private enum Kind {
        KILL,
        PAUSE,
        PAUSE_SITE,
        CRASH_SITE,
        CUT_SITE,
        CUT_REGION,
        CUT_ONE_WAY,
        DISK
    }

    private Mixes() {}

    /** One of each, quickly. */
    static void tour(Stage stage) throws IOException, InterruptedException {
        Cell first = stage.estate.cells().get(0);
        Cell last = stage.estate.cells().get(stage.estate.cellCount() - 1);
        stage.endure(stage.saboteur.pause(List.of(stage.leader(first))), 4);
        stage.endure(stage.saboteur.cutLinks(stage.links(stage.leader(last).site(), true)), 4);
        stage.endure(stage.saboteur.crash(stage.leader(first).site()), 4);
        stage.endure(stage.saboteur.cutOff(stage.regionOf(last.sites().get(0))), 5);
        DiskLosses.forgetfulMajority(stage, last, Disks.Damage.OLD);
        stage.endure(stage.saboteur.kill(stage.nodes()), 0);
        stage.pass(3);
    }

    /** Sites and a tenant's limits move while leaders die, and then a cell is lost and replaced by a neighbour. */
    static void tenants(Stage stage) throws IOException, InterruptedException {
        Steps steps = new Steps(stage);
        List<String> tenants = List.of(CrowdTenants.BUDGETED);
        for (Cell heir : List.copyOf(stage.estate.cells())) {
            steps.move(heir.name(), List.of(stage.any(stage.sites())), tenants, null);
            stage.endure(stage.saboteur.kill(List.of(stage.leader(stage.any(stage.estate.cells())))), 3);
            stage.endure(stage.saboteur.cutOff(stage.regionOf(stage.any(stage.sites()))), 5);
        }
        String lost = stage.estate.cells().get(stage.estate.cellCount() - 1).name();
        Fault death = steps.loseAndFence(lost);
        steps.moveAllOf(lost, stage.estate.cells().get(0).name(), Crowd.LONGEST_LEASE_S);
        stage.pass(20);
        stage.drain();
        steps.reviveForTheAudit(death, lost);
    }

    /** In each round some faults overlap, each of its own kind and at its own site, and every date jumps. */
    static void random(Stage stage) throws IOException, InterruptedException {
        for (Cell cell : stage.estate.cells()) {
            for (Node replica : stage.replicas(cell)) {
                stage.disks.backUp(replica);
            }
        }
        for (int round = 0; round < ROUNDS; round++) {
            List<Kind> kinds = shuffled(stage, List.of(Kind.values()));
            List<String> sites = shuffled(stage, stage.sites());
            String leading = stage.leader(stage.any(stage.estate.cells())).site();
            Collections.swap(sites, 0, sites.indexOf(leading));
            List<Fault> faults = new ArrayList<>();
            for (int i = stage.random.nextInt(MOST_AT_ONCE); i >= 0; i--) {
                faults.add(strike(stage, kinds.get(i), sites.get(i)));
                new Clocks(stage.cluster).jump(stage.any(stage.nodes()), stage.random.nextInt(-86_400, 86_400));
                stage.pass(3 * stage.random.nextDouble());
            }
            for (Fault fault : shuffled(stage, faults)) {
                stage.pass(4 * stage.random.nextDouble());
                fault.repair();
            }
            stage.settle();
        }
    }

    private static Fault strike(Stage stage, Kind kind, String site) throws IOException, InterruptedException {
        Saboteur saboteur = stage.saboteur;
        Node node = stage.any(stage.at(site));
        Node first = stage.at(site).get(0);
        return switch (kind) {
            case KILL -> saboteur.kill(List.of(node));
            case PAUSE -> saboteur.pause(List.of(node));
            case PAUSE_SITE -> saboteur.pause(stage.at(site));
            case CRASH_SITE -> saboteur.crash(site);
            case CUT_SITE -> saboteur.cutOff(List.of(site));
            case CUT_REGION -> saboteur.cutOff(stage.regionOf(site));
            case CUT_ONE_WAY -> saboteur.cutLinks(stage.links(site, stage.random.nextBoolean()));
            case DISK ->
                first.role().equals("replica")
                        ? saboteur.killAndDamage(first, stage.any(List.of(Disks.Damage.values())))
                        : saboteur.kill(List.of(first));
        };
    }

    private static <T> List<T> shuffled(Stage stage, List<T> items) {
        List<T> copy = new ArrayList<>(items);
        Collections.shuffle(copy, stage.random);
        return copy;
    }
}
