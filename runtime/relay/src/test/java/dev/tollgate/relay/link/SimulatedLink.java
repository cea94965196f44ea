package dev.tollgate.relay.link;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.DoubleSupplier;

/** A scheduler on a made-up clock, with timers that ring late and reads that take a moment to fetch their bytes. */
final class SimulatedLink {
    private static final double FETCH_S = 0.0005;
    private static final double TIMER_S = 0.001;

    /** A query with one read, which takes at most {@code readerBytesPerS} from {@code fromS} until {@code untilS}. */
    record Query(double floorBytesPerS, double rank, double readerBytesPerS, double fromS, double untilS) {}

    record Sent(double atS, Query query, int bytes) {}

    private record Read(Query query, LinkScheduler.Claim<Read> claim) {}

    private record Event(double atS, Runnable action) {}

    final LinkScheduler<Read> scheduler = new LinkScheduler<>();
    final List<Sent> sent = new ArrayList<>();

    private final PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparingDouble(Event::atS));
    private final DoubleSupplier timerLateS;
    private double nowS;
    private double alarmS = Double.POSITIVE_INFINITY;

    SimulatedLink(double bytesPerS, double spareUpToBytesPerS, DoubleSupplier timerLateS) {
        scheduler.setRates(bytesPerS, spareUpToBytesPerS);
        this.timerLateS = timerLateS;
    }

    void add(Query query) {
        at(query.fromS, () -> {
            Read read = new Read(query, scheduler.claim(query.floorBytesPerS, query.rank, nowS));
            ask(read);
            at(query.untilS, () -> scheduler.withdraw(read.claim, read));
        });
    }

    void at(double atS, Runnable action) {
        events.add(new Event(atS, action));
    }

    void runUntil(double endS) {
        while (!events.isEmpty() && events.element().atS < endS) {
            Event event = events.remove();
            nowS = event.atS;
            event.action.run();
            serve();
        }
    }

    @SuppressWarnings("ReferenceEquality") // Two queries may be alike.
    double bytes(Query query, double fromS, double untilS) {
        return sent.stream()
                .filter(one -> one.query == query && one.atS >= fromS && one.atS < untilS)
                .mapToDouble(Sent::bytes)
                .sum();
    }

    /** The most by which any stretch of time has carried more than that rate. */
    double mostBytesAbove(double bytesPerS) {
        double ahead = 0;
        double most = 0;
        double lastS = 0;
        for (Sent one : sent) {
            ahead = Math.max(0, ahead - bytesPerS * (one.atS - lastS)) + one.bytes;
            most = Math.max(most, ahead);
            lastS = one.atS;
        }
        return most;
    }

    private void ask(Read read) {
        if (nowS < read.query.untilS) {
            scheduler.ask(read.claim, read, scheduler.chunkBytes(read.claim));
        }
    }

    private void serve() {
        LinkScheduler.Turn<Read> turn = scheduler.serve(nowS);
        for (LinkScheduler.Grant<Read> grant : turn.grants()) {
            Query query = grant.read().query;
            sent.add(new Sent(nowS, query, grant.bytes()));
            at(nowS + Math.max(FETCH_S, grant.bytes() / query.readerBytesPerS), () -> ask(grant.read()));
        }
        if (turn.nextS() < alarmS) {
            double setS = turn.nextS();
            alarmS = setS;
            at(Math.max(setS, nowS + TIMER_S) + timerLateS.getAsDouble(), () -> {
                alarmS = alarmS == setS ? Double.POSITIVE_INFINITY : alarmS;
            });
        }
    }
}
