package dev.tollgate.admission.leader;

import static dev.tollgate.admission.state.Timeline.MILLISECOND;

import dev.tollgate.admission.state.Calendar;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.EventDates;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.ledger.ProvenDate.Anchor;
import dev.tollgate.ledger.StatedTime;
import dev.tollgate.model.Capability;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A jump of the log's date may be an outage or the end of an error, and only the leader can tell which, by monotonic clocks. So
 * it states that in the batch that makes the jump. {@link StatedTime} draws the conclusions.
 */
final class Timekeeper {
    private final LeaderContext context;
    private final Calendar calendar;
    private final BooleanSupplier refusesRenewals;

    /** The calendar's count when this leader last resumed, or -1 before it first has. */
    private long pauses = -1;

    private long resumedAtMs;

    /** How far the log's date was ahead of the monotonic clock, at the last step. */
    private long offsetMs;

    private boolean knewDate;

    /** As last stated. */
    private List<Anchor> marks;

    /** Those from before it resumed, until one of their agents has answered. */
    private List<Anchor> earlierMarks = List.of();

    Timekeeper(LeaderContext context, BooleanSupplier refusesRenewals) {
        this.context = context;
        this.refusesRenewals = refusesRenewals;
        calendar = context.calendar();
        StatedTime logged = context.states().ledger().dates().stated();
        marks = logged == null ? List.of() : logged.marks();
    }

    /** What must go ahead of the batch that is sent now, if anything. */
    Entry.@Nullable TimeStated statementDue(boolean logsDate) {
        LedgerView ledger = context.states().ledger();
        EventDates dates = ledger.dates();
        // A doubt that began below the capability has no marks, so it ends by the rule of its own level.
        if (!ledger.estate().has(Capability.STATED_TIME)
                || !dates.spans().isEmpty()
                || (pauses < 0 && refusesRenewals.getAsBoolean())) {
            return null;
        }
        long nowMs = context.time().now() / MILLISECOND;
        boolean resumes = pauses != calendar.pauses();
        if (resumes) {
            earlierMarks = calendar.hasStoodStill() ? List.of() : marks;
            pauses = calendar.pauses();
            resumedAtMs = nowMs;
            offsetMs = calendar.dateMs() - nowMs;
        }
        long stepMs = calendar.dateMs() - nowMs - offsetMs;
        stepMs = StatedTime.isSmall(stepMs) ? 0 : stepMs;
        Long byEarlierMarksMs = earlierMarks.isEmpty() ? null : calendar.dateByMarks(earlierMarks);
        // A date that was known stays so while the monotonic clock carries it.
        boolean knowsDate = (knewDate && !resumes && stepMs == 0) || !calendar.isInDoubt();
        List<Anchor> fresh =
                !knowsDate && (logsDate || resumes || stepMs != 0 || marks.isEmpty()) ? calendar.marks() : List.of();
        if (!resumes && stepMs == 0 && byEarlierMarksMs == null && knowsDate == knewDate && fresh.isEmpty()) {
            return null;
        }
        offsetMs += stepMs;
        knewDate = knowsDate;
        marks = knowsDate || resumes || stepMs != 0 || !fresh.isEmpty() ? fresh : marks;
        earlierMarks = knowsDate || byEarlierMarksMs != null ? List.of() : earlierMarks;
        return new Entry.TimeStated(
                resumes,
                stepMs,
                byEarlierMarksMs == null ? null : byEarlierMarksMs - (nowMs - resumedAtMs),
                knowsDate,
                marks,
                dates.corrections());
    }
}
