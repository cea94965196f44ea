package dev.tollgate.testbed.faults;

import dev.tollgate.audit.FullSpeed;
import dev.tollgate.audit.SpeedSamples;
import dev.tollgate.client.ClientClock;
import dev.tollgate.client.Reservation;
import dev.tollgate.model.Query;
import dev.tollgate.testbed.load.SiteClients;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Holders that follow their speeds, and a watch on what they are allowed together. Nobody else may use the estate. */
final class Followers implements AutoCloseable {
    /** A fault this soon after an admission may keep its news from the site, and the stated bound then starts later. */
    private static final long NEWS_US = 1_000_000;

    private record Holder(Reservation reservation, Map<String, Double> needs, long sentUs, long admittedUs) {}

    private record Strike(long fromUs, long untilUs) {}

    private final Stage stage;
    private final SiteClients clients;
    private final SpeedSamples samples;
    private final Queue<Holder> holders = new ConcurrentLinkedQueue<>();
    private final Queue<Strike> strikes = new ConcurrentLinkedQueue<>();
    private final List<String> overuses = new ArrayList<>();
    private long looks;
    private long belowFloor;
    private long sharing;
    private volatile boolean closed;

    Followers(Stage stage) {
        this.stage = stage;
        clients = stage.crowd.newFollowingClients();
        samples = new SpeedSamples(
                name -> stage.estate.resource(stage.estate.resourceIndex(name)).capacity());
        watch();
    }

    CompletableFuture<Reservation> reserve(Query query) {
        long sentUs = ClientClock.micros();
        return clients.of(query.id()).reserve(query).thenApply(reservation -> {
            if (reservation.record().held()) {
                Map<String, Double> needs =
                        FullSpeed.of(query, reservation.placement()).byResource();
                holders.add(new Holder(reservation, needs, sentUs, ClientClock.micros()));
            }
            return reservation;
        });
    }

    /** A fault has taken effect between then and now. */
    void struckSince(long fromUs) {
        strikes.add(new Strike(fromUs, ClientClock.micros()));
    }

    List<String> slowedForNothing() {
        return samples.slowedForNothing(running());
    }

    synchronized void judge() {
        stage.verdict.require(
                belowFloor == 0, "in %,d looks at a holder, %,d were below its floor".formatted(looks, belowFloor));
        stage.verdict.require(
                sharing > 0, "in %,d of them it had some spare, but not all it wanted".formatted(sharing));
        stage.verdict.require(
                overuses.isEmpty(),
                overuses.isEmpty()
                        ? "spare was always taken back within 3 s"
                        : "%,d looks found spare that was not taken back. First: %s"
                                .formatted(overuses.size(), overuses.get(0)));
    }

    @Override
    public void close() {
        closed = true;
        holders.forEach(holder -> holder.reservation.close());
        clients.close();
    }

    private void watch() {
        stage.crowd.calls.after(SpeedSamples.PERIOD_US / 1e6, () -> {
            if (!closed) {
                watch();
                look();
            }
            return CompletableFuture.completedFuture(null);
        });
    }

    private synchronized void look() {
        List<SpeedSamples.Running> running = running();
        for (SpeedSamples.Running one : running) {
            looks++;
            belowFloor += one.speed() < one.placement().floor() ? 1 : 0;
            sharing += one.speed() > one.placement().floor() && one.speed() < 1 ? 1 : 0;
        }
        samples.add(ClientClock.micros(), running).ifPresent(what -> overuses.add(ClientClock.now() + ", " + what));
    }

    private List<SpeedSamples.Running> running() {
        return holders.stream()
                .filter(holder -> holder.reservation.mayRun())
                .map(holder -> new SpeedSamples.Running(
                        holder.reservation.id(),
                        holder.reservation.placement(),
                        holder.needs,
                        holder.reservation.speed().speed(),
                        resource -> strikes.stream()
                                .noneMatch(strike -> holder.sentUs <= strike.untilUs
                                        && holder.admittedUs + NEWS_US >= strike.fromUs)))
                .toList();
    }
}
