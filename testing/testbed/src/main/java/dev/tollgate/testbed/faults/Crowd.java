package dev.tollgate.testbed.faults;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.client.ClientClock;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.Target;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.TraceLine;
import dev.tollgate.testbed.load.SiteClients;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Clients with every bad habit. Beside each site's own client there is one tied to each node, which goes on asking that
 * node while it is deposed, cut off or catching up. All share one clock and one record.
 */
final class Crowd implements AutoCloseable {
    /** Queries run this many times faster than in the workload, and are as much larger, so the estate fills in seconds. */
    private static final double HASTE = 8;

    private static final double LONGEST_RUN_S = 12;
    private static final double LOAD = 1.3;
    static final int LONGEST_LEASE_S = 10;
    private static final double[] LEASES_S = {1, 2, 5, LONGEST_LEASE_S, LONGEST_LEASE_S};

    /** Worth more than any price. */
    static final double PRICELESS = 1e9;

    final ScenarioCalls calls = new ScenarioCalls();

    private final Conditions conditions;
    private final List<Target> targets;
    private final boolean hasTenants;
    private final ClientOptions options;
    private final SiteClients bySite;
    private final List<TollgateClient> byNode;
    private final Queue<Observed> observed = new ConcurrentLinkedQueue<>();
    private volatile boolean stopped;

    Crowd(Conditions conditions, List<Target> targets, Consumer<Exchange> recorder) {
        this.conditions = conditions;
        this.targets = targets;
        hasTenants = CrowdTenants.areIn(conditions.topology());
        options = ClientOptions.of(Target.urls(targets)).withRecorder(recorder);
        bySite = new SiteClients(conditions.topology(), targets, options.withPatience(Duration.ofSeconds(20)));
        byNode = targets.stream()
                .map(node -> options.withUrls(List.of(node.url())).withPatience(Duration.ofSeconds(2)))
                .map(TollgateClient::connect)
                .toList();
    }

    void start() {
        Workload day = Workload.of("day", conditions.seed())
                .on(conditions.topology())
                .withPerMinute(conditions.perMinute())
                .withLoad(LOAD * HASTE);
        feed(day.iterator(), new Random(conditions.seed()), ClientClock.micros());
    }

    void stop() {
        stopped = true;
    }

    TollgateClient clientOf(String id) {
        return bySite.of(id);
    }

    /** One more that shares the record, for the caller to close. */
    TollgateClient newClient() {
        return TollgateClient.connect(options);
    }

    /** Likewise one for each site, which calls only these nodes. */
    SiteClients newSiteClients(List<Target> nodes) {
        return new SiteClients(conditions.topology(), nodes, options.withPatience(Duration.ofSeconds(30)));
    }

    /** Likewise one for each site, whose holders follow their speeds. */
    SiteClients newFollowingClients() {
        return new SiteClients(
                conditions.topology(), targets, options.withFollowSpeeds(true).withPatience(Duration.ofSeconds(20)));
    }

    /** The queries whose submission has ended. */
    Sample sample() {
        return new Sample(List.copyOf(observed));
    }

    /** Submits the query now, and keeps its lease until the reservation is ended. */
    CompletableFuture<Reservation> reserve(Query query) {
        long sentUs = ClientClock.micros();
        return clientOf(query.id())
                .reserveShared(query)
                .whenComplete((got, fault) -> observed.add(new Observed(
                        query,
                        sentUs,
                        ClientClock.micros(),
                        fault == null ? got.record().decision() : null)));
    }

    @Override
    public void close() {
        calls.close();
        bySite.close();
        byNode.forEach(TollgateClient::close);
    }

    private void feed(Iterator<TraceLine> trace, Random seeds, long startUs) {
        if (!stopped && trace.hasNext()) {
            TraceLine line = trace.next();
            calls.after(line.atS() - (ClientClock.micros() - startUs) / 1e6, () -> {
                Random dice = new Random(seeds.nextLong());
                feed(trace, seeds, startUs);
                return visit(vary(line.query(), dice), Math.min(LONGEST_RUN_S, line.runsS() / HASTE), dice);
            });
        }
    }

    private Query vary(Query query, Random dice) {
        return (hasTenants ? query.withTenant(CrowdTenants.any(dice)) : query)
                .withId(chance(dice, 10) ? query.id().replace('@', '.') : query.id())
                .withLeaseS(LEASES_S[dice.nextInt(LEASES_S.length)])
                .withMaxWaitS(chance(dice, 15) ? 1 + dice.nextInt(5) : 0)
                .withValue(chance(dice, 30) && conditions.pushy() ? PRICELESS : query.value());
    }

    private CompletableFuture<?> visit(Query query, double runsS, Random dice) {
        meddle(dice, 15, 0.2, node -> node.submit(query));
        meddle(dice, 4, 0.3, node -> node.cancel(query.id()));
        meddle(dice, 15, 0.5, node -> node.get(query.id()));
        return reserve(query).thenAccept(reservation -> afterDecision(query, reservation, runsS, dice));
    }

    private void afterDecision(Query query, Reservation reservation, double runsS, Random dice) {
        String id = query.id();
        meddle(dice, 25, 0, node -> node.get(id));
        meddle(dice, 15, 2 * runsS, node -> node.get(id));
        meddle(dice, 10, 2 * runsS, node -> node.submit(query));
        meddle(dice, 3, runsS, node -> node.submit(query.withValue(query.value() + 1)));
        meddle(dice, 5, 2 * runsS, node -> node.renew(id));
        meddle(dice, 3, 2 * runsS, node -> node.cancel(id));
        if (chance(dice, 12)) {
            reservation.abandon();
            meddle(dice, 100, 1.5 * query.leaseS(), node -> node.get(id));
        } else if (reservation.record().mayRun()) {
            calls.after(runsS, () -> reservation.complete(null).thenRun(() -> afterEnd(id, dice)));
            if (hasTenants && id.contains("@") && chance(dice, 20)) {
                calls.after(dice.nextDouble() * runsS, () -> replace(query, reservation, runsS, dice));
            }
        }
    }

    /** A client that is tied to one node soon gives up, so the old query's holder may never hear the decision. */
    private CompletableFuture<?> replace(Query old, Reservation reservation, double runsS, Random dice) {
        Query next = old.withId(QueryId.tagged(old.id(), ".moved"))
                .withInputs(
                        old.inputs().stream().map(input -> resized(input, dice)).toList());
        if (chance(dice, 30)) {
            return byNode.get(dice.nextInt(byNode.size())).submit(next.withReplaces(old.id()));
        }
        return reservation.replace(next).thenAccept(moved -> calls.after(runsS, () -> moved.complete(null)));
    }

    private static Input resized(Input input, Random dice) {
        double factor = 0.1 + 1.4 * dice.nextDouble();
        return new Input(
                input.name(),
                input.sites(),
                input.gb(),
                input.cores() * factor,
                input.outputGb(),
                input.splittable(),
                input.group(),
                input.allowedSites());
    }

    private void afterEnd(String id, Random dice) {
        meddle(dice, 15, 0, node -> node.renew(id));
        meddle(dice, 5, 1, node -> node.complete(id, null));
    }

    /** With that chance, makes the call at any node, at any moment within the time. */
    private void meddle(Random dice, int percent, double withinS, Function<TollgateClient, CompletableFuture<?>> call) {
        if (chance(dice, percent)) {
            TollgateClient node = byNode.get(dice.nextInt(byNode.size()));
            calls.after(dice.nextDouble() * withinS, () -> call.apply(node));
        }
    }

    private static boolean chance(Random dice, int percent) {
        return dice.nextInt(100) < percent;
    }
}
