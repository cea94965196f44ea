package dev.tollgate.testbed.faults;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientClock;
import dev.tollgate.client.Reservation;
import dev.tollgate.model.Cell;
import dev.tollgate.model.Input;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Scripts in which one side of a loan is lost. */
final class LostLoans {
    private static final int PIECES = 3;
    private static final double PIECE = 0.22;
    private static final double LONG_LEASE_S = 150;
    private static final double QUOTA_CORES = 400;
    private static final String TENANT = "limited";

    private LostLoans() {}

    /** A site shrinks to less than its owner uses. The borrower's next leader never hears that from the owner. */
    static void loweredCapacity(Stage stage) throws IOException, InterruptedException {
        Cell owner = cell(stage, 0);
        Cell borrower = cell(stage, 1);
        String name = owner.sites().get(owner.sites().size() - 1);
        Resource site = stage.estate.resource(stage.estate.resourceIndex(name));
        stage.drain();
        Reservation own = take(stage, site, 0.55, owner, 60);
        Reservation borrowed = take(stage, site, 0.3, borrower, 60);
        resize(stage, name, 0.45);
        stage.pass(3);
        Fault silence = stage.saboteur.kill(stage.replicas(owner));
        stage.pass(1);
        BlockingClient.await(borrowed.complete(null));
        Fault election = stage.saboteur.kill(List.of(stage.leader(borrower)));
        Reservation again = BlockingClient.await(
                stage.crowd.reserve(stage.claim(site, 0.3, borrower.sites().get(0))));
        stage.verdict.require(!again.mayRun(), "nothing more is admitted at " + name + ", which is over its capacity");
        again.close();
        election.repair();
        stage.endure(silence, 0);
        own.close();
        resize(stage, name, 1);
    }

    /** The last region takes two thirds of every other site's cores, and is lost until it has nothing left there. */
    static void borrower(Stage stage, boolean crashes) throws IOException, InterruptedException {
        Cell owner = cell(stage, 0);
        Cell lost = cell(stage, stage.estate.cellCount() - 1);
        List<Resource> sites = stage.resources().stream()
                .filter(one ->
                        one.kind() == Resource.Kind.COMPUTE && !lost.sites().contains(one.name()))
                .toList();
        List<Reservation> held = new ArrayList<>();
        for (int piece = 0; piece < PIECES; piece++) {
            held.addAll(takeEach(stage, sites, PIECE, lost, 30));
        }
        Reservation lasting = take(stage, sites.get(0), 0.05, lost, LONG_LEASE_S);
        long pinned = lasting.placement()
                .reserved()
                .millicores()
                .getOrDefault(sites.get(0).name(), 0L);
        long promisedUs = ClientClock.micros() + lasting.remaining().toNanos() / 1000;
        lasting.abandon();
        stage.verdict.require(secondsSince(promisedUs) < 5 - LONG_LEASE_S, "a long lease is promised in full");
        long all = sites.stream().mapToLong(Resource::capacity).sum();
        stage.verdict.note(
                "%s holds %d%% of the others' cores".formatted(lost.name(), 100 * lentTo(stage, lost, owner) / all));

        Fault loss = crashes ? crash(stage, lost) : stage.saboteur.cutOff(lost.sites());
        long lostUs = ClientClock.micros();
        stage.verdict.require(
                Poll.until(Stage.EVENTUALLY, () -> lentTo(stage, lost, owner) <= pinned)
                        && lentTo(stage, lost, owner) == pinned,
                "all of it lapses, but for what the long lease holds");
        stage.verdict.require(secondsSince(lostUs) <= 120, "  after %.1f s".formatted(secondsSince(lostUs)));
        long lapsedUs = ClientClock.micros();
        stage.verdict.require(held.stream().noneMatch(Reservation::mayRun), "  by when its holders have stopped");
        takeEach(stage, sites, 0.5, owner, 10).forEach(Reservation::close);
        stage.verdict.require(
                Poll.until(Stage.EVENTUALLY, () -> lentTo(stage, lost, owner) == 0) && secondsSince(promisedUs) > 0,
                "the rest lapses too, %.1f s after the long lease's promise".formatted(secondsSince(promisedUs)));
        Sample others = stage.crowd
                .sample()
                .where(one -> !stage.homeOf(one).equals(lost)
                        && Collections.disjoint(
                                one.query().inputs().stream()
                                        .flatMap(input -> input.sites().stream())
                                        .toList(),
                                lost.sites()));
        stage.verdict.note("the others, while it was out: "
                + others.sentIn(lostUs, lapsedUs).figures());
        stage.verdict.note("the others, once it had lapsed: "
                + others.sentIn(lapsedUs, Long.MAX_VALUE).figures());

        held.add(lasting);
        comeBack(stage, loss, held, lost, sites.get(0));
    }

    /** The renewals are sent first, so that they meet the cell as soon as it has a leader. */
    private static void comeBack(Stage stage, Fault loss, List<Reservation> lapsed, Cell cell, Resource borrowed)
            throws IOException, InterruptedException {
        List<CompletableFuture<QueryRecord>> renewals = lapsed.stream()
                .map(old -> renewUntilAnswered(stage, old.id(), 10))
                .toList();
        long backUs = ClientClock.micros();
        loss.repair();
        take(stage, borrowed, 0.05, cell, 10).close();
        stage.verdict.target(
                secondsSince(backUs) <= 20,
                "%s admits on a new loan %.1f s after its return".formatted(cell.name(), secondsSince(backUs)));
        stage.verdict.require(
                renewals.stream().map(BlockingClient::await).noneMatch(QueryRecord::mayRun),
                "it renews none of its %d old leases".formatted(lapsed.size()));
        stage.settle();
    }

    private static CompletableFuture<QueryRecord> renewUntilAnswered(Stage stage, String id, int tries) {
        CompletableFuture<QueryRecord> renewal = stage.crowd.clientOf(id).renew(id);
        return tries == 1 ? renewal : renewal.exceptionallyCompose(fault -> renewUntilAnswered(stage, id, tries - 1));
    }

    /** The tenant has not used its quota when the owner is lost. Each other cell then wants nearly half of it. */
    static void quotaOwner(Stage stage) throws IOException, InterruptedException {
        Topology founded = stage.estate.topology();
        List<TenantLimit> limits = List.of(new TenantLimit(TENANT, QUOTA_CORES, null, null));
        put(stage, new Topology(founded.sites(), founded.links(), limits));
        stage.pass(5);
        String owner = stage.capacity().resources().stream()
                .filter(one -> one.name().equals(Resource.coreQuotaName(TENANT)))
                .findFirst()
                .orElseThrow()
                .owner();
        Cell lost = cell(stage, stage.estate.cellIndex(owner));
        List<Cell> others =
                stage.estate.cells().stream().filter(cell -> !cell.equals(lost)).toList();
        Reservation running = useQuota(stage, others.get(0), 0.01);
        Fault loss = crash(stage, lost);
        long lostUs = ClientClock.micros();
        int asked = 0;
        int refused = 0;
        while (secondsSince(lostUs) < 130) {
            for (Cell cell : others) {
                Reservation half = useQuota(stage, cell, 0.48);
                asked++;
                refused += half.mayRun() ? 0 : 1;
                BlockingClient.await(half.complete(null));
                stage.pass(2);
            }
        }
        stage.verdict.require(
                refused == 0, "%d of %d queries for 48%% of the quota were refused".formatted(refused, asked));
        stage.verdict.require(running.mayRun(), "a query that ran on it all along still does");
        running.close();
        stage.endure(loss, 0);
    }

    /** It may run at any site of the cell, and wait for room there, so that only the quota can refuse it. */
    private static Reservation useQuota(Stage stage, Cell cell, double share) {
        Input input = new Input("", cell.sites(), 0, share * QUOTA_CORES, 0, true, null, cell.sites());
        Query query =
                Query.of("quota" + ClientClock.micros() + "@" + cell.sites().get(0), 8, List.of(input));
        return BlockingClient.await(stage.crowd.reserve(
                query.withTenant(TENANT).withValue(Crowd.PRICELESS).withMaxWaitS(10)));
    }

    private static Fault crash(Stage stage, Cell cell) throws IOException, InterruptedException {
        return stage.saboteur.kill(
                cell.sites().stream().flatMap(site -> stage.at(site).stream()).toList());
    }

    /** Millicores, as the owners' side sees them. */
    private static long lentTo(Stage stage, Cell borrower, Cell seenFrom) {
        return stage.crowd.clientOf("view@" + seenFrom.sites().get(0)).blocking().capacity().loans().stream()
                .filter(loan ->
                        loan.borrower().equals(borrower.name()) && stage.sites().contains(loan.resource()))
                .mapToLong(loan -> loan.amount())
                .sum();
    }

    private static double secondsSince(long us) {
        return (ClientClock.micros() - us) / 1e6;
    }

    private static Cell cell(Stage stage, int index) {
        if (stage.estate.cellCount() == 1) {
            throw new InvalidInputException("--cells", "is 1, so there are no loans. Give 2 or more.");
        }
        return stage.estate.cells().get(index);
    }

    private static Reservation take(Stage stage, Resource resource, double share, Cell home, double leaseS)
            throws IOException, InterruptedException {
        return takeEach(stage, List.of(resource), share, home, leaseS).get(0);
    }

    private static List<Reservation> takeEach(
            Stage stage, List<Resource> resources, double share, Cell home, double leaseS)
            throws IOException, InterruptedException {
        List<Resource> left = new ArrayList<>(resources);
        List<Reservation> taken = new ArrayList<>();
        if (!Poll.until(Stage.EVENTUALLY, () -> {
            var answers = left.stream()
                    .map(resource -> stage.crowd.reserve(
                            stage.claim(resource, share, home.sites().get(0))
                                    .withLeaseS(leaseS)
                                    .withMaxWaitS(5)))
                    .toList()
                    .iterator();
            left.removeIf(resource -> {
                Reservation answer =
                        answers.next().exceptionally(unanswered -> null).join();
                return answer != null && answer.mayRun() && taken.add(answer);
            });
            return left.isEmpty();
        })) {
            throw new IOException(
                    home.name() + " never got its part of " + left.get(0).name());
        }
        return taken;
    }

    private static void resize(Stage stage, String name, double factor) throws IOException, InterruptedException {
        Topology founded = stage.estate.topology();
        List<Site> sites = founded.sites().stream()
                .map(site -> site.name().equals(name)
                        ? new Site(name, site.region(), (int) (site.servers() * factor), site.coresPerServer())
                        : site)
                .toList();
        put(stage, new Topology(sites, founded.links(), founded.tenants()));
    }

    private static void put(Stage stage, Topology edited) throws IOException, InterruptedException {
        stage.change("/v1/topology", edited, Object.class);
    }
}
