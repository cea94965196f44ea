package dev.tollgate.simulation.faults;

import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.SimulatedNetwork;

/** Loses, repeats, delays and so reorders messages, at rates that each seed draws for itself. */
final class RoughWeather implements SimulatedNetwork.Weather {
    private final Scheduler scheduler;
    private final FaultDice dice;
    private final double loss;
    private final double repetition;
    private final double lateness;

    RoughWeather(Scheduler scheduler, FaultDice dice) {
        this.scheduler = scheduler;
        this.dice = dice;
        loss = dice.scale(0.001, 0.3);
        repetition = dice.scale(0.001, 0.3);
        lateness = dice.scale(0.001, 0.3);
    }

    @Override
    public void carry(long delay, Runnable delivery) {
        if (!dice.chance(loss)) {
            long jitter = dice.below((int) delay / 4 + 1);
            scheduler.after(delay + (dice.chance(lateness) ? dice.span(0.005, 5) : jitter), delivery);
        }
        if (dice.chance(repetition)) {
            scheduler.after(delay + dice.span(0.001, 5), delivery);
        }
    }
}
