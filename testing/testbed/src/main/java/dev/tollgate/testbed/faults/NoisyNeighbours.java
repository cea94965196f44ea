package dev.tollgate.testbed.faults;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientClock;
import dev.tollgate.client.Reservation;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.model.Cell;
import dev.tollgate.model.Problem;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Each replica has a core to itself, as if on a machine of its own, until other processes come to share it. */
final class NoisyNeighbours {
    private static final long SECOND_US = 1_000_000;
    private static final int NEIGHBOURS = 3;
    private static final int WARM_UP_S = 15;
    private static final int WATCHED_S = 12;
    private static final int HOLDERS = 300;
    private static final double HANDOVER_TARGET_S = 6;
    private static final double SHARE_OF_THE_PEAK = 0.3;

    /** Longer than a replica that was taken for well would need to get the lead back. */
    private static final int STAYS_CROWDED_S = 50;

    private final Stage stage;
    private final Cell cell;
    private final Node first;
    private final List<Integer> cores;

    private NoisyNeighbours(Stage stage) throws IOException, InterruptedException {
        this.stage = stage;
        cell = stage.estate.cells().get(0);
        Failovers.awaitPreferredLeader(stage, cell);
        first = stage.leader(cell);
        cores = Cores.allowedCores();
    }

    static void play(Stage stage) throws IOException, InterruptedException {
        NoisyNeighbours play = new NoisyNeighbours(stage);
        if (play.cores.size() <= Overloads.SITES.size()) {
            throw new IOException("This scenario needs four cores.");
        }
        try (Surge surge = new Surge(stage, Overloads.SITES)) {
            surge.findPeak(WARM_UP_S);
            Cores.confine(stage, Overloads.SITES.size());
            double rate = SHARE_OF_THE_PEAK * Overloads.peakOf(stage, surge);
            stage.verdict.target(play.firstLeads(), "at the peak, the lead stays");
            List<Reservation> holders = Overloads.hold(stage, surge, HOLDERS);
            surge.offer(rate, 3);
            play.crowdAll();
            surge.offer(rate, WATCHED_S);
            play.crowdTheLeader(surge, rate);
            Overloads.requireRunning(stage, holders, "ran through it all");
            holders.stream().map(holder -> holder.complete(null)).toList().forEach(BlockingClient::await);
        }
    }

    private void crowdAll() throws IOException, InterruptedException {
        List<Fault> faults = new ArrayList<>();
        for (int core : cores.subList(0, Overloads.SITES.size())) {
            faults.add(Cores.crowd(stage, core, NEIGHBOURS));
        }
        stage.verdict.target(
                !Poll.until(Duration.ofSeconds(WATCHED_S), () -> !firstLeads()),
                "with every core crowded, the lead stays");
        for (Fault fault : faults) {
            fault.repair();
        }
    }

    private void crowdTheLeader(Surge surge, double rate) throws IOException, InterruptedException {
        long crowdedUs = ClientClock.micros();
        Fault fault = Cores.crowd(stage, cores.get(0), NEIGHBOURS);
        boolean moved = Poll.until(Duration.ofSeconds(WATCHED_S), () -> !firstLeads());
        long movedUs = ClientClock.micros();
        double seconds = moved ? (movedUs - crowdedUs) / 1e6 : Double.POSITIVE_INFINITY;
        stage.verdict.recovery(seconds, HANDOVER_TARGET_S, "another replica leads after %.1f s".formatted(seconds));
        Node successor = stage.leader(cell);
        stage.verdict.target(
                !Poll.until(
                        Duration.ofSeconds(STAYS_CROWDED_S),
                        () -> !stage.leader(cell).name().equals(successor.name())),
                "the lead then stays with " + successor.name());
        stage.verdict.require(
                stage.capacity().problems().stream()
                        .anyMatch(one ->
                                one.subject().equals(first.name()) && one.kind().equals(Problem.REPLICA_SLOW)),
                "the problems say that " + first.name() + " is slow");
        long endedUs = surge.offer(rate, 0);
        fault.repair();
        Sample all = surge.end();
        long settledUs = movedUs + 5 * SECOND_US;
        stage.verdict.note(
                "before: " + all.sentIn(crowdedUs - 4 * SECOND_US, crowdedUs).figures());
        stage.verdict.note(
                "until 5 s after the move: " + all.sentIn(crowdedUs, settledUs).figures());
        stage.verdict.note("from then on: " + all.sentIn(settledUs, endedUs).figures());
    }

    private boolean firstLeads() throws IOException, InterruptedException {
        return stage.leader(cell).name().equals(first.name());
    }
}
