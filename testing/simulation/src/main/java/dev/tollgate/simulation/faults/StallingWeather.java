package dev.tollgate.simulation.faults;

import dev.tollgate.replay.world.LossyTcp;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.SimulatedNetwork;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Packet loss as TCP shows it: a connection stalls, and then delivers all that it held at once. Routes of one length share
 * their connections. A message may take two, as the mesh's small ones do.
 */
final class StallingWeather implements SimulatedNetwork.Weather {
    /** A real connection that stalls for longer is closed, and what it held is lost. */
    private static final long LONGEST_STALL = 3 * Scheduler.SECOND;

    private record Route(long delay, int connection) {}

    private record Sent(long at, LongSupplier leavesAt, Runnable delivery) {}

    private final Scheduler scheduler;
    private final FaultDice dice;
    private final double loss;
    private final int copies;
    private final Map<Route, Connection> connections = new HashMap<>();

    StallingWeather(Scheduler scheduler, FaultDice dice) {
        this.scheduler = scheduler;
        this.dice = dice;
        loss = dice.scale(0.005, 0.3);
        copies = dice.between(1, 2);
    }

    @Override
    public void carry(long delay, Runnable delivery) {
        for (int copy = 0; copy < copies; copy++) {
            connections
                    .computeIfAbsent(new Route(delay, copy), route -> new Connection(delay))
                    .send(delivery);
        }
    }

    private final class Connection {
        private final long delay;
        private final LossyTcp tcp = new LossyTcp();
        private final Queue<Sent> underWay = new ArrayDeque<>();
        private long wakeAt = Scheduler.NEVER;

        Connection(long delay) {
            this.delay = delay;
        }

        void send(Runnable delivery) {
            long now = scheduler.now();
            underWay.add(new Sent(now, tcp.write(now, 1, 2 * delay, () -> dice.chance(loss)), delivery));
            setAlarm();
        }

        private void setAlarm() {
            long due = underWay.isEmpty() ? Scheduler.NEVER : Math.max(scheduler.now(), dueAt(underWay.element()));
            if (due < wakeAt) {
                wakeAt = due;
                scheduler.at(due, this::deliver);
            }
        }

        private void deliver() {
            wakeAt = wakeAt <= scheduler.now() ? Scheduler.NEVER : wakeAt;
            while (!underWay.isEmpty() && dueAt(underWay.element()) <= scheduler.now()) {
                Sent first = underWay.remove();
                if (first.leavesAt.getAsLong() > first.at + LONGEST_STALL) {
                    underWay.clear();
                } else {
                    first.delivery.run();
                }
            }
            setAlarm();
        }

        private long dueAt(Sent sent) {
            return Math.min(sent.leavesAt.getAsLong(), sent.at + LONGEST_STALL) + delay;
        }
    }
}
