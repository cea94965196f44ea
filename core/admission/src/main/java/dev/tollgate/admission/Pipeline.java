package dev.tollgate.admission;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes each attempt from its plan, through proofs and loans, to a proposed decision. */
final class Pipeline implements Booking.Listener {
    /** How long one plan may take to secure. With the trip and the commit, a decision is within 2 s of max_wait_s. */
    static final long SECURING_TIME = 1500 * Timeline.MILLISECOND;

    private static final int MAX_FAILED_PLANS = 4;
    /** Planning yields after this many inputs, so that renewals and echoes do not wait behind a backlog. */
    private static final int INPUTS_PER_TURN = 512;
    /** A turn takes fewer woken queries, so that new ones do not wait behind those. */
    private static final int WEIGHT_OF_WOKEN = 64;

    private final LeaderContext term;
    private final ResourceStates stocks;
    private final Timeline time;
    private final Consumer<Outcome.Found> onDecided;
    private final Consumer<Attempt> onShed;
    private final Intake intake;
    private final WaitingRoom waitingRoom;
    private final Seniority seniority = new Seniority();
    private final SecondLooks secondLooks = new SecondLooks();
    private final Earmarks earmarks;
    private final Takeovers takeovers;
    private final ProofOfLife proofs;
    private final Deque<Booking> secured = new ArrayDeque<>();
    private Planner planner;
    private Drafts drafts;

    Pipeline(LeaderContext term, Consumer<Outcome.Found> onDecided, Consumer<Attempt> onShed) {
        this.term = term;
        this.onDecided = onDecided;
        this.onShed = onShed;
        stocks = term.stocks();
        time = term.time();
        intake = new Intake(term);
        waitingRoom = new WaitingRoom(term, intake);
        earmarks = new Earmarks(stocks, time, this);
        takeovers = new Takeovers(term);
        proofs = new ProofOfLife(term, this);
        planner = term.pricing().newPlanner();
        drafts = new Drafts(term, this::valueNow);
    }

    ProofOfLife proofs() {
        return proofs;
    }

    WaitingRoom waitingRoom() {
        return waitingRoom;
    }

    boolean overloaded() {
        return intake.overloaded();
    }

    long queueDelay() {
        return intake.delay();
    }

    void takeUpEstate() {
        term.pricing().amend(stocks.estate());
        planner = term.pricing().newPlanner();
        drafts = new Drafts(term, this::valueNow);
    }

    Attempt start(Query query) {
        Attempt attempt = new Attempt(query, valueOf(query), time.stamp());
        term.pricing().offered(query, attempt.value, time.nowS());
        seniority.offered(query);
        secondLooks.arrived(attempt);
        intake.arrived(attempt);
        return attempt;
    }

    /** The ID has its decision, whether from this attempt or from a cancellation. */
    void finish(Attempt attempt) {
        attempt.decided = true;
        waitingRoom.leave(attempt);
        dropBooking(attempt);
    }

    Decision quote(Query query) {
        Verdict verdict = planNow(query, valueOf(query));
        return verdict instanceof Verdict.Place place ? place.admission() : ((Verdict.Refuse) verdict).rejection();
    }

    /** Lets bookings and waiting queries react to a change of the stock. */
    void review(ResourceState stock) {
        earmarks.review(stock);
        waitingRoom.review(stock);
    }

    /** Bookings wait here and not in a gathering batch, so that no pause falls between their last check and the log. */
    void proposeSecured() {
        while (!secured.isEmpty() && term.proposals().gathersUntil() <= time.now()) {
            Booking booking = secured.remove();
            if (booking.open && stillGood(booking)) {
                booking.open = false;
                term.proposals()
                        .add(
                                new Entry.Admit(booking.attempt.query, booking.admission),
                                outcome -> admitted(booking, outcome));
            }
        }
    }

    void planSome() {
        List<Attempt> due = takeDue();
        drafts.make(due);
        for (int place = 0; place < due.size(); place++) {
            plan(due.get(place), drafts.standing(place));
        }
    }

    long nextDue() {
        long proposal = secured.isEmpty() ? Timeline.NEVER : term.proposals().gathersUntil();
        long plan = term.proposals().backedUp() ? Timeline.NEVER : intake.nextDue();
        return Math.min(proofs.nextRound(), Math.min(proposal, plan));
    }

    @Override
    public void secured(Booking booking) {
        secured.add(booking);
    }

    @Override
    public void failed(Booking booking, ResourceState stock) {
        if (booking.open) {
            dropBooking(booking.attempt);
            retry(booking.attempt, Refusals.lost(booking, stock));
        }
    }

    private List<Attempt> takeDue() {
        List<Attempt> due = new ArrayList<>();
        for (int inputs = 0; inputs < INPUTS_PER_TURN && !term.proposals().backedUp(); ) {
            Attempt attempt = intake.next();
            if (attempt == null) {
                break;
            }
            if (!attempt.decided) {
                inputs += attempt.query.inputs().size() * (attempt.looks == 0 ? 1 : WEIGHT_OF_WOKEN);
                due.add(attempt);
            }
        }
        return due;
    }

    private void plan(Attempt attempt, Drafts.@Nullable Draft draft) {
        if (attempt.deadline == Timeline.NEVER) {
            attempt.deadline = Math.max(attempt.waitsUntil, time.now()) + SECURING_TIME;
        }
        waitingRoom.leave(attempt);
        Verdict verdict =
                draft != null ? advise(attempt.query, draft.verdict()) : planNow(attempt.query, valueNow(attempt));
        if (!attempt.planned) {
            attempt.planned = true;
            term.pricing().planned(attempt.query, attempt.value, verdict, time.nowS());
        }
        if (verdict instanceof Verdict.Place place) {
            Claims drafted = draft == null ? null : draft.claims();
            book(attempt, place.admission(), drafted != null ? drafted : claimsOf(attempt.query, place.admission()));
        } else {
            waitOrReject(attempt, ((Verdict.Refuse) verdict).rejection());
        }
    }

    private Verdict planNow(Query query, double value) {
        return takeovers.plan(query, () -> advise(query, planner.plan(query, value, stocks)));
    }

    private Verdict advise(Query query, Verdict verdict) {
        if (verdict instanceof Verdict.Refuse refuse) {
            Decision.Rejection refusal = Refusals.blameCoreQuota(query, refuse.rejection(), stocks);
            return new Verdict.Refuse(Refusals.blameSilentOwner(query, refusal, stocks));
        }
        Decision.Rejection overQuota = stocks.estate().limitOf(query.tenant()) == null
                ? null
                : Refusals.overQuota(query, claimsOf(query, ((Verdict.Place) verdict).admission()), stocks);
        return overQuota == null ? verdict : new Verdict.Refuse(overQuota);
    }

    /** A proof from an earlier plan serves again, if it will stay young enough for as long as securing may take. */
    private void book(Attempt attempt, Decision.Admission admission, Claims claims) {
        long provenSince = Math.max(attempt.arrivedAt, time.now() + SECURING_TIME - ProofOfLife.MAX_AGE);
        Booking booking = new Booking(attempt, admission, takeovers.onTop(attempt.query, claims), provenSince);
        attempt.booking = booking;
        earmarks.book(booking);
        proofs.require(booking);
        if (booking.missing == 0) {
            secured(booking);
        }
        // A woken query may have stood in line past its deadline, and still deserves the time for one probe.
        long timeLeft = Math.max(
                attempt.deadline - time.now(),
                attempt.failedPlans == 0 ? term.patience().limit() : 0);
        // A plan that gets less than that may fail with nothing silent. The cause is then what the last plan fell to.
        Decision.Rejection cause = timeLeft < term.patience().limit() ? attempt.lastSetback : null;
        booking.timeout = time.timeout(time.now() + Math.min(SECURING_TIME, timeLeft), () -> timeOut(booking, cause));
    }

    private boolean stillGood(Booking booking) {
        if (time.now() - booking.provenSince > ProofOfLife.MAX_AGE) {
            timeOut(booking, null);
        }
        for (int resource : booking.claims.resources()) {
            if (stocks.get(resource).overdrawn()) {
                failed(booking, stocks.get(resource));
            }
        }
        return booking.open;
    }

    private void timeOut(Booking booking, Decision.@Nullable Rejection cause) {
        if (booking.open) {
            dropBooking(booking.attempt);
            retry(booking.attempt, cause != null ? cause : Refusals.timedOut(booking));
        }
    }

    private void admitted(Booking booking, Outcome outcome) {
        Attempt attempt = booking.attempt;
        dropBooking(attempt);
        if (outcome instanceof Outcome.Found found) {
            if (found.first()) {
                term.pricing().admitted(attempt.query, booking.admission.placement(), time.nowS());
            }
            onDecided.accept(found);
        } else if (!attempt.decided) {
            retry(attempt, Refusals.overtaken(booking));
        }
    }

    private void retry(Attempt attempt, Decision.Rejection otherwise) {
        attempt.lastSetback = otherwise;
        if (++attempt.failedPlans < MAX_FAILED_PLANS && time.now() < attempt.deadline) {
            intake.planAgain(attempt);
        } else {
            waitOrReject(attempt, otherwise);
        }
    }

    private void waitOrReject(Attempt attempt, Decision.Rejection refusal) {
        if (refusal.reason().equals(Reasons.NO_CAPACITY)) {
            secondLooks.consider(attempt, term.patience().limit(), time.now());
        }
        long until = refusal.reason().equals(Reasons.UNREACHABLE)
                ? term.patience().waitForRecoveryUntil(attempt)
                : Math.max(attempt.secondLookUntil, term.patience().waitForRoomUntil(attempt));
        // The arrival stamp may run a little ahead of the clock, and that is no reason to wait.
        if (refusal.retryable() && until > Math.max(time.now(), attempt.arrivedAt)) {
            attempt.failedPlans = 0;
            waitingRoom.add(attempt, refusal, until);
        } else if (refusal.reason().equals(Reasons.UNREACHABLE)
                && term.patience().doubts(refusal, stocks)) {
            onShed.accept(attempt);
        } else {
            term.pricing().refused(attempt.query, attempt.value, refusal, time.nowS());
            term.proposals()
                    .add(
                            new Entry.Reject(attempt.query, refusal),
                            outcome -> onDecided.accept((Outcome.Found) outcome));
        }
    }

    private void dropBooking(Attempt attempt) {
        if (attempt.booking != null) {
            earmarks.drop(attempt.booking);
            attempt.booking = null;
        }
    }

    private double valueNow(Attempt attempt) {
        return seniority.value(attempt, time.now());
    }

    private double valueOf(Query query) {
        TenantLimit limit = stocks.estate().limitOf(query.tenant());
        return limit == null || limit.maxValue() == null ? query.value() : Math.min(query.value(), limit.maxValue());
    }

    private Claims claimsOf(Query query, Decision.Admission admission) {
        return requireNonNull(
                Claims.of(stocks.estate(), query.tenant(), admission.placement().reserved()),
                "the planner named an unknown resource");
    }
}
