package dev.tollgate.admission.cells;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.admission.Message;
import dev.tollgate.ledger.Custody;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.ledger.Spending;
import dev.tollgate.ledger.Terms;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Ownership;
import dev.tollgate.model.Resource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One resource's change of owner. The move closes the resource's old index, and the heir withholds what may still be in use
 * under it. Every cell works out that bound, and tells the others. It only falls, so the lowest from any source is right.
 *
 * <pre>
 *           every cell has the move                    nothing is in use
 * ANNOUNCED -----------------------> DRAINING ------------------------------> DRAINED
 *                                     |    ^
 *          the former owner is fenced v    | the fenced cells' leases, or the budget's period, have ended
 *                                   OUTWAITING
 * </pre>
 *
 * @param number its place among the estate's moves
 * @param heard by cell, the latest gossip of each other cell that is not fenced, or null
 */
record Handover(LedgerView ledger, int number, IntFunction<Message.@Nullable Gossip> heard) {
    /** Only the last is logged. From then on the former owner is never waited for, whatever becomes of it. */
    enum State {
        ANNOUNCED,
        DRAINING,
        OUTWAITING,
        DRAINED
    }

    private static final long UNKNOWN = Custody.EVERYTHING;

    State state() {
        Custody.Closing closing = closing(number);
        if (closing != null && closing.drained()) {
            return State.DRAINED;
        } else if (heir() >= ledger.custody().settledResources()) {
            return State.ANNOUNCED;
        }
        return ledger.fenced(move().formerOwner()) && cells().anyMatch(this::isAwaited)
                ? State.OUTWAITING
                : State.DRAINING;
    }

    /** The index under which the resource is open now, after any later moves. */
    int heir() {
        return ledger.estate().successor(move().from());
    }

    /** The most that is in use under the old index. */
    long bound() {
        if (billsHaveEnded()) {
            return 0;
        }
        return switch (state()) {
            // If only a later move is unsettled, what was known of this one holds, and its source may be gone.
            case ANNOUNCED -> move().to() < ledger.custody().settledResources() ? lowestKnown(UNKNOWN) : UNKNOWN;
            case DRAINING -> lowestKnown(usedWhileDraining());
            case OUTWAITING -> lowestKnown(UNKNOWN);
            case DRAINED -> 0;
        };
    }

    /** Whether it is a budget under whose old index no cell bills any more, and the date of that has yet to be logged. */
    boolean awaitsItsLastDate() {
        Custody.Closing closing = closing(number);
        return resource().isBudget()
                && ledger.estate().has(Capability.DATED_BUDGET_MOVES)
                && (state() == State.DRAINING || state() == State.OUTWAITING)
                && closing != null
                && closing.billedUntilMs() == null;
    }

    private boolean billsHaveEnded() {
        Custody.Closing closing = closing(number);
        Long lastMs = closing == null ? null : closing.billedUntilMs();
        if (lastMs == null) {
            return false;
        }
        BillingPeriod period = requireNonNull(BillingPeriod.of(resource().name()));
        return period.at(ledger.earliestDateMs() - Spending.CLOCK_ERROR_MS) > period.at(lastMs);
    }

    /** What this cell answers for under the old index: its reservations, and its loans if it was the owner. */
    long ownUse() {
        int index = move().from();
        return ledger.reserved(index)
                + (move().formerOwner() == ledger.cell() ? ledger.loans().outstanding(index) : 0);
    }

    /** Its reservations alone. */
    long ownReserved() {
        return ledger.reserved(move().from());
    }

    /** Whether the living cell says that it holds nothing under the old index, which must be logged to outlast its loss. */
    boolean isNewlyVacatedBy(int cell) {
        Custody.Closing closing = closing(number);
        return closing != null
                && !closing.drained()
                && !hasVacated(cell)
                && !ledger.fenced(cell)
                && told(cell, Message.Status::formerReserved) == 0;
    }

    /** What the former owner says that its own queries hold, if the heir has yet to log that. Null at any other cell. */
    @Nullable
    Long newlyHeldByTheFormerOwner() {
        int former = move().formerOwner();
        boolean isDue = ledger.estate().has(Capability.SIGNED_OVER_LOANS)
                && ledger.estate().presentOwnerOf(move().from()) == ledger.cell()
                && !ledger.fenced(former);
        long held = isDue ? told(former, Message.Status::formerReserved) : UNKNOWN;
        return held > 0 && held < loggedOfTheFormerOwner() ? held : null;
    }

    /** Of all that the ledger's cell has lent. */
    static List<Message.SignedOver> signedOverFrom(LedgerView lender) {
        List<Message.SignedOver> loans = new ArrayList<>(0);
        lender.loans().terms().granted().forEach((borrower, term) -> {
            for (int closed : term.request().signedOver().keySet()) {
                long amount = lender.loans().outstanding(closed, borrower);
                if (amount > 0) {
                    loans.add(new Message.SignedOver(closed, borrower, amount));
                }
            }
        });
        return loans;
    }

    static long sum(long one, long other) {
        return Math.min(UNKNOWN, one + other);
    }

    private long lowestKnown(long worked) {
        boolean isHeir = ledger.estate().presentOwnerOf(move().from()) == ledger.cell();
        return living().mapToLong(cell -> told(cell, Message.Status::bounds))
                .reduce(Math.min(worked, isHeir ? ledger.custody().withheld(heir()) : UNKNOWN), Math::min);
    }

    /** A new leader has no gossip from a former owner that is lost, so it goes by the log and by the other cells. */
    private long usedWhileDraining() {
        int former = move().formerOwner();
        if (ledger.fenced(former)) {
            return usedByTheLiving();
        }
        return use(former) == UNKNOWN
                        && ledger.estate().has(Capability.SIGNED_OVER_LOANS)
                        && cells().noneMatch(this::isAwaited)
                ? usedByTheLiving()
                : usedByTheFormerOwnersCount();
    }

    /** That counts the whole of a loan that was signed over, of which this cell may know better. */
    private long usedByTheFormerOwnersCount() {
        return use(move().formerOwner())
                - signedOver()
                        .mapToLong(loan -> Math.max(0, loan.amount() - mostUsedBy(loan.borrower())))
                        .sum();
    }

    /** They come from the same gossip as the former owner's use. */
    private Stream<Message.SignedOver> signedOver() {
        Message.Status status = statusOf(move().formerOwner());
        List<Message.SignedOver> all = move().formerOwner() == ledger.cell()
                ? signedOverFrom(ledger)
                : status == null ? null : status.signedOver();
        return Stream.ofNullable(all)
                .flatMap(List::stream)
                .filter(loan -> loan.resource() == move().from()
                        && loan.borrower() < ledger.estate().cellCount());
    }

    /** The former owner knew of all use. Without it, every cell must speak for itself. */
    private long usedByTheLiving() {
        return living().mapToLong(this::mostUsedBy).reduce(0, Handover::sum);
    }

    private long mostUsedBy(int cell) {
        return Math.min(use(cell), mostLeftTo(cell));
    }

    /** What this cell's own log shows, which holds though that cell is silent. */
    private long mostLeftTo(int cell) {
        Terms.Granted term = ledger.loans().terms().grantedTo(cell);
        Long left = term == null ? null : term.leftAfterLapse(move().from());
        long logged = cell == move().formerOwner() ? loggedOfTheFormerOwner() : UNKNOWN;
        return hasVacated(cell) ? 0 : Math.min(logged, requireNonNullElse(left, UNKNOWN));
    }

    private long loggedOfTheFormerOwner() {
        Custody.Closing closing = closing(number);
        return closing == null ? UNKNOWN : requireNonNullElse(closing.formerOwnerHolds(), UNKNOWN);
    }

    private long use(int cell) {
        return cell == ledger.cell() ? ownUse() : told(cell, Message.Status::formerUse);
    }

    private Message.@Nullable Status statusOf(int cell) {
        Message.Gossip gossip = cell == ledger.cell() ? null : heard.apply(cell);
        return gossip == null ? null : gossip.status();
    }

    private long told(int cell, Function<Message.Status, long @Nullable []> byMove) {
        Message.Status status = statusOf(cell);
        long[] figures = status == null ? null : byMove.apply(status);
        return figures == null || number >= figures.length ? UNKNOWN : figures[number];
    }

    /** Whether it is fenced, and its queries may still run or its bills still count. */
    private boolean isAwaited(int cell) {
        if (!ledger.fenced(cell) || hasVacated(cell)) {
            return false;
        } else if (resource().isBudget()) {
            return ledger.mayHaveSpent(cell, resource());
        }
        // The operator's word at a later move of the same resource is as good.
        List<Ownership.Move> moves = ledger.estate().moves();
        return IntStream.range(number, moves.size())
                .filter(later -> ledger.estate().successor(moves.get(later).from()) == heir())
                .mapToObj(this::closing)
                .noneMatch(closing -> closing != null && ledger.clockMs() >= closing.runOutAtMs(cell, ledger.fences()));
    }

    private boolean hasVacated(int cell) {
        Custody.Closing closing = closing(number);
        return closing != null && closing.vacated().contains(cell);
    }

    private Custody.@Nullable Closing closing(int move) {
        return ledger.custody().closingOf(move, ledger.estate(), ledger.cell());
    }

    private IntStream living() {
        return cells().filter(cell -> !ledger.fenced(cell));
    }

    private IntStream cells() {
        return IntStream.range(0, ledger.estate().cellCount());
    }

    private Resource resource() {
        return ledger.estate().resource(move().from());
    }

    private Ownership.Move move() {
        return ledger.estate().moves().get(number);
    }
}
