package dev.tollgate.testbed.faults;

import static dev.tollgate.client.BlockingClient.await;

import dev.tollgate.client.ClientClock;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateException;
import dev.tollgate.console.Fencing;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.Cell;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Scripts in which a cell's place is taken: by its own past, by a new cell, or by a neighbour. */
final class Successions {
    /** The longest lease that the scripts take, and so the operator's true word. */
    static final int LEASE_S = 30;

    private static final double QUOTA_CORES = 100;
    private static final long WINDOW_US = 10_000_000;

    private Successions() {}

    /** No process remembers how far the cell had come, so only the other cells' logs can. */
    static void goneBack(Stage stage) throws IOException, InterruptedException {
        Cell cell = lastOfSeveral(stage);
        for (Node replica : stage.replicas(cell)) {
            stage.disks.backUp(replica);
        }
        stage.pass(8);
        Query later = stage.claim(
                compute(stage, cell.sites().get(0)), 0.01, cell.sites().get(0));
        await(stage.crowd.reserve(later)).close();
        stage.pass(4);
        Fault blackout = stage.saboteur.kill(stage.nodes());
        swapDisks(stage, cell);
        blackout.repair();
        Poll.await(Stage.EVENTUALLY, () -> stage.capacity().cells().get(0).reachable());
        stage.pass(10);
        int status = statusOf(() -> await(stage.crowd.clientOf(later.id()).get(later.id())));
        stage.verdict.require(status != 200, "on old disks, " + cell.name() + " gives no answer");
        Fault stopped = stage.saboteur.kill(stage.replicas(cell));
        swapDisks(stage, cell);
        stage.endure(stopped, 0);
        stage.verdict.require(
                stage.operator.blocking().get(later.id()).record() != null, "on its latest disks, it answers again");
    }

    /** The audit sees an overlap if the site is given out while the lost cell's last holder may still run. */
    static void rebuilt(Stage stage) throws IOException, InterruptedException {
        Cell lost = lastOfSeveral(stage);
        String site = lost.sites().get(0);
        List<String> tenants = giveEachCellAQuota(stage).tenantsOwnedBy(stage.estate.cellIndex(lost.name()));
        String oldId = take(stage, () -> stage.claim(compute(stage, site), 0.6, site))
                .record()
                .id();
        long lostUs = ClientClock.micros();
        Fault cut = stage.saboteur.cutOff(lost.sites());
        Fault death = stage.saboteur.kill(stage.replicas(lost));
        List<Node> others = stage.nodes().stream()
                .filter(node -> lost.sites().contains(node.site())
                        && !stage.replicas(lost).contains(node))
                .toList();
        Fault wreck = stage.saboteur.kill(others);
        for (Node node : others) {
            stage.disks.damage(node, Disks.Damage.EMPTY);
        }
        stage.pass(4);
        stage.verdict.require(
                stage.operator.blocking().newId("q", site).contains("@" + site + ":"),
                "a new ID of " + site + " gets another home");
        Fencing.fence(stage.operator, lost.name());
        cut.repair();
        wreck.repair();
        String heir = lost.name() + "-2";
        stage.takeUp(assign(stage, heir, new Assignment(true, lost.sites(), tenants, null, LEASE_S)));
        long upUs = ClientClock.micros();
        String home = stage.estate.suffixOf(stage.estate.cellIndex(heir)).substring(1);
        take(stage, () -> stage.claim(compute(stage, site), 0.6, home)).close();
        stage.verdict.note("%s takes work again %.1f s after %s is up".formatted(site, secondsSince(upUs), heir));
        stage.verdict.require(
                stage.operator.blocking().newId("q", site).endsWith("@" + home),
                "new IDs of " + site + " end in @" + home);
        stage.verdict.require(statusOf(() -> stage.operator.blocking().get(oldId)) == 410, "a lost ID gets 410");
        checkQuota(stage, tenants.get(0), compute(stage, site));
        requireAdmissions(stage, lostUs, lost);
        stage.drain();
        // Only for the audit, which needs its history.
        death.repair();
        Poll.await(Stage.EVENTUALLY, () -> Contention.allReleased(stage, lost));
    }

    /** The new cell takes a site that is in use as it is founded, and hands it on while leaders die. */
    static void added(Stage stage) throws IOException, InterruptedException {
        long startUs = ClientClock.micros();
        String busy = stage.estate.cells().get(0).sites().get(0);
        Reservation running = take(stage, () -> stage.claim(compute(stage, busy), 0.3, busy));
        List<String> sites = List.of("new1", "new2", "new3", busy);
        stage.takeUp(assign(
                stage, "new", new Assignment(true, sites, List.of(), withRegion(stage.estate.topology()), null)));
        take(stage, () -> stage.claim(compute(stage, "new1"), 1, "new2")).close();
        take(stage, () -> stage.claim(compute(stage, "new3"), 1, busy)).close();
        stage.verdict.note("the new region takes work %.1f s after the command".formatted(secondsSince(startUs)));
        for (Cell heir : stage.estate.cells().subList(0, stage.estate.cellCount() - 1)) {
            Node leader = stage.leader(stage.any(stage.estate.cells()));
            long movedUs = ClientClock.micros();
            stage.estate =
                    new Estate(assign(stage, heir.name(), new Assignment(false, List.of(busy), List.of(), null, null))
                            .charter());
            take(stage, () -> stage.claim(compute(stage, busy), 0.01, busy)).close();
            stage.verdict.note("%s takes work %.1f s after its move to %s was asked for"
                    .formatted(busy, secondsSince(movedUs), heir.name()));
            stage.endure(stage.saboteur.kill(List.of(leader)), 2);
        }
        stage.verdict.require(running.mayRun(), "a query at " + busy + " ran through every move");
        running.close();
        requireAdmissions(stage, startUs, stage.estate.cells().get(stage.estate.cellCount() - 1));
    }

    private static Cell lastOfSeveral(Stage stage) {
        if (stage.estate.cellCount() == 1) {
            throw new InvalidInputException("--cells", "is 1, so no other cell would be left. Give 2 or more.");
        }
        return stage.estate.cells().get(stage.estate.cellCount() - 1);
    }

    private static void swapDisks(Stage stage, Cell cell) throws IOException {
        for (Node replica : stage.replicas(cell)) {
            stage.disks.swapWithBackup(replica);
        }
    }

    private static Estate giveEachCellAQuota(Stage stage) throws IOException, InterruptedException {
        Topology topology = stage.estate.topology();
        List<TenantLimit> limits = IntStream.range(0, stage.estate.cellCount())
                .mapToObj(cell -> new TenantLimit("limited" + cell, QUOTA_CORES, null, null))
                .toList();
        stage.change("/v1/topology", new Topology(topology.sites(), topology.links(), limits), Object.class);
        return new Estate(await(stage.operator.topology()).charter());
    }

    private static void checkQuota(Stage stage, String tenant, Resource site) throws IOException {
        double share = QUOTA_CORES * 1000 / site.capacity();
        Supplier<Query> most =
                () -> stage.claim(site, 0.9 * share, stage.sites().get(0)).withTenant(tenant);
        try (Reservation first = take(stage, most);
                Reservation second = await(stage.crowd.reserve(most.get()))) {
            stage.verdict.require(first.mayRun() && !second.mayRun(), tenant + " has its quota, and no more");
        }
    }

    private static Topology withRegion(Topology topology) {
        List<Site> sites = new ArrayList<>(topology.sites());
        List<Link> links = new ArrayList<>(topology.links());
        for (int i = 1; i <= 3; i++) {
            sites.add(new Site("new" + i, "new", 100, 32));
            links.add(new Link("new" + i, "new" + (i % 3 + 1), 40, 0.02, 15));
            links.add(new Link(
                    "new" + i,
                    topology.sites().get(i * (topology.sites().size() - 1) / 3).name(),
                    10,
                    0.08,
                    110));
        }
        return new Topology(sites, links, topology.tenants());
    }

    private static TopologyView assign(Stage stage, String cell, Assignment assignment)
            throws IOException, InterruptedException {
        return stage.change("/v1/cells/" + cell, assignment, TopologyView.class);
    }

    private static void requireAdmissions(Stage stage, long sinceUs, Cell except) {
        Sample rest = stage.crowd
                .sample()
                .sentIn(sinceUs, Long.MAX_VALUE)
                .where(one -> !stage.homeOf(one).name().equals(except.name()));
        boolean throughout = true;
        for (long fromUs = sinceUs; fromUs + 2 * WINDOW_US < ClientClock.micros(); fromUs += WINDOW_US) {
            throughout &= rest.sentIn(fromUs, fromUs + WINDOW_US).admitted() > 0;
        }
        stage.verdict.target(throughout, "the other cells admitted in every 10 s: " + rest.figures());
    }

    static Reservation take(Stage stage, Supplier<Query> claims) throws IOException {
        long deadlineUs = ClientClock.micros() + Stage.EVENTUALLY.toMillis() * 1000;
        while (ClientClock.micros() < deadlineUs) {
            Reservation reservation =
                    await(stage.crowd.reserve(claims.get().withLeaseS(LEASE_S).withMaxWaitS(5)));
            if (reservation.mayRun()) {
                return reservation;
            }
        }
        throw new IOException("never admitted: " + claims.get());
    }

    static Resource compute(Stage stage, String site) {
        return stage.estate.resource(stage.estate.resourceIndex(site));
    }

    static int statusOf(Supplier<?> call) {
        try {
            var unused = call.get();
            return 200;
        } catch (TollgateException refused) {
            return refused.status();
        }
    }

    static double secondsSince(long us) {
        return (ClientClock.micros() - us) / 1e6;
    }
}
