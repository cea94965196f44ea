package dev.tollgate.testbed.wan;

import dev.tollgate.replay.world.LossyTcp;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a connection. It delivers in order, each segment after its route's queues and delay. Like TCP, it
 * sends again what a cut has swallowed, as soon as there is a route, and what was lost, once it notices.
 */
final class Pipe {
    private static final long NO_ALARM = Long.MAX_VALUE;

    private final Gate.Kind kind;
    private final Supplier<@Nullable WanRoute> routes;
    private final Supplier<PacketLoss> losses;
    private final WanAlarms alarms;
    private final LossyTcp tcp = new LossyTcp();
    private final Queue<Segment> segments = new ArrayDeque<>();
    private long alarmNanos = NO_ALARM;
    private long sentAtNanos = System.nanoTime();
    private long heldUntilNanos = sentAtNanos;

    Pipe(Gate.Kind kind, Supplier<@Nullable WanRoute> routes, Supplier<PacketLoss> losses, WanAlarms alarms) {
        this.losses = losses;
        this.kind = kind;
        this.routes = routes;
        this.alarms = alarms;
    }

    /** Runs {@code arrival} when {@code bytes} have reached the far end. */
    void send(int bytes, Runnable arrival) {
        Segment segment = new Segment(bytes, arrival);
        segments.add(segment);
        launch(segment);
        setAlarm();
    }

    /** Nothing more leaves for one round trip, as while TCP opens a connection. */
    void holdForHandshake() {
        WanRoute route = routes.get();
        if (route != null) {
            heldUntilNanos = System.nanoTime() + 2 * route.delayNanos();
        }
    }

    /** When the links will have sent all that they have been given. */
    long sentAtNanos() {
        return sentAtNanos;
    }

    boolean blocked() {
        return routes.get() == null;
    }

    void cutsChanged() {
        segments.stream()
                .filter(segment -> segment.route == null || !segment.route.live())
                .forEach(this::launch);
        setAlarm();
    }

    void discard() {
        segments.clear();
    }

    private void launch(Segment segment) {
        WanRoute route = routes.get();
        segment.route = route;
        if (route != null) {
            sentAtNanos = route.send(kind, segment.bytes, System.nanoTime());
            segment.dueNanos = arrival(segment.bytes, Math.max(sentAtNanos, heldUntilNanos), route.delayNanos());
        }
    }

    private LongSupplier arrival(int bytes, long leavesNanos, long delayNanos) {
        PacketLoss loss = losses.get();
        if (loss.equals(PacketLoss.NONE)) {
            return () -> leavesNanos + delayNanos;
        }
        ThreadLocalRandom dice = ThreadLocalRandom.current();
        long travelNanos = delayNanos + (long) (dice.nextDouble() * loss.jitterMs() * 1e6);
        LongSupplier leavesMicros = tcp.write(
                leavesNanos / 1000, bytes, 2 * delayNanos / 1000, () -> dice.nextDouble(100) < loss.percent());
        return () -> 1000 * leavesMicros.getAsLong() + travelNanos;
    }

    private void setAlarm() {
        Segment first = segments.peek();
        if (first != null && first.route != null && first.dueNanos.getAsLong() < alarmNanos) {
            alarmNanos = first.dueNanos.getAsLong();
            alarms.at(alarmNanos, this::deliver);
        }
    }

    private void deliver() {
        alarmNanos = NO_ALARM;
        Segment first;
        while ((first = segments.peek()) != null
                && first.route != null
                && first.dueNanos.getAsLong() <= System.nanoTime()) {
            segments.remove();
            first.route.countDelivered(kind, first.bytes);
            first.arrival.run();
        }
        setAlarm();
    }

    private static final class Segment {
        final int bytes;
        final Runnable arrival;

        /** Null while no route can carry it. */
        @Nullable
        WanRoute route;

        /** Later segments can bring it forward, by showing the sender that it was lost. */
        LongSupplier dueNanos = () -> NO_ALARM;

        Segment(int bytes, Runnable arrival) {
            this.bytes = bytes;
            this.arrival = arrival;
        }
    }
}
