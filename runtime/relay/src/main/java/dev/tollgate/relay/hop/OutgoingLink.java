package dev.tollgate.relay.hop;

import dev.tollgate.model.Weight;
import dev.tollgate.relay.link.Ask;
import dev.tollgate.relay.link.Headroom;
import dev.tollgate.relay.link.LinkRates;
import dev.tollgate.relay.link.SpareScheduler;
import io.vertx.core.Context;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one link's {@link SpareScheduler} on the clock, for the reads of every event loop. */
final class OutgoingLink implements Window.Pace {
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

    OutgoingLink(String name, LinkRates rates, double spareUpTo, Context timers) {
        headroom = new Headroom(spareUpTo);
        this.name = name;
        this.rates = rates;
        this.timers = timers;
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
        serve();
    }

    synchronized SharedLinks.Figures figures() {
        return new SharedLinks.Figures(name, floorBytes, spareBytes, bytesPerS(), headroom.share(Passage.nowS()));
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

    private void serve() {
        double nowS = Passage.nowS();
        scheduler.setRate(bytesPerS() * headroom.share(nowS));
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
