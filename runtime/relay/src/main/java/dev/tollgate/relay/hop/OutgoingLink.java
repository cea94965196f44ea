package dev.tollgate.relay.hop;

import dev.tollgate.model.Weight;
import dev.tollgate.relay.link.Ask;
import dev.tollgate.relay.link.Headroom;
import dev.tollgate.relay.link.LinkRates;
import dev.tollgate.relay.link.SpareScheduler;
import io.vertx.core.Context;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs one link's {@link SpareScheduler} on the clock, for the reads of every event loop. */
final class OutgoingLink implements Window.Pace {
    /** How far a link may be ahead of its rate, as when a cut heals. */
    private static final double BOUND_S = 0.2;

    /** It counts all bytes, and stops only spare ones. */
    final Window window = new Window(this);

    private final String name;
    private final LinkRates rates;
    private final Context timers;
    private final SpareScheduler scheduler = new SpareScheduler();
    private final Headroom headroom;
    private double alarmS = Double.POSITIVE_INFINITY;
    private long timer = -1;
    private long floorBytes;
    private long spareBytes;

    private final Map<Flow, Integer> openReads = new HashMap<>();

    /** What is reserved by queries that read nothing here, and so may be sending directly. Until it is known, all may be. */
    private double keptBackBytesPerS = Double.POSITIVE_INFINITY;

    /** Of all queries, since any of them may begin to read. */
    private volatile double floorsBytesPerS;

    OutgoingLink(String name, LinkRates rates, double spareUpTo, Context timers) {
        headroom = new Headroom(spareUpTo);
        this.name = name;
        this.rates = rates;
        this.timers = timers;
    }

    synchronized void open(Flow flow) {
        if (openReads.merge(flow, 1, Integer::sum) == 1) {
            countKeptBack();
        }
    }

    synchronized void close(Flow flow) {
        if (openReads.computeIfPresent(flow, (same, reads) -> reads > 1 ? reads - 1 : null) == null) {
            countKeptBack();
        }
    }

    synchronized SpareScheduler.Claim claim(String tenant, double rank) {
        return scheduler.claim(tenant, rank);
    }

    synchronized void setWeights(SpareScheduler.Claim claim, @Nullable List<Weight> weights) {
        scheduler.setWeights(claim, weights);
    }

    synchronized int grantBytes() {
        return scheduler.grantBytes();
    }

    synchronized void ask(SpareScheduler.Claim claim, Ask ask) {
        scheduler.ask(claim, ask);
        serve();
    }

    synchronized void withdraw(SpareScheduler.Claim claim, Ask ask) {
        scheduler.withdraw(claim, ask, Passage.nowS());
    }

    /** These bytes are being written. Spare ones were paid for when they were granted. */
    synchronized void count(int bytes, boolean onFloor) {
        if (onFloor) {
            floorBytes += bytes;
            scheduler.countFloor(bytes, Passage.nowS());
        } else {
            spareBytes += bytes;
        }
    }

    void hear(LinkReport report) {
        // The window calls this link under its own lock, so it is told outside this one.
        window.setStatedRoundTrip(statedRoundTripS());
        adjustSpare(report);
    }

    private synchronized void adjustSpare(LinkReport report) {
        if (report.roundTripS() != null && bytesPerS() > 0) {
            headroom.setStatedRoundTrip(statedRoundTripS());
            headroom.hear(report.roundTripS(), bytesPerS(), Passage.nowS());
        } else {
            headroom.hear(Passage.nowS());
        }
        countKeptBack();
        serve();
    }

    synchronized SharedLinks.Figures figures() {
        return new SharedLinks.Figures(name, floorBytes, spareBytes, bytesPerS(), share(Passage.nowS()));
    }

    /** Until the link's rate is known it is 0, and the link carries only floors. */
    @Override
    public double bytesPerS() {
        return rates.bytesPerS(name);
    }

    private double statedRoundTripS() {
        return rates.roundTripS(name);
    }

    @Override
    public synchronized void countFrom(double startS, long bytes) {
        // Floors may go on over a link that has been lowered, and their bytes would then stop spare for long.
        double bytesPerS = bytesPerS();
        if (bytesPerS > 0) {
            scheduler.countBusyUntil(Math.min(startS + bytes / bytesPerS, Passage.nowS() + SpareScheduler.MOST_OWED_S));
        }
    }

    /** Floors do not wait for this window, so spare has only what theirs leave of the link's bound. */
    @Override
    public double mostLimitedBytes(double roundTripS) {
        double floors = floorsBytesPerS;
        return BOUND_S * bytesPerS() - Window.sizeBytes(floors, BURST_S * floors, roundTripS);
    }

    /** A flow that began after the cluster was asked may be missing from its figure. */
    private void countKeptBack() {
        LinkRates.Reserved all = rates.reserved(name);
        if (all != null) {
            double own = openReads.keySet().stream()
                    .filter(flow -> flow.firstSeenS <= all.asOfS())
                    .mapToDouble(flow -> flow.floorBytesPerS)
                    .sum();
            keptBackBytesPerS = Math.max(0, all.bytesPerS() - own);
            floorsBytesPerS = keptBackBytesPerS
                    + openReads.keySet().stream()
                            .mapToDouble(flow -> flow.floorBytesPerS)
                            .sum();
        }
    }

    private double share(double nowS) {
        return bytesPerS() > 0 ? headroom.share(nowS, keptBackBytesPerS / bytesPerS()) : 0;
    }

    private void serve() {
        double nowS = Passage.nowS();
        scheduler.setRate(bytesPerS() * share(nowS));
        double nextS = scheduler.serve(nowS);
        if (nextS < alarmS) {
            alarmS = nextS;
            timers.runOnContext(now -> setAlarm());
        }
    }

    private synchronized void setAlarm() {
        timers.owner().cancelTimer(timer);
        if (alarmS < Double.POSITIVE_INFINITY) {
            long waitMs = (long) Math.ceil(1000 * (alarmS - Passage.nowS()));
            timer = timers.owner().setTimer(Math.max(1, waitMs), rung -> wake());
        }
    }

    private synchronized void wake() {
        alarmS = Double.POSITIVE_INFINITY;
        serve();
    }
}
