package dev.tollgate.admission.leader;

import static dev.tollgate.model.BillingPeriod.DAY;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.state.Calendar;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Parts;
import dev.tollgate.admission.state.Peer;
import dev.tollgate.admission.state.Proposals;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.ledger.DateBounds;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.ProvenDate;
import dev.tollgate.ledger.Spending;
import dev.tollgate.model.Capability;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the ledger's days in step with the {@link Calendar}, in an idle cell too. It logs the calendar's bounds ahead of
 * any record for which they fall on other days than the last. A day's bills then end as soon as every cell has begun the
 * next day, or else a minute into it.
 */
final class BudgetClock {
    /** The date is logged this often as well, so that the next leader starts from a recent one. */
    private static final long LOGGING_PERIOD_MS = 10_000;

    /** All that the ledger's budgets take from the bounds. */
    private record Days(long justBeforeEarliest, long earliest, long latest) {
        static Days of(DateBounds bounds) {
            return new Days(
                    DAY.at(bounds.earliestMs() - Spending.CLOCK_ERROR_MS),
                    DAY.at(bounds.earliestMs()),
                    DAY.at(bounds.latestMs()));
        }
    }

    private final LeaderContext context;
    private final ResourceStates states;
    private final Calendar calendar;
    private final Proposals proposals;
    private final Timekeeper timekeeper;
    private final Runnable onRecovery;

    /** As last proposed. Null while the log has proven no date. */
    private @Nullable Days proven;

    private long loggedMs;
    private long latestDay = Long.MIN_VALUE;
    private boolean suspended;
    private long endedBefore = Long.MIN_VALUE;

    /** The listener is told when budgets that could not be spent can be again. */
    BudgetClock(LeaderContext context, Timekeeper timekeeper, Runnable onRecovery) {
        this.timekeeper = timekeeper;
        this.context = context;
        this.onRecovery = onRecovery;
        states = context.states();
        calendar = context.calendar();
        proposals = context.proposals();
        ProvenDate logged = states.ledger().provenDate();
        proven = logged == null ? null : Days.of(logged.bounds());
        loggedMs = states.ledger().dateMs();
    }

    void register(Parts parts) {
        parts.at(Parts.Moment.SWEEP, this::sweep);
    }

    /** Takes this machine's date. */
    void read(long wallMs) {
        if (provesDays() && calendar.isInDoubt()) {
            followOtherCells();
        }
        calendar.read(wallMs);
        long day = DAY.at(calendar.bounds().latestMs());
        if (day != latestDay) {
            // How much of a borrowed budget may be spent depends on it.
            latestDay = day;
            budgets().forEach(ResourceState::touch);
        }
        if (suspended != mustSuspend()) {
            suspend(!suspended);
        }
    }

    /** Sends what has been proposed, behind the date if that is due. */
    void flush() {
        long now = context.time().now();
        if (calendar.knownFrom() > now || proposals.gathersUntil() > now) {
            return;
        }
        boolean logsDate = isDateDue();
        Entry.TimeStated statement = timekeeper.statementDue(logsDate);
        if (statement != null) {
            proposals.addFirst(statement);
        }
        if (logsDate) {
            loggedMs = calendar.dateMs();
            if (provesDays()) {
                ProvenDate date = calendar.prove();
                proven = Days.of(date.bounds());
                proposals.addFirst(new Entry.DateProven(date));
            } else {
                proposals.addFirst(new Entry.Barrier());
            }
        }
        proposals.flushIfDue(calendar.dateMs());
    }

    private void sweep() {
        calendar.review();
        if (suspended) {
            suspend(true); // For a budget that is new.
        }
        long earliestMs = states.ledger().earliestDateMs();
        long day = DAY.at(earliestMs);
        if (DAY.at(earliestMs - Spending.CLOCK_ERROR_MS) < day
                && endedBefore != day
                && context.peers().allSay(gossip -> dayOf(gossip) >= day)
                && budgets().anyMatch(budget -> budget.reserved() > 0)) {
            endedBefore = day;
            proposals.add(new Entry.DayBegun(day), outcome -> {});
        }
    }

    private boolean isDateDue() {
        if (Math.abs(calendar.dateMs() - loggedMs) >= LOGGING_PERIOD_MS) {
            return true;
        }
        return provesDays()
                ? !Days.of(calendar.bounds()).equals(proven)
                : !Days.of(DateBounds.ofMs(calendar.dateMs())).equals(Days.of(DateBounds.ofMs(loggedMs)));
    }

    /** A cell that has begun a later day may lend what that has freed, which must not be spent under yesterday's date. */
    private void followOtherCells() {
        context.peers().all().stream()
                .map(Peer::latest)
                .mapToLong(BudgetClock::dayOf)
                .filter(day -> day != Long.MIN_VALUE)
                .max()
                .ifPresent(day -> calendar.reachedElsewhere(Duration.ofDays(day).toMillis()));
    }

    /** Until a date is proven, the ledger counts a bill on its batch's date alone, and cannot carry it over. */
    private boolean mustSuspend() {
        return !provesDays() && calendar.isInDoubt() && DAY.at(calendar.bounds().earliestMs()) != latestDay;
    }

    private void suspend(boolean on) {
        suspended = on;
        budgets().forEach(budget -> budget.setReachable(!on));
        if (!on) {
            onRecovery.run();
        }
    }

    /** It begins once the upgrade has ended, and most sites have been heard. */
    private boolean provesDays() {
        return proven != null
                || (states.estate().has(Capability.PROVEN_DAYS)
                        && calendar.bounds().hasLatest());
    }

    private static long dayOf(Message.@Nullable Gossip gossip) {
        Long day = gossip == null || gossip.status() == null
                ? null
                : gossip.status().day();
        return day == null ? Long.MIN_VALUE : day;
    }

    private Stream<ResourceState> budgets() {
        return states.budgets().stream();
    }
}
