package dev.tollgate.admission.loans;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.cells.PeerCell;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Loans;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.ledger.Terms;
import dev.tollgate.model.FeatureLevel;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The owner's side of terms: it grants those that are asked for, and writes off the loans of a borrower that stops asking. */
final class LentTerms {
    /** A borrower must log every write-off before it gets a new term, so ending pins must leave it the time to. */
    private static final long WRITE_OFF_GAP = 5 * Timeline.SECOND;

    private final LeaderContext context;
    private final ResourceStates states;
    private final LoanCounters counters;
    /** By borrower. It is asked for each resource of each message, so it is worked out only when the terms change. */
    private final BitSet lapsed = new BitSet();

    private @Nullable Terms lapsedUnder;

    LentTerms(LeaderContext context) {
        this.context = context;
        states = context.states();
        counters = new LoanCounters(context);
    }

    void hear(PeerCell borrower, @Nullable TermRequest request) {
        if (request != null
                && states.estate().hasLevel(FeatureLevel.ONE)
                && (borrower.termProposed == null || request.follows(borrower.termProposed))) {
            borrower.termProposed = request;
            boolean returns = lapsed(borrower);
            context.proposals().add(new Entry.GrantTerm(borrower.cell, request), outcome -> {
                borrower.urgent = true;
                if (returns) {
                    Arrays.stream(owned()).forEach(resource -> states.touch(states.get(resource)));
                }
            });
        }
    }

    /** Nothing is lent to a borrower until it has logged the last write-off. */
    @SuppressWarnings("ReferenceEquality") // Terms are replaced, never changed.
    boolean lapsed(PeerCell borrower) {
        Terms terms = states.books().loans().terms();
        if (terms != lapsedUnder) {
            lapsedUnder = terms;
            terms.granted().forEach((cell, granted) -> lapsed.set(cell, granted.lapsed()));
        }
        return lapsed.get(borrower.cell);
    }

    Message.@Nullable Grant grantTo(PeerCell borrower) {
        Loans loans = states.books().loans();
        Terms.Granted granted = loans.terms().grantedTo(borrower.cell);
        if (granted == null) {
            return null;
        }
        TermRequest asked = granted.request();
        return new Message.Grant(
                new TermRequest(
                        asked.leader(), asked.stamp(), asked.lapses(), asked.version(), asked.clockMs(), List.of()),
                granted.lapses(),
                granted.lapsedToMs(),
                granted.lapsed()
                        ? Arrays.stream(owned())
                                .mapToLong(resource -> loans.returned(resource, borrower.cell))
                                .toArray()
                        : null);
    }

    /** Returns whether anything is out that can lapse, for which lease time must run. */
    boolean sweep(PeerCell borrower) {
        Terms.Granted granted = states.books().loans().terms().grantedTo(borrower.cell);
        if (granted == null) {
            return false;
        }
        long clockMs = states.books().clockMs();
        if (granted.remainingMs(clockMs) == 0
                && context.time().now() - borrower.writtenOffAt >= WRITE_OFF_GAP
                && holdsMoreThan(granted.pinned(clockMs), borrower)) {
            borrower.writtenOffAt = context.time().now();
            counters.writeOff(new Entry.WriteOff(borrower.cell), states.cell(), borrower, () -> {});
        }
        return holdsMoreThan(granted.standing(), borrower);
    }

    private boolean holdsMoreThan(Map<Integer, Long> amounts, PeerCell borrower) {
        for (int resource : owned()) {
            long outstanding = states.books().loans().outstanding(resource, borrower.cell);
            if (outstanding > 0
                    && !states.get(resource).resource.isBudget()
                    && outstanding > amounts.getOrDefault(resource, 0L)) {
                return true;
            }
        }
        return false;
    }

    private int[] owned() {
        return states.ownedBy(states.cell());
    }
}
