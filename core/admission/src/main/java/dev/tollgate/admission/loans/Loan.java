package dev.tollgate.admission.loans;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Peer;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Loans;
import dev.tollgate.ledger.Outcome;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All that one cell has borrowed from another. For each of the owner's resources it is two counters that only grow:
 * {@code lent}, which the owner decides, and {@code returned}, which the borrower decides until the loan lapses. Each side
 * logs the other's when it hears of it. The leaders at the two ends hold a {@link LentLoan} and a {@link BorrowedLoan}.
 *
 * <pre>
 *             a term is granted        the other end is quiet        for 5 s          the term runs out
 * UNSECURED ------------------> OPEN ----------------------> SILENT -------> FROZEN ----------------> LAPSED
 *     ^                           ^------ it is heard again ----+--------------+                        |
 *     +------------------------- the borrower hears of the write-off ----------------------------------+
 * </pre>
 *
 * A fence of the other end leads from any state to FENCED, for good. {@link LoanRule} says how kinds of resources differ.
 *
 * <p>The steps of a loan, and where each is:
 *
 * <ol>
 *   <li>A booking lacks room at another cell's site. {@code Earmarks.book}.
 *   <li>The need goes out with the next gossip, with a request for a term. {@code BorrowedLoan.demand},
 *       {@code LoanTerm.request}, {@code GossipExchange}; {@code DeadBand}, {@code ToldLines} and {@code Receipts} pick what has changed.
 *   <li>The owner logs the term, and lends or recalls. {@code LentLoan.hear}, {@code Lender.lend},
 *       {@code QuotaDivision}; in the ledger, {@code Lapses.grant} and {@code Accounts.raiseLent}.
 *   <li>The borrower logs the loan, and the booking takes it. {@code BorrowedLoan.hear}, {@code Earmarks.review}.
 *   <li>Each answer promises no more than the term and pins cover. {@code Promises}, {@code Pins}, {@code EarlyPins}.
 *   <li>What is idle goes back. {@code BorrowedLoan.settle}.
 *   <li>Or the borrower falls silent, and the loan lapses. {@code LentLoan.sweep}, {@code Lapses.writeOff}; at the
 *       borrower, {@code LoanTerm.sweep} and {@code Lapses.hear}.
 * </ol>
 */
public abstract sealed class Loan permits LentLoan, BorrowedLoan {
    /** Outlasts the owner's election. After that, it may have closed a site without the borrower's hearing of it. */
    static final long TRUST_TIME = 5 * Timeline.SECOND;

    private static final int MOST_COLUMNS = 6;

    /** What one end has heard of the other. */
    enum Contact {
        HEARD,
        QUIET,
        /** Quiet for longer than {@link #TRUST_TIME}. */
        LOST,
        FENCED
    }

    /** How the loan's term stands. The owner knows only whether it has written the loan off. */
    enum Cover {
        /** Long enough for a usual lease. */
        FRESH,
        /** Shorter than that, or not known to this leader. */
        SHORT,
        OVER
    }

    /** In every state, leases that were promised run on, and a standing share takes new work. */
    enum State {
        UNSECURED,
        OPEN,
        SILENT,
        FROZEN,
        LAPSED,
        FENCED;

        static State of(Contact contact, Cover cover) {
            if (contact == Contact.FENCED) {
                return FENCED;
            }
            return switch (cover) {
                case FRESH -> contact == Contact.HEARD ? OPEN : contact == Contact.QUIET ? SILENT : FROZEN;
                case SHORT -> contact == Contact.HEARD ? UNSECURED : FROZEN;
                case OVER -> LAPSED;
            };
        }

        /** Whether all of the loan may be given to new queries. */
        boolean takesNewWork() {
            return this == OPEN || this == SILENT;
        }

        /** Whether more can be lent, and what is idle be recalled. */
        boolean followsNeed() {
            return this == OPEN || this == UNSECURED;
        }
    }

    final LeaderContext context;
    final ResourceStates states;
    final Peer peer;
    final ToldLines told = new ToldLines(MOST_COLUMNS);

    /** The lines that are to be read again when the other end is next heard, whether or not it has changed them. */
    private BitSet unheard = new BitSet();

    private final int owner;
    private final int borrower;
    private State state = State.UNSECURED;

    /** By line, the counters as they will be once all proposals have committed. */
    private long[] lent = {};

    private long[] returned = {};

    Loan(LeaderContext context, Peer peer, int owner, int borrower) {
        this.context = context;
        this.peer = peer;
        this.owner = owner;
        this.borrower = borrower;
        states = context.states();
        takeUpCounters();
    }

    abstract Cover cover();

    /** Tells the resource what the loans now leave of it. */
    abstract void recount(ResourceState resource);

    /** Whether a query may be waiting for the other end to hear of this end's counter. */
    abstract boolean isAwaited(ResourceState resource);

    /** An owner's resources are only ever added to. */
    void takeUpEstate() {
        takeUpCounters();
        told.resize(lent.length);
        unheard.set(0, lent.length);
    }

    private void takeUpCounters() {
        ResourceState[] resources = resources();
        int known = lent.length;
        lent = Arrays.copyOf(lent, resources.length);
        returned = Arrays.copyOf(returned, resources.length);
        for (int line = known; line < resources.length; line++) {
            lent[line] = states.ledger().loans().lent(resources[line].index, borrower);
            returned[line] = states.ledger().loans().returned(resources[line].index, borrower);
        }
    }

    /** A table in which every line has yet to be worked out. */
    final ToldLines untold() {
        ToldLines table = new ToldLines(MOST_COLUMNS);
        table.resize(lent.length);
        return table;
    }

    /** A line of a later topology is heard when that is taken up. */
    final void hearAgain(int... lines) {
        for (int line : lines) {
            if (line < lent.length) {
                unheard.set(line);
            }
        }
    }

    /** Reads the resources of the changed lines, or of all that the other end has listed, and those to be heard again. */
    final void hearEach(int @Nullable [] changed, int listed, Consumer<ResourceState> reader) {
        if (changed == null) {
            unheard.set(0, listed);
        } else {
            hearAgain(changed);
        }
        if (unheard.isEmpty()) {
            return;
        }
        BitSet lines = unheard;
        unheard = new BitSet();
        ResourceState[] resources = resources();
        int end = Math.min(listed, resources.length);
        for (int line = lines.nextSetBit(0); line >= 0 && line < end; line = lines.nextSetBit(line + 1)) {
            reader.accept(resources[line]);
        }
    }

    /** The log has taken or refused a change of the resource's counters. */
    void logged(ResourceState resource) {
        told.mayHaveChanged(resource.line);
        hearAgain(resource.line);
    }

    final State state() {
        return state;
    }

    /** Makes every change of state. Call it when the contact or the cover may have changed. */
    final void review() {
        State next = State.of(contact(), cover());
        if (next != state) {
            state = next;
            recountAll();
        }
    }

    final ResourceState[] resources() {
        return states.ownedBy(owner);
    }

    final long outstanding(ResourceState resource) {
        return lent(resource) - returned(resource);
    }

    final long lent(ResourceState resource) {
        return lent[resource.line];
    }

    final long returned(ResourceState resource) {
        return returned[resource.line];
    }

    final void raiseLent(ResourceState resource, long total) {
        if (total > lent(resource)) {
            lent[resource.line] = total;
            propose(new Entry.Lent(resource.index, borrower, total), resource, resource.owned);
        }
    }

    final void raiseReturned(ResourceState resource, long total) {
        if (total > returned(resource)) {
            returned[resource.line] = total;
            propose(new Entry.Returned(resource.index, borrower, total), resource, !resource.owned);
        }
    }

    /** Proposes a write-off, or that one was heard of. Only the ledger works out what it does to the counters. */
    final void proposeWriteOff(Entry entry, Runnable then) {
        context.proposals().add(entry, outcome -> {
            for (ResourceState resource : resources()) {
                reconcile(resource, false);
            }
            review();
            recountAll();
            peer.hurry();
            then.run();
        });
    }

    final void recountAll() {
        for (ResourceState resource : resources()) {
            recount(resource);
            resource.touch();
        }
    }

    /** The other end is told once the counter is committed, if this end is the one that decides it. */
    private void propose(Entry entry, ResourceState resource, boolean decidedHere) {
        recount(resource);
        context.proposals().add(entry, outcome -> {
            if (decidedHere && isAwaited(resource)) {
                peer.hurry();
            } else if (decidedHere) {
                peer.tellSoon();
            }
            reconcile(resource, outcome instanceof Outcome.Refused);
        });
    }

    /** A grant is refused if a lower capacity or a fence got into the log before it. The plan then falls back. */
    private void reconcile(ResourceState resource, boolean refused) {
        logged(resource);
        Loans committed = states.ledger().loans();
        long lentInLog = committed.lent(resource.index, borrower);
        long returnedInLog = committed.returned(resource.index, borrower);
        if (refused || lentInLog > lent(resource) || returnedInLog > returned(resource)) {
            lent[resource.line] = lentInLog;
            returned[resource.line] = returnedInLog;
            recount(resource);
        }
    }

    private Contact contact() {
        if (states.ledger().fenced(peer.cell)) {
            return Contact.FENCED;
        } else if (!peer.silent()) {
            return Contact.HEARD;
        }
        return context.time().now() - peer.heardAt() > TRUST_TIME ? Contact.LOST : Contact.QUIET;
    }
}
