package dev.tollgate.client;

import dev.tollgate.model.Placement;
import dev.tollgate.model.Speed;
import dev.tollgate.spare.Progress;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** How fast one admitted query may run, and how far that has taken it. Times are those of {@link ClientClock}. */
final class Throttle {
    private final Progress progress;
    private final Speed floor;
    private final boolean rigid;
    private volatile long mustStopAtUs = Long.MAX_VALUE;
    private Speed answer;
    private long validUntilUs = Long.MAX_VALUE;

    Throttle(String id, Placement placement, long arrivedUs, long admittedUs) {
        progress = new Progress(placement, arrivedUs / 1e6, admittedUs / 1e6);
        floor = floor(id, placement);
        answer = floor;
        rigid = placement.rigid();
    }

    /** What is reserved, and so needs no answer. */
    static Speed floor(String id, Placement placement) {
        Map<String, Double> cores = new LinkedHashMap<>();
        placement.parts().forEach(part -> cores.put(part.site(), 0.0));
        placement.reserved().millicores().forEach((site, millicores) -> cores.put(site, millicores / 1e3));
        return new Speed(id, placement.floor(), placement.floor(), Collections.unmodifiableMap(cores), null, 0);
    }

    /** The last answer, with the time for which it still holds, and after that the floor. */
    synchronized Speed speed(long nowUs) {
        expire(nowUs);
        return validUntilUs == Long.MAX_VALUE
                ? floor
                : new Speed(
                        answer.id(),
                        answer.speed(),
                        floor.floor(),
                        answer.cores(),
                        answer.limitedBy(),
                        (validUntilUs - nowUs) / 1e6);
    }

    /** An answer counts from when it was asked for, so a late one may be worth nothing. Returns its end. */
    synchronized long accept(Speed latest, long askedUs, long nowUs) {
        long untilUs = askedUs + (long) (latest.validS() * 1e6);
        expire(nowUs);
        if (untilUs > nowUs) {
            change(latest, nowUs, untilUs);
            mustStopAtUs = rigid ? untilUs : Long.MAX_VALUE;
        }
        return untilUs;
    }

    /** When a rigid query's last grant ends. It is never for any other, and before the first grant. */
    long mustStopAtUs() {
        return mustStopAtUs;
    }

    synchronized boolean hasFailedToStart(long nowUs) {
        return progress.hasFailedToStart(nowUs / 1e6);
    }

    /** Falls to the floor a little early, unless a newer answer has come. */
    synchronized void endAnswer(long untilUs, long nowUs) {
        if (validUntilUs == untilUs) {
            validUntilUs = Math.min(untilUs, nowUs);
        }
    }

    /** How long its work so far would have taken at full speed. */
    synchronized double doneS(long nowUs) {
        expire(nowUs);
        return progress.doneS(nowUs / 1e6);
    }

    synchronized boolean isHopeless(long nowUs) {
        expire(nowUs);
        return progress.isHopeless(nowUs / 1e6);
    }

    private void expire(long nowUs) {
        if (nowUs >= validUntilUs) {
            change(floor, validUntilUs, Long.MAX_VALUE);
        }
    }

    private void change(Speed next, long atUs, long untilUs) {
        progress.setSpeed(next.speed(), atUs / 1e6);
        answer = next;
        validUntilUs = untilUs;
    }
}
