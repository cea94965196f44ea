package dev.tollgate.testbed.faults;

import dev.tollgate.client.ClientClock;
import dev.tollgate.client.Reservation;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.deploy.layout.Resilience;
import dev.tollgate.model.CapacityView.CellView;
import dev.tollgate.model.CapacityView.ReplicaView;
import dev.tollgate.model.Cell;
import dev.tollgate.model.Problem;
import dev.tollgate.model.Query;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Scripts in which machines or a region are gone for good, and no operator acts. */
final class Replacements {
    /** In place of the five minutes that a cell waits by default. */
    private static final int REPLACE_AFTER_S = 45;

    private static final int STANDBYS = 3;
    private static final int VOTERS = 5;
    private static final double ELECTION_TARGET_S = 3;
    private static final double REGION_TARGET_S = 10;
    private static final String LOST = "ap";

    private Replacements() {}

    static Conditions overRegions(Conditions asked) {
        return asked.withPlainValues().withResilience(new Resilience(Resilience.Survive.REGION, null, null));
    }

    static Conditions forDeadMachines(Conditions asked) {
        return onSixSites(asked, Resilience.Survive.SITE);
    }

    static Conditions forALostRegion(Conditions asked) {
        return onSixSites(asked, Resilience.Survive.REGION);
    }

    /** A cell has eight processes, so there are only two cells: one for the region ap, and one for the other two. */
    private static Conditions onSixSites(Conditions asked, Resilience.Survive survive) {
        Topology nine = NineSites.with(TenantLosses.QUOTA).apply(asked).topology();
        Topology six = new Topology(
                nine.sites().stream().filter(site -> !site.name().endsWith("3")).toList(),
                nine.links().stream()
                        .filter(link -> !link.a().endsWith("3") && !link.b().endsWith("3"))
                        .toList(),
                nine.tenants());
        return new Conditions(
                six,
                asked.seed(),
                asked.perMinute(),
                2,
                VOTERS,
                asked.clocks(),
                false,
                asked.basePort(),
                new Resilience(survive, STANDBYS, REPLACE_AFTER_S));
    }

    /** Each time it is the leader that dies. Then all that is left of the cell restarts, and so do nodes that must find it. */
    static void deadMachines(Stage stage) throws IOException, InterruptedException {
        Steps steps = new Steps(stage);
        Cell cell = steps.cell(LOST);
        List<Fault> deaths = new ArrayList<>();
        List<Node> living = new ArrayList<>(stage.replicas(cell));
        for (int death = 1; death <= STANDBYS; death++) {
            Node leader = stage.leader(cell);
            living.remove(leader);
            long killedUs = ClientClock.micros();
            deaths.add(stage.saboteur.kill(List.of(leader)));
            int dead = death;
            await(
                    stage,
                    killedUs,
                    "five voters answer again",
                    () -> isWhole(view(stage, LOST))
                            && view(stage, LOST).standbys().stream()
                                            .filter(one -> living.stream()
                                                    .noneMatch(
                                                            node -> node.name().equals(one.name())))
                                            .count()
                                    == dead);
            judgeLongestPause(stage, cell, killedUs);
        }

        living.addAll(stage.agents("ap1"));
        living.add(stage.leader(stage.estate.cells().get(0)));
        stage.saboteur.kill(living).repair();
        stage.cluster.awaitReady(living);
        steps.take(steps.cores("ap1", "eu1", 1)).close();
        steps.take(steps.cores("eu1", "ap1", 1)).close();

        long backUs = ClientClock.micros();
        repair(stage, deaths);
        await(
                stage,
                backUs,
                "the three are back on their old disks, and have no vote",
                () -> view(stage, LOST).standbys().stream()
                                .filter(one -> one.ailments().contains(ReplicaView.REPLACED))
                                .count()
                        == STANDBYS);
    }

    /** One of the standbys is down at first, so that the restarts fall between the two swaps. */
    static void lostRegion(Stage stage) throws IOException, InterruptedException {
        Steps steps = new Steps(stage);
        String tenant = TenantLosses.QUOTA.name();
        steps.move(LOST, List.of(), List.of(tenant), null);
        Failovers.awaitPreferredLeader(stage, steps.cell(LOST));
        Reservation held = steps.take(steps.cores("ap1", "eu1", 1).withLeaseS(60));
        List<String> sites = steps.cell(LOST).sites();
        Fault lateStandby = stage.saboteur.kill(stage.replicas(steps.cell(LOST)).stream()
                .filter(node -> node.role().equals(Node.STANDBY) && !sites.contains(node.site()))
                .limit(1)
                .toList());

        long lostUs = ClientClock.micros();
        List<Fault> crashes = new ArrayList<>();
        for (String site : sites) {
            crashes.add(stage.saboteur.crash(site));
        }
        // More than another cell's standing share of the quota, so only its owner can grant it.
        requireServed(stage, steps, lostUs, "its IDs are", steps.cores("ap1", "eu1", 1));
        requireServed(
                stage,
                steps,
                lostUs,
                "its tenant's quota is",
                steps.cores("eu1", "eu1", 60).withTenant(tenant));

        await(stage, lostUs, "the first standby votes", () -> promoted(view(stage, LOST)) == 1);
        stage.verdict.require(held.mayRun(), "a lease that its cell gave before the loss still holds");
        held.close();
        for (ReplicaView voter : view(stage, LOST).replicas()) {
            Node node = stage.cluster.nodes().node(voter.name());
            if (!sites.contains(node.site())) {
                long killedUs = ClientClock.micros();
                Fault killed = stage.saboteur.kill(List.of(node));
                requireServed(stage, steps, killedUs, "  its IDs are", steps.cores("ap1", "eu1", 1));
                killed.repair();
                stage.cluster.awaitReady(List.of(node));
            }
        }
        lateStandby.repair();
        await(
                stage,
                lostUs,
                "every cell has five voters again",
                () -> stage.capacity().cells().stream().allMatch(Replacements::isWhole));
        await(
                stage,
                lostUs,
                "the problems say that a second region must not be lost",
                () -> stage.capacity().problems().stream()
                        .anyMatch(problem -> problem.kind().equals(Problem.SPREAD_LOST)));

        // The last checks need every site. Its machines are new ones.
        for (Node node : stage.nodes()) {
            if (node.keepsLog() && sites.contains(node.site())) {
                stage.disks.damage(node, Disks.Damage.EMPTY);
            }
        }
        repair(stage, crashes);
    }

    /** The election pauses the cell. The swap should not. */
    private static void judgeLongestPause(Stage stage, Cell cell, long killedUs) {
        Sample sent = stage.crowd
                .sample()
                .sentIn(killedUs, ClientClock.micros())
                .where(one -> stage.homeOf(one).equals(cell));
        double pauseS = Double.POSITIVE_INFINITY;
        long fromUs = killedUs;
        for (Observed one : sent.queries()) {
            double seconds = sent.secondsToFirstDecision(one.sentUs());
            if (Double.isFinite(seconds) && (Double.isInfinite(pauseS) || seconds > pauseS)) {
                pauseS = seconds;
                fromUs = one.sentUs();
            }
        }
        stage.verdict.recovery(
                pauseS,
                ELECTION_TARGET_S,
                "  its longest pause is %.1f s, from %.1f s after the kill"
                        .formatted(pauseS, (fromUs - killedUs) / 1e6));
    }

    private static void requireServed(Stage stage, Steps steps, long sinceUs, String what, Query query)
            throws IOException, InterruptedException {
        Reservation admitted = steps.take(query);
        double seconds = (ClientClock.micros() - sinceUs) / 1e6;
        admitted.close();
        stage.verdict.recovery(seconds, REGION_TARGET_S, "%s served after %.1f s".formatted(what, seconds));
    }

    private static void await(Stage stage, long sinceUs, String what, BooleanSupplier condition)
            throws IOException, InterruptedException {
        if (!Poll.until(Stage.EVENTUALLY, condition::getAsBoolean)) {
            throw new IOException(
                    "it never came about that " + what + ": " + stage.capacity().problems());
        }
        stage.verdict.note("%s, after %.1f s".formatted(what, (ClientClock.micros() - sinceUs) / 1e6));
    }

    private static void repair(Stage stage, List<Fault> faults) throws IOException, InterruptedException {
        for (Fault fault : faults) {
            fault.repair();
        }
        stage.settle();
    }

    private static CellView view(Stage stage, String cell) {
        return stage.capacity().cells().get(stage.estate.cellIndex(cell));
    }

    private static boolean isWhole(CellView cell) {
        return cell.replicas().stream()
                        .filter(one -> one.state() == ReplicaView.State.UP)
                        .count()
                == VOTERS;
    }

    private static long promoted(CellView cell) {
        return cell.replicas().stream()
                .filter(one -> one.name().contains("-standby-"))
                .count();
    }
}
