package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Message;
import dev.tollgate.audit.SpeedSamples;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Site;
import dev.tollgate.model.Speed;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import dev.tollgate.spare.sites.CellReservations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Holders give spare back within 3 s. For a floor, that counts from when its cell's next report reached the site. */
public final class SpeedsFit implements Invariant {
    private record Told(double speed, long askedAt, long until) {}

    /** A point in a cell's stream of probes. */
    private record Stamp(long epoch, long nonce) {
        boolean precedes(CellReservations report) {
            return epoch != report.epoch() ? epoch < report.epoch() : nonce < report.stamp();
        }
    }

    private record Arrival(CellReservations report, long at) {}

    private final World world;
    private final Capacities capacities;
    private final Holders holders;
    private final Map<String, Told> told = new HashMap<>();
    private final SpeedSamples samples = new SpeedSamples(this::highestCapacity);
    private final Map<LeaderProcess, Long> lastNonce = new HashMap<>();
    private final Map<String, Stamp> proposedAfter = new HashMap<>();
    /** By site and cell: the last report from before the latest 3 s, and all since. */
    private final Map<List<Integer>, List<Arrival>> arrivals = new HashMap<>();

    private boolean sampling;

    SpeedsFit(World world, Capacities capacities, Holders holders) {
        this.world = world;
        this.capacities = capacities;
        this.holders = holders;
    }

    @Override
    public void probed(LeaderProcess leader, Message.Probe probe) {
        lastNonce.put(leader, probe.nonce());
    }

    @Override
    public void proposed(LeaderProcess leader, Batch batch) {
        for (Entry entry : batch.entries()) {
            if (entry instanceof Entry.Admit admit) {
                proposedAfter.put(
                        admit.query().id(), new Stamp(leader.epoch(), lastNonce.getOrDefault(leader, Long.MAX_VALUE)));
            }
        }
    }

    @Override
    public void probeArrived(int site, Message.Probe probe) {
        for (CellReservations report : probe.reports()) {
            long now = world.scheduler().now();
            List<Arrival> heard = arrivals.computeIfAbsent(List.of(site, report.cell()), absent -> new ArrayList<>());
            heard.add(new Arrival(report, now));
            while (heard.size() > 1 && heard.get(1).at <= now - SpeedSamples.TAKE_BACK_US) {
                heard.remove(0);
            }
        }
    }

    @Override
    public void toldSpeed(Speed speed, long askedAt) {
        Told next = new Told(speed.speed(), askedAt, askedAt + Scheduler.micros(speed.validS()));
        told.merge(speed.id(), next, (last, unused) -> last.askedAt > askedAt ? last : next);
        if (!sampling) {
            sample();
        }
    }

    private void sample() {
        long now = world.scheduler().now();
        told.values().removeIf(last -> last.until <= now);
        samples.add(now, holders.running().stream().map(this::running).toList()).ifPresent(overuse -> {
            throw new Violation(this, "at " + Scheduler.seconds(now) + " s, " + overuse);
        });
        sampling = !told.isEmpty();
        if (sampling) {
            world.scheduler().after(SpeedSamples.PERIOD_US, this::sample);
        }
    }

    private SpeedSamples.Running running(Holders.Holder holder) {
        Told last = told.get(holder.query.id());
        return new SpeedSamples.Running(
                holder.query.id(),
                holder.placement,
                holder.needs,
                last == null ? holder.placement.floor() : last.speed,
                resource -> siteHasHeardOf(holder, resource));
    }

    private boolean siteHasHeardOf(Holders.Holder holder, String resource) {
        int site = world.network().estate().siteIndex(resource.split(">", -1)[0]);
        Stamp stamp = proposedAfter.get(holder.query.id());
        return stamp != null
                && arrivals.getOrDefault(List.of(site, holder.cell), List.of()).stream()
                        .anyMatch(one -> one.at <= world.scheduler().now() - SpeedSamples.TAKE_BACK_US
                                && stamp.precedes(one.report));
    }

    /** A draining or retired site takes no new work, but has the cores that its topology gives it, even if they came with that change. */
    private static long capacityIn(Estate estate, String resource) {
        return estate.topology().sites().stream()
                .filter(site -> site.name().equals(resource) && site.state() != Site.State.ACTIVE)
                .mapToLong(site -> 1000L * site.servers() * site.coresPerServer())
                .findFirst()
                .orElse(estate.resource(estate.resourceIndex(resource)).capacity());
    }

    /** A site that is cut off from its owner cannot know of a lower one. */
    private long highestCapacity(String resource) {
        return capacities.versionsSince(0).stream()
                .filter(estate -> estate.resourceIndex(resource) != Estate.NONE)
                .mapToLong(estate -> capacityIn(estate, resource))
                .max()
                .orElse(0);
    }
}
