package dev.tollgate.server.spare;

import dev.tollgate.admission.Request;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Speed;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Counts what a node tells its clients about queries that may use spare. Any thread may call it. */
public final class DeadlineCounts {
    /** How much an admission reserves. */
    public enum Reserved {
        FULL,
        FLOOR,
        NOTHING
    }

    /** The misses that a node can see. Only its holder knows that a query ended late. */
    public enum Miss {
        REJECTED,
        /** As holders do once even full speed would be late. */
        CANCELLED_ON_SPARE
    }

    /** What a holder was told. */
    public enum Granted {
        FULL,
        SOME_SPARE,
        FLOOR,
        STOPPED
    }

    /** What preemptible work does when its spare is taken back. */
    public enum Yields {
        SLOWS,
        STOPS
    }

    /** Why a holder was told to stop. */
    public enum Stopped {
        RECLAIMED,
        UNREACHABLE
    }

    private final Supplier<Estate> estate;
    private final Map<Enum<?>, LongAdder> counts = new ConcurrentHashMap<>();

    DeadlineCounts(Supplier<Estate> estate) {
        this.estate = estate;
    }

    public long of(Enum<?> kind) {
        return counter(kind).sum();
    }

    void count(Request request, QueryRecord record) {
        if (record.decision() instanceof Decision.Admission admission) {
            if (admission.placement().preemptible() != null && request instanceof Request.Submit) {
                counter(admission.placement().rigid() ? Yields.STOPS : Yields.SLOWS)
                        .increment();
            }
            if (admission.placement().deadline() != null) {
                countAdmitted(request, record, admission.placement());
            }
        } else if (request instanceof Request.Submit submit
                && estate.get().rulesOf(submit.query().tenant()).finishWithinS(submit.query()) != null) {
            counter(Miss.REJECTED).increment();
        }
    }

    void count(Speed told) {
        if (told.stop() != null) {
            counter(told.stop().reason().equals(Speed.Stop.RECLAIMED) ? Stopped.RECLAIMED : Stopped.UNREACHABLE)
                    .increment();
        }
        if (told.speed() == 1) {
            counter(Granted.FULL).increment();
        } else if (told.speed() > told.floor()) {
            counter(Granted.SOME_SPARE).increment();
        } else {
            counter(told.speed() > 0 ? Granted.FLOOR : Granted.STOPPED).increment();
        }
    }

    private void countAdmitted(Request request, QueryRecord record, Placement placement) {
        double floor = placement.floor();
        if (request instanceof Request.Submit) {
            counter(floor == 1 ? Reserved.FULL : floor > 0 ? Reserved.FLOOR : Reserved.NOTHING)
                    .increment();
        } else if (request instanceof Request.Cancel
                && floor == 0
                && record.lease() != null
                && record.lease().state() == Lease.State.CANCELLED) {
            counter(Miss.CANCELLED_ON_SPARE).increment();
        }
    }

    private LongAdder counter(Enum<?> kind) {
        return counts.computeIfAbsent(kind, absent -> new LongAdder());
    }
}
