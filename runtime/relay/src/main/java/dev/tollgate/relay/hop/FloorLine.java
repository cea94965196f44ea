package dev.tollgate.relay.hop;

import dev.tollgate.relay.link.Ask;
import io.vertx.core.Vertx;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The reads that wait for one flow's floor, in turn. A read may be served from spare while it waits, so nothing is taken
 * from the floor until its turn comes. Any thread may use it.
 */
final class FloorLine {
    private final Pacer pacer;
    private final Set<Ask> asks = new LinkedHashSet<>(2);
    private boolean hasAlarm;

    FloorLine(Pacer pacer) {
        this.pacer = pacer;
    }

    synchronized void ask(Ask ask, Vertx timers) {
        asks.add(ask);
        serve(timers);
    }

    synchronized void withdraw(Ask ask) {
        asks.remove(ask);
    }

    private void serve(Vertx timers) {
        while (!asks.isEmpty()) {
            Ask first = asks.iterator().next();
            double nowS = Passage.nowS();
            double waitS = pacer.waitS(first.bytes(), nowS);
            if (waitS > 0) {
                if (!hasAlarm) {
                    hasAlarm = true;
                    timers.setTimer((long) Math.ceil(1000 * waitS), timer -> wake(timers));
                }
                return;
            }
            asks.remove(first);
            if (first.tryGrant(first.bytes())) {
                pacer.take(first.bytes(), nowS);
            }
        }
    }

    private synchronized void wake(Vertx timers) {
        hasAlarm = false;
        serve(timers);
    }
}
