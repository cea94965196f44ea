package dev.tollgate.admission.loans;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Peer;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.ClockReading;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Loans;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.ledger.Terms;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Capability;
import dev.tollgate.model.FeatureLevel;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * For how long a {@link BorrowedLoan} is safe from lapsing. The borrower keeps asking for a new term, and counts it on this
 * leader's clock from when it asked. Lease time would not do, since that stands still while the owner's runs on.
 */
final class LoanTerm {
    private static final long ASK_PERIOD = 5 * Timeline.SECOND;

    /** A request that an answer waits for comes no sooner than this after the last, plus the time to log the pins. */
    private static final long LEAST_GAP = 20 * Timeline.MILLISECOND;

    private static final long GAP_PER_PIN = 10;

    /** With more of it gone, a term would not cover a usual lease. */
    private static final long FRESH_TIME = (Terms.TERM_MS - 1000 * Loans.USUAL_LEASE_S) * Timeline.MILLISECOND;

    /** Readings of the agents' clocks, and a stamp that came after them. */
    private record Witnessed(List<ClockReading> readings, long stamp) {}

    /** What a request must list so that the standing shares stay out. */
    interface StandingPins {
        List<TermRequest.Pin> list(boolean sharesAreImplied);
    }

    private final LeaderContext context;
    private final ResourceStates states;
    private final Timeline time;
    private final Peer owner;
    private final SignOvers signOvers;
    private final Runnable onChange;
    private final Runnable onNewDay;

    /** The latest request that was made, and the latest that was granted. Their stamps are the times of asking. */
    private @Nullable TermRequest asked;

    private @Nullable TermRequest granted;

    /** What the next grant is logged with. */
    private @Nullable Witnessed witnessed;

    /** An answer waits for a request that is made after this stamp. */
    private long wantedAfter = Timeline.LONG_AGO;

    /** The lease time from which the term counts at the latest. */
    private long fromMs;

    private long endedAt = Timeline.LONG_AGO;

    /** No term is taken up while the end of the last is uncommitted, or it would end what the new one promised. */
    private boolean ending;

    private boolean keepProposed;

    /** The day of the term that was last logged, since the ledger lets a borrowed budget be spent by that. */
    private long heldDay;

    /** The first listener is told when a term is granted or leases may have ended with one, and the second once a new day's is logged. */
    LoanTerm(LeaderContext context, Peer owner, SignOvers signOvers, Runnable onChange, Runnable onNewDay) {
        this.signOvers = signOvers;
        this.onNewDay = onNewDay;
        this.context = context;
        this.owner = owner;
        this.onChange = onChange;
        states = context.states();
        time = context.time();
        fromMs = states.ledger().clockMs();
        Terms.Held held = states.ledger().loans().terms().held().get(owner.cell);
        heldDay = held == null ? Long.MIN_VALUE : dayOf(held.request());
    }

    boolean isFresh() {
        return granted != null && time.now() - granted.stamp() <= FRESH_TIME;
    }

    boolean isOver() {
        return states.ledger().clockMs() - Terms.MARGIN_MS >= fromMs + Terms.TERM_MS;
    }

    /** Ends no lease before a whole term has passed from now, which outlasts what any other cell's term has promised. */
    void endNothingSooner() {
        fromMs = Math.max(fromMs, states.ledger().clockMs());
    }

    boolean isFromAfter(long stamp) {
        return granted != null && granted.stamp() > stamp;
    }

    boolean lists(int closed) {
        return granted != null
                && granted.version() == states.version()
                && granted.passedOn().contains(closed);
    }

    long endsAt() {
        return granted == null ? Timeline.LONG_AGO : granted.stamp() + Terms.TERM_MS * Timeline.MILLISECOND;
    }

    long safeUntil(HeldLease lease) {
        return granted == null
                ? Timeline.LONG_AGO
                : granted.stamp()
                        + Math.max(Terms.TERM_MS, lease.pinnedMs() - granted.clockMs()) * Timeline.MILLISECOND;
    }

    /** Returns whether the request that the owner has granted last is a new one of this leader's. */
    boolean takeUp(TermRequest latest) {
        if (latest.leader() != context.epoch() || ending || (granted != null && !latest.follows(granted))) {
            return false;
        }
        granted = latest;
        fromMs = Math.max(fromMs, latest.clockMs());
        if (witnessed != null && witnessed.stamp <= latest.stamp()) {
            hold(new Terms.Held(latest, witnessed.readings));
            witnessed = null;
        } else if (dayOf(latest) != heldDay) {
            hold(new Terms.Held(latest, List.of()));
        }
        onChange.run();
        return true;
    }

    void sweep() {
        if (granted == null) {
            inherit();
        }
        keepIfFenced();
        // The holders have had to stop, so their leases end without waiting to hear whether the loan was written off.
        if (isOver() && !ending && time.now() - endedAt >= ASK_PERIOD && isReliedOn()) {
            ending = true;
            endedAt = time.now();
            long passedMs = states.ledger().clockMs() - Terms.MARGIN_MS;
            context.proposals().add(new Entry.TermOver(owner.cell, passedMs), outcome -> {
                ending = false;
                onChange.run();
            });
        }
    }

    /** The request that the next gossip carries. A borrower that cannot hear the owner stops asking, so its loan lapses. */
    @Nullable
    TermRequest request(BooleanSupplier needed, StandingPins standingPins) {
        if (time.now() - owner.heardAt() > Loan.TRUST_TIME || !states.estate().hasLevel(FeatureLevel.OLDEST)) {
            return null;
        }
        boolean awaited = (wantedAfter > askedAt() || context.leases().pins().haveEnded(owner.cell))
                && time.now() - askedAt() >= leastGap();
        if (awaited || (isOutdated() && needed.getAsBoolean())) {
            ask(standingPins.list(mayImplyShares()));
        }
        return asked != null && (granted == null || asked.follows(granted)) ? asked : null;
    }

    void hurry(long stamp) {
        boolean arranged = wantedAfter > askedAt();
        wantedAfter = stamp;
        if (!arranged) {
            time.at(Math.max(time.now(), askedAt() + leastGap()), owner::hurry);
        }
    }

    /** An owner can work the shares out only from its own version of the topology. */
    private boolean mayImplyShares() {
        Message.Gossip latest = owner.latest();
        return states.estate().has(Capability.SPARSE_GOSSIP)
                && (latest == null || latest.charterVersion() == states.version());
    }

    private boolean isReliedOn() {
        return !states.passedOnTo(owner.cell).isEmpty()
                || Arrays.stream(states.ownedBy(owner.cell))
                        .anyMatch(resource -> resource.reserved() > 0
                                && resource.rule.lapsesWithTheTerm()
                                && states.termOwnerOf(resource.index) == owner.cell);
    }

    private void ask(List<TermRequest.Pin> standingPins) {
        long clockMs = states.ledger().clockMs();
        List<TermRequest.Pin> pins = context.leases().pins().past(clockMs + Terms.TERM_MS, owner.cell);
        pins.addAll(standingPins);

        asked = new TermRequest(
                context.epoch(),
                time.stamp(),
                lapsesHeard(),
                states.version(),
                clockMs,
                pins,
                context.calendar().dateMs(),
                signOvers.listedWith(owner.cell),
                signOvers.awayFrom(owner.cell),
                mayImplyShares());
        if (witnessed == null || asked.stamp() - witnessed.stamp >= ASK_PERIOD) {
            List<ClockReading> readings = context.agentClocks().readings();
            witnessed = readings.isEmpty() ? null : new Witnessed(readings, asked.stamp());
        }
    }

    private void hold(Terms.Held term) {
        boolean newDay = dayOf(term.request()) != heldDay;
        heldDay = dayOf(term.request());
        context.proposals().add(new Entry.HoldTerm(owner.cell, term), outcome -> {
            if (newDay) {
                onNewDay.run();
            }
        });
    }

    private static long dayOf(TermRequest request) {
        Long dateMs = request.dateMs();
        return dateMs == null ? Long.MIN_VALUE : BillingPeriod.DAY.at(dateMs);
    }

    /** Takes over what is left of an earlier leader's term, once an agent's clock has told how long ago that asked. */
    private void inherit() {
        Terms.Held held = states.ledger().loans().terms().held().get(owner.cell);
        long askedAt = held == null ? Timeline.LONG_AGO : context.agentClocks().timeOf(held.askedAfter());
        if (held != null && askedAt != Timeline.LONG_AGO) {
            TermRequest earlier = held.request();
            granted = new TermRequest(
                    earlier.leader(),
                    askedAt,
                    earlier.lapses(),
                    earlier.version(),
                    earlier.clockMs(),
                    List.of(),
                    earlier.dateMs());
            onChange.run();
        }
    }

    /** Only the owner's write-off could tell an heir to give this cell's room away, and nobody listens to a fenced cell. */
    private void keepIfFenced() {
        if (!keepProposed
                && states.ledger().fenced(owner.cell)
                && granted != null
                && time.now() < granted.stamp() + Terms.TERM_MS * Timeline.MILLISECOND
                && context.peers().allSay(gossip -> gossip.fencedCells().contains(owner.cell))) {
            keepProposed = true;
            context.proposals().add(new Entry.KeepLoan(owner.cell), outcome -> onChange.run());
        }
    }

    private boolean isOutdated() {
        return asked == null
                || time.now() - asked.stamp() >= ASK_PERIOD
                || asked.lapses() != lapsesHeard()
                || asked.version() != states.version()
                || (asked.impliesShares() && !mayImplyShares())
                || (asked.dateMs() != null
                        && dayOf(asked)
                                != BillingPeriod.DAY.at(context.calendar().dateMs()));
    }

    private long leastGap() {
        return LEAST_GAP + (asked == null ? 0 : GAP_PER_PIN * asked.pins().size());
    }

    private long askedAt() {
        return asked == null ? Timeline.LONG_AGO : asked.stamp();
    }

    private long lapsesHeard() {
        return states.ledger().loans().terms().lapsesHeardFrom(owner.cell);
    }
}
