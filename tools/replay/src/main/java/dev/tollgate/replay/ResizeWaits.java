package dev.tollgate.replay;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A holder's work goes on while a resize waits for room, and once it wants another size it no longer wants that one. So a
 * resize waits only until the next that replaces the same ID. Lines are held back until it is known whether one comes.
 */
final class ResizeWaits {
    /** Waits can last a day. This bounds the lines in memory, unless the resize itself would run for longer. */
    private static final double LOOKS_AHEAD_S = 3600;

    private static final class Held {
        TraceLine line;
        double untilS;

        Held(TraceLine line, double untilS) {
            this.line = line;
            this.untilS = untilS;
        }
    }

    private final Estate estate;
    private final Consumer<TraceLine> next;
    private final Deque<Held> held = new ArrayDeque<>();
    private final Map<String, Held> latestInPlaceOf = new HashMap<>();

    ResizeWaits(Estate estate, Consumer<TraceLine> next) {
        this.estate = estate;
        this.next = next;
    }

    /** The lines come in order of time, and go on in the same order. */
    void offer(TraceLine line) {
        Held own = new Held(line, line.atS());
        held.add(own);
        Query query = line.query();
        if (query.replaces() != null) {
            double waitS = estate.rulesOf(query.tenant()).longestWaitS(query);
            own.untilS += Math.min(waitS, Math.max(LOOKS_AHEAD_S, line.runsS()));
            Held earlier = latestInPlaceOf.put(query.replaces(), own);
            if (earlier != null && earlier.untilS > line.atS()) {
                endWait(earlier, line.atS());
            }
        }
        passOn(line.atS());
    }

    void finish() {
        passOn(Double.POSITIVE_INFINITY);
    }

    /** Just before that time, so that its last try comes before the next resize. */
    private static void endWait(Held resize, double atS) {
        double waitS = Math.max(Query.NO_WAIT_S, atS - resize.line.atS() - Query.NO_WAIT_S);
        resize.line = resize.line.withQuery(resize.line.query().withMaxWaitS(waitS));
        resize.untilS = atS;
    }

    private void passOn(double nowS) {
        while (!held.isEmpty() && held.element().untilS <= nowS) {
            Held first = held.remove();
            latestInPlaceOf.remove(first.line.query().replaces(), first);
            next.accept(first.line);
        }
    }
}
