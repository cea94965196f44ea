package dev.tollgate.relay.link;

import dev.tollgate.model.Weight;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.DoubleSupplier;

/** A scheduler on a made-up clock, with timers that ring late and reads that take a moment to fetch their bytes. */
final class SimulatedLink {
    static final double FLOOR_CHUNK_S = 0.02;

    private static final double FETCH_S = 0.0005;
    private static final double TIMER_S = 0.001;

    /** A query that sends its floor, and takes at most {@code readerBytesPerS} of spare, from {@code fromS} until {@code untilS}. */
    record Query(
            double floorBytesPerS, double rank, double readerBytesPerS, double fromS, double untilS, String tenant) {
        Query(double floorBytesPerS, double rank, double readerBytesPerS, double fromS, double untilS) {
            this(floorBytesPerS, rank, readerBytesPerS, fromS, untilS, "default");
        }
    }

    record Sent(double atS, Query query, int bytes) {}

    private final class Read implements Ask {
        final Query query;
        final SpareScheduler.Claim claim;

        Read(Query query) {
            this.query = query;
            claim = scheduler.claim(query.tenant, query.rank);
            scheduler.setWeights(claim, weights.get(query.tenant));
        }

        @Override
        public int bytes() {
            return scheduler.grantBytes();
        }

        @Override
        public boolean tryGrant(int bytes) {
            sent.add(new Sent(nowS, query, bytes));
            at(nowS + Math.max(FETCH_S, bytes / query.readerBytesPerS), () -> ask(this));
            return true;
        }
    }

    private record Event(double atS, Runnable action) {}

    final SpareScheduler scheduler = new SpareScheduler();
    final Map<String, List<Weight>> weights = new HashMap<>();
    final List<Sent> sent = new ArrayList<>();

    private final PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparingDouble(Event::atS));
    private final DoubleSupplier timerLateS;
    private double nowS;
    private double alarmS = Double.POSITIVE_INFINITY;

    SimulatedLink(double spareUpToBytesPerS, DoubleSupplier timerLateS) {
        scheduler.setRate(spareUpToBytesPerS);
        this.timerLateS = timerLateS;
    }

    void add(Query query) {
        at(query.fromS, () -> {
            Read read = new Read(query);
            sendFloor(query);
            ask(read);
            at(query.untilS, () -> scheduler.withdraw(read.claim, read, nowS));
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
        if (nowS < read.query.untilS && read.query.readerBytesPerS > 0) {
            scheduler.ask(read.claim, read);
        }
    }

    private void sendFloor(Query query) {
        int bytes = (int) (query.floorBytesPerS * FLOOR_CHUNK_S);
        if (bytes > 0 && nowS < query.untilS) {
            sent.add(new Sent(nowS, query, bytes));
            scheduler.countFloor(bytes, nowS);
            at(nowS + FLOOR_CHUNK_S, () -> sendFloor(query));
        }
    }

    private void serve() {
        double setS = scheduler.serve(nowS);
        if (setS < alarmS) {
            alarmS = setS;
            at(Math.max(setS, nowS + TIMER_S) + timerLateS.getAsDouble(), () -> {
                alarmS = alarmS == setS ? Double.POSITIVE_INFINITY : alarmS;
            });
        }
    }
}
