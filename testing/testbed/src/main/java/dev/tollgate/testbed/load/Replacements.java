package dev.tollgate.testbed.load;

import dev.tollgate.analysis.workload.Mix;
import dev.tollgate.model.TraceLine;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The replacements that the holders of mixed queries have yet to submit. Any thread may call it. */
final class Replacements {
    private record Planned(long dueUs, TraceLine line) {}

    private final Mix mix;
    private final Queue<Planned> planned = new PriorityQueue<>(Comparator.comparingLong(Planned::dueUs));

    Replacements(Mix mix) {
        this.mix = mix;
    }

    void started(TraceLine line, long nowUs) {
        Mix.Replacement next = mix.replacementOf(line.query());
        if (next != null) {
            double afterS = next.afterShare() * line.runsS();
            add(new Planned(
                    nowUs + (long) (afterS * 1e6),
                    new TraceLine(line.atS() + afterS, line.runsS() - afterS, next.query())));
        }
    }

    /** Null if none is due. */
    synchronized @Nullable TraceLine takeDue(long nowUs) {
        return planned.isEmpty() || planned.element().dueUs > nowUs ? null : planned.remove().line;
    }

    private synchronized void add(Planned replacement) {
        planned.add(replacement);
    }
}
