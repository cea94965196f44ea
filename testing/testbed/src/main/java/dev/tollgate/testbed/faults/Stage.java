package dev.tollgate.testbed.faults;

import static java.util.Objects.requireNonNull;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientClock;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Cell;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.model.RoundTrips;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** All that a script works with: the cluster under load, the means to hurt it, and the verdict. */
final class Stage {
    /** For what must happen in the end, however slow the machine. */
    static final Duration EVENTUALLY = Duration.ofMinutes(3);

    /** With this duration, a transfer's gigabytes are its gigabits a second. */
    private static final double DURATION_S = 8;

    final LocalCluster cluster;
    final Crowd crowd;
    final TollgateClient operator;
    final ScenarioVerdict verdict;
    final Random random;
    final Disks disks;
    final Saboteur saboteur;

    /** As founded, until a script {@linkplain #takeUp takes up} a later version. */
    Estate estate;

    private List<Node> nodes;
    private final long startUs = ClientClock.micros();
    private final AtomicLong ids = new AtomicLong();

    Stage(LocalCluster cluster, Crowd crowd, TollgateClient operator, ScenarioVerdict verdict, long seed)
            throws IOException {
        this.cluster = cluster;
        this.crowd = crowd;
        this.operator = operator;
        this.verdict = verdict;
        estate = new Estate(cluster.charter());
        nodes = cluster.nodes().serving();
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        disks = new Disks(cluster, random);
        saboteur = new Saboteur(
                cluster,
                disks,
                line -> verdict.note("%5.1f s  %s".formatted((ClientClock.micros() - startUs) / 1e6, line)));
    }

    /** Starts the cell that the answer adds, and from now on goes by that version. */
    void takeUp(TopologyView answer) throws IOException, InterruptedException {
        estate = new Estate(answer.charter());
        cluster.join(answer);
        cluster.start(line -> {});
        nodes = cluster.nodes().serving().stream()
                .filter(node ->
                        !(node.role().equals("replica") && answer.fencedCells().contains(node.cell())))
                .toList();
    }

    void pass(double seconds) throws InterruptedException {
        Thread.sleep((long) (seconds * 1000));
    }

    /** Keeps the fault for that long, repairs it, and waits until every node works again. */
    void endure(Saboteur.Fault fault, double seconds) throws IOException, InterruptedException {
        pass(seconds);
        fault.repair();
        settle();
    }

    void settle() throws IOException, InterruptedException {
        cluster.awaitReady(nodes);
    }

    /** Ends the traffic, and waits for its last call. */
    void drain() throws IOException, InterruptedException {
        crowd.stop();
        if (!Poll.until(EVENTUALLY, crowd.calls::quiet)) {
            throw new IOException("some of the clients' calls never ended");
        }
    }

    /** The seconds until such a query that was sent since then was decided. Infinite if none ever is. */
    double awaitFirst(Predicate<Observed> which, long sinceUs) throws IOException, InterruptedException {
        DoubleSupplier seconds = () -> crowd.sample().where(which).secondsToFirstDecision(sinceUs);
        return Poll.until(EVENTUALLY, () -> Double.isFinite(seconds.getAsDouble()))
                ? seconds.getAsDouble()
                : Double.POSITIVE_INFINITY;
    }

    <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    List<Node> nodes() {
        return nodes;
    }

    List<Node> at(String site) {
        return nodes.stream().filter(node -> node.site().equals(site)).toList();
    }

    List<Node> agents(String site) {
        return at(site).stream().filter(node -> node.role().equals("agent")).toList();
    }

    List<Node> replicas(Cell cell) {
        return nodes.stream()
                .filter(node -> node.role().equals("replica") && node.cell().equals(cell.name()))
                .toList();
    }

    /** The cell's replicas, with the one that leads now first. */
    List<Node> leaderFirst(Cell cell) throws IOException, InterruptedException {
        String[] leader = new String[1];
        Poll.await(EVENTUALLY, () -> {
            leader[0] = capacity().cells().get(estate.cellIndex(cell.name())).leader();
            return leader[0] != null;
        });
        String name = requireNonNull(leader[0], "the cell " + cell.name() + " has no leader");
        return replicas(cell).stream()
                .sorted(Comparator.comparing(node -> !node.name().equals(name)))
                .toList();
    }

    Node leader(Cell cell) throws IOException, InterruptedException {
        return leaderFirst(cell).get(0);
    }

    /** Puts a topology or a move, on top of whichever version is in force. */
    <T> T change(String path, Object body, Class<T> answer) throws IOException, InterruptedException {
        Poll.await(
                Duration.ofMinutes(1),
                () -> BlockingClient.await(operator.topology()).latest());
        long version = BlockingClient.await(operator.topology()).version();
        return BlockingClient.await(operator.request("PUT", path + "?base_version=" + version, body, answer));
    }

    CapacityView capacity() {
        return operator.blocking().capacity();
    }

    List<String> sites() {
        return estate.topology().sites().stream().map(Site::name).toList();
    }

    /** The largest group of sites that can still reach each other once these are lost. */
    List<String> sitesInTouchWithout(Set<String> lost) {
        List<Link> left = estate.topology().links().stream()
                .filter(link -> !lost.contains(link.a()) && !lost.contains(link.b()))
                .toList();
        RoundTrips trips = new RoundTrips(new Topology(estate.topology().sites(), left));
        return sites().stream()
                .map(from -> sites().stream()
                        .filter(to -> Double.isFinite(trips.millis(estate.siteIndex(from), estate.siteIndex(to))))
                        .toList())
                .max(Comparator.comparingInt(List::size))
                .orElseThrow();
    }

    List<String> regionOf(String site) {
        String region = estate.site(estate.siteIndex(site)).region();
        return estate.topology().sites().stream()
                .filter(other -> other.region().equals(region))
                .map(Site::name)
                .toList();
    }

    List<Resource> resources() {
        return IntStream.range(0, estate.resourceCount())
                .filter(estate::isOpen)
                .mapToObj(estate::resource)
                .toList();
    }

    List<Resource> links() {
        return resources().stream()
                .filter(one -> one.kind() == Resource.Kind.LINK)
                .toList();
    }

    /** The names of the links that leave the site, or else of those that reach it. */
    List<String> links(String site, boolean leaving) {
        return links().stream()
                .filter(link -> (leaving ? link.from() : link.to()) == estate.siteIndex(site))
                .map(Resource::name)
                .toList();
    }

    Cell homeOf(Observed one) {
        return estate.cells().get(estate.homeOf(one.query().id()));
    }

    /** A new query from the site that needs this share of the resource, and nothing else. */
    Query claim(Resource resource, double share, String submitter) {
        String from = estate.site(resource.from()).name();
        String to = estate.site(resource.to()).name();
        long amount = Math.round(resource.capacity() * share);
        boolean link = resource.kind() == Resource.Kind.LINK;
        Input input = new Input(
                "", List.of(from), link ? amount / 1e6 : 0, link ? 0 : amount / 1e3, 0, false, null, List.of(from, to));
        return Query.builder("claim" + ids.incrementAndGet() + "@" + submitter, DURATION_S, List.of(input))
                .value(Crowd.PRICELESS)
                .leaseS(10)
                .computeSites(List.of(to))
                .build();
    }
}
