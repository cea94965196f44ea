package dev.tollgate.model;

import java.time.Instant;
import java.util.List;

/**
 * A cell did not know the date while it logged the events after {@code afterSeq}, up to and with {@code lastSeq}. It has
 * since found that they happened {@code byMs} later than they say. Events never change, so reports add that. A stored format.
 */
public record DateCorrection(long afterSeq, long lastSeq, long byMs) {
    /** A query's event, at the time that all of the corrections give it. Any other event is returned as it is. */
    public static Event apply(List<DateCorrection> corrections, Event event) {
        long byMs = byMs(corrections, event.seq());
        return byMs == 0 ? event : at(event.time().plusMillis(byMs), event);
    }

    public static long byMs(List<DateCorrection> corrections, long seq) {
        long byMs = 0;
        for (DateCorrection one : corrections) {
            byMs += one.afterSeq < seq && seq <= one.lastSeq ? one.byMs : 0;
        }
        return byMs;
    }

    private static Event at(Instant time, Event event) {
        if (event instanceof Event.Admit admit) {
            return new Event.Admit(
                    admit.seq(),
                    time,
                    admit.id(),
                    admit.query(),
                    admit.decision(),
                    admit.alreadyPaidUsd(),
                    admit.shrinks(),
                    admit.carried(),
                    admit.waitedS());
        }
        if (event instanceof Event.Reject reject) {
            return new Event.Reject(reject.seq(), time, reject.id(), reject.query(), reject.decision());
        }
        if (event instanceof Event.Release release) {
            return new Event.Release(release.seq(), time, release.id(), release.cause(), release.actual());
        }
        if (event instanceof Event.Claim claim) {
            return new Event.Claim(
                    claim.seq(), time, claim.id(), claim.site(), claim.margin(), claim.usd(), claim.resentUsd());
        }
        if (event instanceof Event.Spare spare) {
            return new Event.Spare(spare.seq(), time, spare.id(), spare.site(), spare.coreS());
        }
        if (event instanceof Event.Keep keep) {
            return new Event.Keep(keep.seq(), time, keep.id(), keep.change());
        }
        if (event instanceof Event.Preempt preempt) {
            return new Event.Preempt(preempt.seq(), time, preempt.id(), preempt.reason(), preempt.at());
        }
        return event instanceof Event.Report report
                ? new Event.Report(report.seq(), time, report.id(), report.actual())
                : event;
    }
}
