package dev.tollgate.admission.cells;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.ledger.Lineage;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Takes into use what a new version has given the cell: new sites and links, and what each {@link Handover} frees. */
final class Inheritance {
    private final LeaderContext context;
    private final ResourceStates states;

    /** By move, as of the last sweep. */
    private long[] bounds = {};

    private int uncommitted;

    // They go to every cell, and change only with a commit. The arrays are by move.
    private long[] ownUse = {};
    private long[] ownReserved = {};
    private List<Message.SignedOver> signedOver = List.of();
    private @Nullable LedgerView countedIn;

    Inheritance(LeaderContext context) {
        this.context = context;
        states = context.states();
    }

    /** Returns whether something is withheld that time alone may free. */
    boolean sweep() {
        LedgerView ledger = states.ledger();
        Estate estate = ledger.estate();
        List<Entry> due = new ArrayList<>();
        if (ledger.custody().settledResources() < estate.resourceCount()
                && estate.hasLevel(FeatureLevel.OLDEST)
                && context.peers().allHaveThisVersion()) {
            due.add(new Entry.Settle(estate.siteCount(), estate.resourceCount()));
        }
        bounds = byMove(Handover::bound);
        Map<Integer, Long> byHeir = new TreeMap<>();
        boolean timed = false;
        for (int number = 0; number < bounds.length; number++) {
            Handover handover = handover(number);
            Handover.State state = handover.state();
            byHeir.merge(handover.heir(), bounds[number], Handover::sum);
            timed |= state == Handover.State.OUTWAITING && bounds[number] > 0;
            Long held = bounds[number] > 0 ? handover.newlyHeldByTheFormerOwner() : null;
            if (held != null) {
                due.add(new Entry.FormerOwnerHolds(number, held));
            }
            if (bounds[number] > 0 && handover.awaitsItsLastDate() && knowsTheDate()) {
                due.add(new Entry.BilledUntil(
                        number, context.calendar().bounds().latestMs()));
            }
            if (bounds[number] == 0 && state != Handover.State.DRAINED && estate.hasLevel(FeatureLevel.OLDEST)) {
                due.add(new Entry.Drained(number));
            }
        }
        if (estate.hasLevel(FeatureLevel.OLDEST)) {
            context.peers().all().forEach(peer -> noteVacated(peer.cell, due));
        }
        byHeir.forEach((heir, bound) -> {
            if (bound < ledger.custody().withheld(heir)
                    && heir < ledger.custody().settledResources()) {
                due.add(new Entry.Withhold(heir, bound));
            }
        });
        if (uncommitted == 0) {
            uncommitted = due.size();
            due.forEach(entry -> context.proposals().add(entry, outcome -> uncommitted--));
        }
        return timed;
    }

    @SuppressWarnings("ReferenceEquality")
    Message.Status status(Lineage.@Nullable Mark seen) {
        LedgerView ledger = states.ledger();
        if (countedIn != ledger) {
            countedIn = ledger;
            ownUse = byMove(Handover::ownUse);
            ownReserved = byMove(Handover::ownReserved);
            signedOver = ownUse.length == 0 ? List.of() : Handover.signedOverFrom(ledger);
        }
        return new Message.Status(
                ledger.progress().lineage(),
                ledger.lastSeq(),
                seen,
                ownUse,
                bounds,
                ownReserved,
                context.peers().heard(),
                ledger.provenDate() == null ? null : BillingPeriod.DAY.at(ledger.earliestDateMs()),
                ledger.estate().cellCount(),
                signedOver.isEmpty() ? null : signedOver);
    }

    private boolean knowsTheDate() {
        return states.ledger().provenDate() != null
                && context.calendar().bounds().hasLatest()
                && !context.calendar().isInDoubt();
    }

    private void noteVacated(int cell, List<Entry> due) {
        List<Integer> moves = IntStream.range(0, bounds.length)
                .filter(number -> bounds[number] > 0 && handover(number).isNewlyVacatedBy(cell))
                .boxed()
                .toList();
        if (!moves.isEmpty()) {
            due.add(new Entry.Vacated(cell, moves));
        }
    }

    private long[] byMove(ToLongFunction<Handover> figure) {
        long[] figures = new long[states.estate().moves().size()];
        Arrays.setAll(figures, number -> figure.applyAsLong(handover(number)));
        return figures;
    }

    private Handover handover(int number) {
        return new Handover(
                states.ledger(), number, cell -> context.peers().get(cell).latest());
    }
}
