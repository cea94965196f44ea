package dev.tollgate.admission.loans;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.cells.PeerCell;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Loans;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.ledger.Terms;
import dev.tollgate.model.FeatureLevel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The borrower's side of terms. It keeps asking each owner for a new one, and counts it on this leader's clock from when
 * it asked. Lease time would not do, since that stands still while the owner's runs on.
 */
public final class BorrowedTerms {
    private static final long ASK_PERIOD = 5 * Timeline.SECOND;

    /** A request that an answer waits for comes no sooner than this after the last, plus the time to list the pins. */
    private static final long LEAST_GAP = 20 * Timeline.MILLISECOND;

    private static final long GAP_PER_LONG_LEASE = 10;

    /** With more of it gone, a term would not cover a usual lease. */
    private static final long FRESH_TIME = (Terms.TERM_MS - 1000 * Loans.USUAL_LEASE_S) * Timeline.MILLISECOND;

    /** Pins end on multiples of this, or of a 64th of their length, which bounds their number. */
    private static final long FINEST_PIN_MS = 4096;

    private final LeaderContext context;
    private final ResourceStates states;
    private final Timeline time;
    private final LoanCounters counters;
    private Runnable onChange = () -> {};

    BorrowedTerms(LeaderContext context) {
        this.context = context;
        states = context.states();
        time = context.time();
        counters = new LoanCounters(context);
    }

    /** Called when a term has been granted, or leases may have ended with one. */
    public void listen(Runnable listener) {
        onChange = listener;
    }

    public boolean inUse() {
        return states.estate().hasLevel(FeatureLevel.ONE);
    }

    /** Until when the owner will leave out what the lease holds, on this leader's clock. */
    public long safeUntil(HeldLease lease, PeerCell owner) {
        TermRequest granted = owner.termGranted;
        return granted == null
                ? Timeline.LONG_AGO
                : granted.stamp()
                        + Math.max(Terms.TERM_MS, lease.pinnedMs() - granted.clockMs()) * Timeline.MILLISECOND;
    }

    /** It goes before the loans of the same news, so that no counter is logged without the write-off that came with it. */
    void hear(PeerCell owner, Message.Offer offer) {
        Message.Grant grant = offer.term();
        if (grant == null) {
            return;
        }
        if (grant.returned() != null
                && grant.lapses() > Math.max(owner.lapsesProposed, terms().lapsesHeardFrom(owner.cell))) {
            owner.lapsesProposed = grant.lapses();
            counters.writeOff(
                    new Entry.WrittenOff(
                            owner.cell, grant.lapses(), grant.lapsedToMs(), offer.lent(), grant.returned()),
                    owner.cell,
                    owner,
                    () -> onChange.run());
        }
        TermRequest granted = grant.request();
        if (granted.leader() == context.epoch()
                && !owner.endingTerm
                && (owner.termGranted == null || granted.follows(owner.termGranted))) {
            owner.termGranted = granted;
            owner.termFromMs = Math.max(owner.termFromMs, granted.clockMs());
            review(owner);
            onChange.run();
        }
    }

    /** It goes after them, since they say which quotas are within their capacities. */
    void openShares(PeerCell owner, @Nullable TermRequest grantedBefore) {
        TermRequest granted = owner.termGranted;
        if (granted == null || granted.equals(grantedBefore) || granted.version() != version()) {
            return;
        }
        List<Integer> quotas = Arrays.stream(states.ownedBy(owner.cell))
                .filter(resource -> shareIsOutOfDate(states.get(resource)) && !states.get(resource).loanInDoubt)
                .boxed()
                .toList();
        if (!quotas.isEmpty()) {
            context.proposals().add(new Entry.OpenShares(version(), quotas), outcome -> review(owner));
        }
    }

    /** Ends the leases whose holders have had to stop, without waiting to hear whether the owner wrote their loans off. */
    public void sweep(PeerCell owner) {
        review(owner);
        long clockMs = states.books().clockMs();
        if (owner.termFromMs < 0) {
            owner.termFromMs = inUse() ? clockMs : -1;
        } else if (clockMs - Terms.MARGIN_MS >= owner.termFromMs + Terms.TERM_MS
                && !owner.endingTerm
                && time.now() - owner.termEndedAt >= ASK_PERIOD
                && Arrays.stream(states.ownedBy(owner.cell)).anyMatch(resource -> states.get(resource).reserved > 0)) {
            owner.endingTerm = true;
            owner.termEndedAt = time.now();
            context.proposals().add(new Entry.TermOver(owner.cell, clockMs - Terms.MARGIN_MS), outcome -> {
                owner.endingTerm = false;
                onChange.run();
            });
        }
    }

    /** Tells each of the owner's resources how much of its loan may take new work. */
    private void review(PeerCell owner) {
        boolean termShort =
                inUse() && (owner.termGranted == null || time.now() - owner.termGranted.stamp() > FRESH_TIME);
        for (int resource : states.ownedBy(owner.cell)) {
            ResourceState state = states.get(resource);
            long share = version() < state.loweredInVersion
                    ? 0
                    : terms().share(resource).open();
            if (state.termShort != termShort || state.share != share) {
                state.termShort = termShort;
                state.share = share;
                states.touch(state);
            }
        }
    }

    /** The request that the next news carries. A borrower that cannot hear the owner stops asking, so its loans lapse. */
    @Nullable
    TermRequest requestTo(PeerCell owner) {
        if (!inUse() || time.now() - owner.heardAt > Borrower.TRUST_TIME) {
            return null;
        }
        if (isDue(owner)) {
            owner.termAsked = new TermRequest(
                    context.epoch(),
                    time.stamp(),
                    terms().lapsesHeardFrom(owner.cell),
                    version(),
                    states.books().clockMs(),
                    pins(owner.cell));
        }
        TermRequest asked = owner.termAsked;
        return asked != null && (owner.termGranted == null || asked.follows(owner.termGranted)) ? asked : null;
    }

    /** Has the owner asked as soon as may be. */
    public void hurry(PeerCell owner, long stamp) {
        boolean arranged = owner.termWantedAfter > askedAt(owner);
        owner.termWantedAfter = stamp;
        if (!arranged) {
            time.at(Math.max(time.now(), askedAt(owner) + leastGap()), () -> owner.urgent = true);
        }
    }

    private boolean isDue(PeerCell owner) {
        TermRequest last = owner.termAsked;
        long age = time.now() - askedAt(owner);
        if (owner.termWantedAfter > askedAt(owner) && age >= leastGap()) {
            return true;
        }
        boolean outdated = last == null
                || age >= ASK_PERIOD
                || last.lapses() != terms().lapsesHeardFrom(owner.cell)
                || last.version() != version();
        return outdated
                && Arrays.stream(states.ownedBy(owner.cell))
                        .mapToObj(states::get)
                        .anyMatch(state -> state.onLoan > 0 || state.need() > 0 || shareIsOutOfDate(state));
    }

    private List<TermRequest.Pin> pins(int owner) {
        long clockMs = states.books().clockMs();
        Map<Integer, Map<Long, Long>> amounts = new TreeMap<>();
        for (HeldLease lease : context.leases().longOnes()) {
            long lengthMs = lease.deadlineMs() - clockMs;
            long stepMs = Math.max(FINEST_PIN_MS, Long.highestOneBit(lengthMs) / 64);
            for (int claim = 0;
                    lengthMs > Terms.TERM_MS && claim < lease.claims().size();
                    claim++) {
                int resource = lease.claims().resources()[claim];
                if (states.get(resource).resource.owner() == owner) {
                    amounts.computeIfAbsent(resource, key -> new TreeMap<>())
                            .merge(
                                    (lease.deadlineMs() / stepMs + 1) * stepMs,
                                    lease.claims().amounts()[claim],
                                    Long::sum);
                }
            }
        }
        List<TermRequest.Pin> pins = new ArrayList<>();
        amounts.forEach((resource, byEnd) ->
                byEnd.forEach((endMs, amount) -> pins.add(new TermRequest.Pin(resource, amount, endMs))));
        for (int resource : states.ownedBy(owner)) {
            long share = Math.max(
                    Terms.standingShare(states.get(resource).resource),
                    terms().share(resource).claimed());
            if (share > 0) {
                pins.add(new TermRequest.Pin(resource, share, TermRequest.FOR_EVER));
            }
        }
        return pins;
    }

    private boolean shareIsOutOfDate(ResourceState state) {
        long wanted = Terms.standingShare(state.resource);
        Terms.Share logged = terms().share(state.index);
        return logged.open() != wanted || logged.claimed() != wanted;
    }

    private long leastGap() {
        return LEAST_GAP + GAP_PER_LONG_LEASE * context.leases().longOnes().size();
    }

    private static long askedAt(PeerCell owner) {
        return owner.termAsked == null ? Timeline.LONG_AGO : owner.termAsked.stamp();
    }

    private Terms terms() {
        return states.books().loans().terms();
    }

    private long version() {
        return states.estate().charter().version();
    }
}
