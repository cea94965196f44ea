package dev.tollgate.relay.hop;

import dev.tollgate.relay.link.Credit;
import dev.tollgate.relay.link.Headroom;
import dev.tollgate.relay.link.LinkRates;
import dev.tollgate.relay.link.LinkScheduler;
import dev.tollgate.transport.Monotonic;
import io.vertx.core.Context;
import io.vertx.core.Future;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;

/** Runs one link's scheduler on the clock, for the reads of every event loop. */
final class OutgoingLink {
    private final String name;
    private final LinkRates rates;
    private final Context timers;
    private final LinkScheduler<IntConsumer> scheduler = new LinkScheduler<>();
    private final Headroom headroom;
    private final Map<Integer, SendWindow> windowsByRead = new HashMap<>();
    private double alarmS = Double.POSITIVE_INFINITY;
    private long timer = -1;

    OutgoingLink(String name, LinkRates rates, double spareUpTo, Context timers) {
        headroom = new Headroom(spareUpTo);
        this.name = name;
        this.rates = rates;
        this.timers = timers;
    }

    synchronized Throttle throttle(double floorBytesPerS, double rank) {
        LinkScheduler.Claim<IntConsumer> claim = scheduler.claim(floorBytesPerS, rank, nowS());
        return new Throttle() {
            @Override
            public int chunkBytes() {
                synchronized (OutgoingLink.this) {
                    return scheduler.chunkBytes(claim);
                }
            }

            @Override
            public void ask(int bytes, IntConsumer read) {
                synchronized (OutgoingLink.this) {
                    scheduler.ask(claim, read, bytes);
                    serve();
                }
            }

            @Override
            public void withdraw(IntConsumer read) {
                synchronized (OutgoingLink.this) {
                    scheduler.withdraw(claim, read);
                }
            }
        };
    }

    /** The flow's throttle, for one of its reads, to which the far end gives a window. */
    synchronized Throttle windowed(Throttle flow, int read, Future<Void> over) {
        SendWindow window = new SendWindow(this, flow);
        windowsByRead.put(read, window);
        over.onComplete(ended -> forget(read, window));
        return window;
    }

    private synchronized void forget(int read, SendWindow window) {
        windowsByRead.remove(read, window);
    }

    /** A far end that gets no answers still reports, while the link is cut this way. */
    synchronized void hear(LinkReport report) {
        LinkRates.Rate rate = rates.of(name);
        if (report.roundTripS() != null && rate != null) {
            headroom.hear(report.roundTripS(), Math.max(1, rate.bytesPerS()), nowS());
        }
        if (report.answered()) {
            headroom.hear(nowS());
            scheduler.renewCredit(Credit.periodS(rate), nowS());
        }
        report.limitsByRead().forEach((read, limitBytes) -> {
            SendWindow window = windowsByRead.get(read);
            if (window != null) {
                window.raise(limitBytes);
            }
        });
        serve();
    }

    /** A relay of the last release is at the far end, so silence means nothing. */
    synchronized void expectNoReports() {
        scheduler.renewCredit(Double.POSITIVE_INFINITY, nowS());
        serve();
    }

    /** Until the link's rate is known, it carries only floors. */
    private void serve() {
        double nowS = nowS();
        LinkRates.Rate rate = rates.of(name);
        if (rate != null) {
            scheduler.setRates(rate.peakBytesPerS(), rate.bytesPerS() * headroom.share(nowS));
        }
        LinkScheduler.Turn<IntConsumer> turn = scheduler.serve(nowS);
        turn.grants().forEach(grant -> grant.read().accept(grant.bytes()));
        if (turn.nextS() < alarmS) {
            alarmS = turn.nextS();
            timers.runOnContext(now -> setAlarm());
        }
    }

    private synchronized void setAlarm() {
        timers.owner().cancelTimer(timer);
        if (alarmS < Double.POSITIVE_INFINITY) {
            timer = timers.owner().setTimer(Math.max(1, (long) Math.ceil(1000 * (alarmS - nowS()))), rung -> wake());
        }
    }

    private synchronized void wake() {
        alarmS = Double.POSITIVE_INFINITY;
        serve();
    }

    private static double nowS() {
        return Monotonic.micros() / 1e6;
    }
}
