package dev.tollgate.replay;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.status.CellReport;
import dev.tollgate.formats.TraceReader;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.replay.world.World;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Feeds a trace to a cluster in virtual time. The same input always gives the same decisions. */
public final class Replay {
    /** The cells have met each other before the first query comes. */
    private static final long WARM_UP = 5 * Scheduler.SECOND;

    /** After this long with nothing running or waiting, the rest of a gap in the trace is skipped. */
    private static final long LONGEST_IDLE = 3600 * Scheduler.SECOND;

    private static final long ELECTION = 2 * Scheduler.SECOND;

    /** How long past its max_wait_s a client asks a cell that does not answer. */
    private static final long PATIENCE = 30 * Scheduler.SECOND;

    /** A loss has had all its effects on a running query after its lease, and the loan that this rests on. */
    private static final long LAPSE = 120 * Scheduler.SECOND;

    private record Fault(double atS, Runnable strike) {}

    private final Estate estate;
    private final World world;
    private final Scheduler scheduler;
    private final Outages outages;
    private final Deque<Fault> faults = new ArrayDeque<>();
    private final ReplayObserver observer;
    private final ReplayTally tally = new ReplayTally();
    private final Set<String> ids = new HashSet<>();
    private final Map<String, Submitter> undecided = new HashMap<>();
    private final long samplePeriod;
    private long nextSampleAt;
    private long running;
    /** The trace's time less the cluster's. */
    private long skipped;
    /** The Unix time at which the trace's was 0. */
    private long origin;

    private double longestLeaseS;

    private Replay(Topology topology, ReplayOptions options, ReplayObserver observer) {
        this.observer = observer;
        estate = new Estate(options.charter(topology));
        world = new World(estate, options.policy());
        scheduler = world.scheduler();
        outages = new Outages(world, options);
        schedule(options);
        world.setNewsDelay(Scheduler.micros(options.newsDelayS()));
        world.found(estate.charter(), new Recorder());
        scheduler.runUntil(WARM_UP + Scheduler.micros(options.newsDelayS()));
        samplePeriod = Scheduler.micros(observer.samplePeriodS());
        nextSampleAt = samplePeriod > 0 ? scheduler.now() + samplePeriod : Scheduler.NEVER;
    }

    /** The lines are in order of time. Throws an {@link InvalidInputException} at the first bad one. */
    public static ReplaySummary run(
            Topology topology, Iterable<TraceLine> trace, ReplayOptions options, ReplayObserver observer) {
        Replay replay = new Replay(topology, options, observer);
        trace.forEach(replay::offer);
        return replay.finish();
    }

    /** Reads the file as it goes. Throws an {@link InvalidInputException} that names the first bad line. */
    public static ReplaySummary run(Topology topology, Path trace, ReplayOptions options, ReplayObserver observer)
            throws IOException {
        Replay replay = new Replay(topology, options, observer);
        TraceReader.forEach(trace, replay::offer);
        return replay.finish();
    }

    /** A whole trace, for several replays. Throws as {@link #run} would. */
    public static List<TraceLine> read(Path trace, Estate estate) throws IOException {
        List<TraceLine> lines = new ArrayList<>();
        Set<String> ids = new HashSet<>();
        forEach(trace, estate, line -> {
            checkNew(line.query(), ids);
            lines.add(line);
        });
        return lines;
    }

    /** Throws at a line that names a site which the estate lacks. */
    public static void forEach(Path trace, Estate estate, Consumer<TraceLine> each) throws IOException {
        TraceReader.forEach(trace, line -> {
            checkSites(line.query(), estate);
            each.accept(line);
        });
    }

    private void schedule(ReplayOptions options) {
        List<Fault> all = new ArrayList<>();
        if (options.failoverAtS() != null) {
            all.add(new Fault(options.failoverAtS(), this::failOver));
        }
        for (Loss loss : options.losses()) {
            all.add(new Fault(loss.atS(), () -> outages.begin(loss)));
            all.add(new Fault(loss.atS() + loss.forS(), () -> outages.end(loss)));
        }
        all.stream().sorted(Comparator.comparingDouble(Fault::atS)).forEach(faults::add);
    }

    private void offer(TraceLine line) {
        checkSites(line.query(), estate);
        checkNew(line.query(), ids);
        long arrival = Scheduler.micros(line.atS());
        if (ids.size() == 1) {
            origin = Scheduler.micros(line.originS());
            skipTo(arrival);
        }
        while (!faults.isEmpty() && faults.element().atS() <= line.atS()) {
            strikeNext();
        }
        runTo(arrival);
        longestLeaseS = Math.max(longestLeaseS, line.query().leaseS());
        Submitter submitter = new Submitter(world, outages, tally, line);
        if (!submitter.alive()) {
            tally.addFromLostSite();
            return;
        }
        undecided.put(line.query().id(), submitter);
        submitter.submit();
        if (outages.any()) {
            double waitS = estate.rulesOf(line.query().tenant()).maxWaitS(line.query());
            scheduler.after(Scheduler.micros(waitS) + PATIENCE, () -> giveUp(line));
        }
    }

    /** A query that gets no answer counts as refused, unless its client has died. */
    private void giveUp(TraceLine line) {
        String id = line.query().id();
        Submitter submitter = undecided.remove(id);
        if (submitter != null && submitter.alive()) {
            submitter.giveUp();
            tally.add(line, new Decision.Rejection(id, "unanswered", true, null, List.of(), ""), traceTimeS());
        } else if (submitter != null) {
            tally.addFromLostSite();
        }
    }

    private static void checkSites(Query query, Estate estate) {
        try {
            estate.homeOf(query.id());
            estate.checkSites(query);
        } catch (InvalidInputException fault) {
            throw fault.within("query");
        }
    }

    private static void checkNew(Query query, Set<String> ids) {
        if (!ids.add(query.id())) {
            throw new InvalidInputException(
                    "query.id", "'" + query.id() + "' is on an earlier line too. Give each query its own ID.");
        }
    }

    private void runTo(long traceTime) {
        while (traceTime - skipped > scheduler.now() + LONGEST_IDLE) {
            long until = scheduler.now() + LONGEST_IDLE;
            if (!isBusy()) {
                // The cells need a while after the skip too, to see that a budget's day is over.
                runUntil(until - LONGEST_IDLE / 2);
                skipTo(traceTime - LONGEST_IDLE / 2);
            }
            runUntil(until);
        }
        runUntil(traceTime - skipped);
    }

    /** The wall clocks keep to the trace's calendar. */
    private void skipTo(long traceTime) {
        skipped = traceTime - scheduler.now();
        world.setWallOrigin(origin + skipped);
    }

    private boolean isBusy() {
        return running > 0 || !undecided.isEmpty();
    }

    private void strikeNext() {
        runTo(Scheduler.micros(faults.element().atS()));
        faults.remove().strike().run();
    }

    private void failOver() {
        for (ReplicaGroup group : world.groups()) {
            group.leader().resign();
            scheduler.after(ELECTION, () -> group.elect(0, 0));
        }
    }

    private ReplaySummary finish() {
        while (isBusy() && !faults.isEmpty() && Double.isFinite(faults.element().atS())) {
            strikeNext();
        }
        while (!undecided.isEmpty()) {
            runUntil(scheduler.nextAt());
        }
        long noticedBy = scheduler.now() + Scheduler.micros(longestLeaseS) + LAPSE;
        while (outages.any() && running > 0 && scheduler.now() < noticedBy) {
            runUntil(scheduler.nextAt());
        }
        return tally.summary();
    }

    /** Samples are taken between the scheduler's steps, so that observing changes no decision. */
    private void runUntil(long time) {
        for (; nextSampleAt <= time; nextSampleAt += samplePeriod) {
            scheduler.runUntil(nextSampleAt);
            List<CellReport> reports =
                    world.groups().stream().map(group -> group.leader().peek()).toList();
            observer.sampled(traceTimeS(), CellReport.merge(estate, reports));
        }
        scheduler.runUntil(time);
    }

    private double traceTimeS() {
        return Scheduler.seconds(scheduler.now() + skipped);
    }

    private final class Recorder implements Watcher {
        @Override
        public void recorded(int cell, Event event) {
            if (event instanceof Event.Admit admit) {
                running++;
                decided(admit.decision());
            } else if (event instanceof Event.Reject reject) {
                decided(reject.decision());
            } else if (event instanceof Event.Release release) {
                running--;
                if (release.cause() == Lease.State.EXPIRED && !outages.any()) {
                    tally.addLostLease();
                }
            }
        }

        private void decided(Decision decision) {
            Submitter submitter = undecided.remove(decision.id());
            if (submitter == null && outages.any()) {
                return;
            }
            requireNonNull(submitter, "an ID was decided twice");
            submitter.noteDecided();
            tally.add(submitter.line(), decision, traceTimeS());
            observer.decided(submitter.line(), decision, traceTimeS());
        }
    }
}
