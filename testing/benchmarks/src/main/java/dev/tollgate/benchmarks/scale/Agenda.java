package dev.tollgate.benchmarks.scale;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** One cell's virtual clock, and what is to happen in it. */
final class Agenda {
    private record Step(long at, long order, Runnable action) implements Comparable<Step> {
        @Override
        public int compareTo(Step other) {
            return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
        }
    }

    long now;

    private final PriorityQueue<Step> steps = new PriorityQueue<>();
    private final Queue<Step> mail = new ConcurrentLinkedQueue<>();
    private long order;

    void at(long time, Runnable action) {
        steps.add(new Step(Math.max(now, time), order++, action));
    }

    /** From the thread that runs the sender's agenda. */
    @SuppressWarnings("ReferenceEquality")
    void post(Agenda sender, long time, Runnable action) {
        if (sender == this) {
            at(time, action);
        } else {
            mail.add(new Step(time, 0, action));
        }
    }

    void takeMail() {
        for (Step letter; (letter = mail.poll()) != null; ) {
            steps.add(new Step(letter.at, order++, letter.action));
        }
    }

    long next() {
        return steps.isEmpty() ? StandInSettings.NEVER : steps.element().at;
    }

    void runNext() {
        steps.remove().action.run();
    }
}
