package dev.tollgate.testbed.faults;

import static dev.tollgate.client.BlockingClient.await;

import dev.tollgate.client.ClientClock;
import dev.tollgate.model.Cell;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** On {@link NineSites}, queries with deadlines want several times what three sites and a link have, while nodes fail. */
final class SpareUnderFaults {
    private static final List<String> BUSY = List.of("na1", "eu1", "ap1");

    /** Where the holders that outlast every fault make their calls. The first three use another region's site. */
    private static final List<String> HOMES = List.of("eu3", "ap2", "na2", "na1", "eu2", "ap3");

    private static final double GAP_S = 0.25;
    private static final double DURATION_S = 8;

    /** Longer than spare may take to come back, so that a fault cannot hide behind the bound. */
    private static final double FAULT_S = 8;

    private static final double TO_FILL_S = 10;

    private interface Blow {
        Fault strike() throws IOException, InterruptedException;
    }

    private final Stage stage;
    private final Followers followers;
    private final Random random;
    private final AtomicInteger undecided = new AtomicInteger();
    private int ids;
    private volatile boolean stopped;

    private SpareUnderFaults(Stage stage, Followers followers) {
        this.stage = stage;
        this.followers = followers;
        random = new Random(stage.random.nextLong());
    }

    static void play(Stage stage) throws IOException, InterruptedException {
        NineSites.idle(stage);
        try (Followers followers = new Followers(stage)) {
            SpareUnderFaults script = new SpareUnderFaults(stage, followers);
            try {
                script.strikeUnderLoad();
            } finally {
                script.stopped = true;
            }
            script.awaitFullUse();
            followers.judge();
        }
    }

    private void strikeUnderLoad() throws IOException, InterruptedException {
        // With eight runs behind it at each cell, the tenant has floors under 1.
        for (int run = 0; run < 8 * BUSY.size(); run++) {
            String site = BUSY.get(run % BUSY.size());
            await(followers
                    .reserve(query(site, List.of(coresAt(site, 0.01))))
                    .thenCompose(held -> held.complete(null)));
        }
        // These outlast every fault. Two at each site want more than it has.
        for (int index = 0; index < HOMES.size(); index++) {
            Input input = coresAt(BUSY.get(index % BUSY.size()), 0.7);
            await(followers.reserve(query(HOMES.get(index), List.of(input))
                    .withFinishWithinS(3600.0)
                    .withLeaseS(60)
                    .withValue(Crowd.PRICELESS)));
        }
        feed();
        stage.pass(10);
        Saboteur saboteur = stage.saboteur;
        List<Cell> cells = stage.estate.cells();
        endure(() -> saboteur.kill(List.of(stage.leader(cells.get(0)))));
        endure(() -> saboteur.pause(stage.agents(stage.any(BUSY))));
        endure(() -> saboteur.pause(List.of(stage.leader(cells.get(1)))));
        endure(() -> saboteur.kill(stage.agents(stage.any(BUSY))));
        endure(() -> saboteur.cutOff(List.of(stage.leader(cells.get(2)).site())));
        endure(() -> saboteur.cutOff(List.of(stage.any(BUSY))));
        endure(() -> saboteur.kill(stage.at(HOMES.get(0))));
        endure(() -> saboteur.pause(stage.at(HOMES.get(1))));
        endure(() -> saboteur.cutOff(List.of(HOMES.get(2))));
        endure(() -> saboteur.pause(stage.replicas(stage.any(cells))));
        endure(() -> saboteur.cutLinks(List.of("na1>eu1")));
        endure(() -> saboteur.cutOff(stage.regionOf(stage.any(BUSY))));
    }

    private void endure(Blow blow) throws IOException, InterruptedException {
        long fromUs = ClientClock.micros();
        Fault fault = blow.strike();
        followers.struckSince(fromUs);
        stage.endure(fault, FAULT_S);
        stage.pass(3);
    }

    private void awaitFullUse() throws IOException, InterruptedException {
        // A lease whose admission nobody heard of must run out too.
        Poll.await(
                Stage.EVENTUALLY,
                () -> undecided.get() == 0
                        && stage.capacity().cells().stream()
                                        .mapToLong(cell -> cell.live())
                                        .sum()
                                <= HOMES.size());
        long fromUs = ClientClock.micros();
        boolean full =
                Poll.until(Stage.EVENTUALLY, () -> followers.slowedForNothing().isEmpty());
        double tookS = (ClientClock.micros() - fromUs) / 1e6;
        stage.verdict.require(
                full,
                full
                        ? "after the faults, only a full site slows a query"
                        : "capacity idles beside " + followers.slowedForNothing());
        stage.verdict.target(tookS <= TO_FILL_S, "that took %.1f s".formatted(tookS));
    }

    /** A quarter have no deadline, so their reservations take spare back. */
    private void feed() {
        stage.crowd.calls.after(GAP_S, () -> {
            if (stopped) {
                return CompletableFuture.completedFuture(null);
            }
            feed();
            Query plain = query(anySite(), random.nextInt(4) == 0 ? List.of(cores(), transfer()) : List.of(cores()));
            Query query = random.nextInt(4) == 0 ? plain : plain.withFinishWithinS(20 + 200 * random.nextDouble());
            double runsS = 4 + 6 * random.nextDouble();
            undecided.incrementAndGet();
            return followers
                    .reserve(query)
                    .thenAccept(reservation -> stage.crowd.calls.after(runsS, () -> reservation.complete(null)))
                    .whenComplete((done, fault) -> undecided.decrementAndGet());
        });
    }

    private String anySite() {
        return stage.sites().get(random.nextInt(stage.sites().size()));
    }

    private Query query(String home, List<Input> inputs) {
        return Query.builder("follow" + ++ids + "@" + home, DURATION_S, inputs)
                .value(random.nextBoolean() ? Crowd.PRICELESS : 1)
                .leaseS(Crowd.LONGEST_LEASE_S)
                .computeSites(inputs.stream()
                        .map(input -> input.gb() > 0 ? "eu1" : input.sites().get(0))
                        .distinct()
                        .toList())
                .build()
                .withMaxWaitS(0.5);
    }

    private Input cores() {
        return coresAt(BUSY.get(random.nextInt(BUSY.size())), 0.1 + 0.3 * random.nextDouble());
    }

    /** Up to half of the link from na1 to eu1, unless the query may compute at na1. */
    private Input transfer() {
        return new Input("", List.of("na1"), 1 + 4 * random.nextDouble(), 1, 0, false, null, List.of("na1", "eu1"));
    }

    private static Input coresAt(String site, double share) {
        return new Input("", List.of(site), 0, share * NineSites.CORES, 0, false, null, List.of(site));
    }
}
