package dev.tollgate.simulation.faults;

import dev.tollgate.replay.world.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The only source of chance in a simulation. */
final class FaultDice {
    private final SplittableRandom random;

    FaultDice(long seed) {
        random = new SplittableRandom(seed);
    }

    boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    int below(int bound) {
        return random.nextInt(bound);
    }

    /** Both ends included. */
    int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    /** Evenly spread over the orders of magnitude. */
    double scale(double least, double most) {
        return least * StrictMath.pow(most / least, random.nextDouble());
    }

    /** An end of the range, or anything between them down to the tiniest doubles. */
    double extreme(double least, double most) {
        return Math.max(least, pick(List.of(least, most, scale(1e-308, 1), scale(most * 1e-12, most))));
    }

    /** A time in microseconds, spread like {@link #scale}. */
    long span(double leastS, double mostS) {
        return Scheduler.micros(scale(leastS, mostS));
    }

    <T> T pick(List<T> choices) {
        return choices.get(below(choices.size()));
    }

    /** From one to {@code most} different ones. */
    <T> List<T> some(List<T> choices, int most) {
        List<T> left = new ArrayList<>(choices);
        List<T> chosen = new ArrayList<>();
        for (int count = between(1, Math.min(most, choices.size())); count > 0; count--) {
            chosen.add(left.remove(below(left.size())));
        }
        return chosen;
    }
}
