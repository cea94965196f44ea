package dev.tollgate.testbed.wan;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a connection. It delivers in order, each segment after its route's queues and delay. Like TCP, it
 * sends again what a cut has swallowed, as soon as there is a route.
 */
final class Pipe {
    private static final long NO_ALARM = Long.MAX_VALUE;

    private final Gate.Kind kind;
    private final Supplier<@Nullable WanRoute> routes;
    private final WanAlarms alarms;
    private final Queue<Segment> segments = new ArrayDeque<>();
    private long alarmNanos = NO_ALARM;
    private long sentAtNanos = System.nanoTime();
    private long heldUntilNanos = sentAtNanos;

    Pipe(Gate.Kind kind, Supplier<@Nullable WanRoute> routes, WanAlarms alarms) {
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
            segment.dueNanos = Math.max(sentAtNanos, heldUntilNanos) + route.delayNanos();
        }
    }

    private void setAlarm() {
        Segment first = segments.peek();
        if (first != null && first.route != null && first.dueNanos < alarmNanos) {
            alarmNanos = first.dueNanos;
            alarms.at(alarmNanos, this::deliver);
        }
    }

    private void deliver() {
        alarmNanos = NO_ALARM;
        Segment first;
        while ((first = segments.peek()) != null && first.route != null && first.dueNanos <= System.nanoTime()) {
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

        long dueNanos;

        Segment(int bytes, Runnable arrival) {
            this.bytes = bytes;
            this.arrival = arrival;
        }
    }
}
