package dev.tollgate.admission.requests;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The next version of the topology that a request asks for. With many tenants it takes too long for the leader's thread to
 * work out, so another may do that from the ledger as it stands. The leader takes the result only if it {@link #stillHolds},
 * and so every check of the edit is made against the version that it replaces.
 *
 * @param next null if there is a fault
 */
public record DraftedVersion(LedgerView basis, @Nullable Estate next, Answer.@Nullable Invalid fault) {
    public static boolean isNeededFor(Request request) {
        return request instanceof Request.Amend || request instanceof Request.Assign;
    }

    /**
     * Any thread may call it.
     *
     * @param asLogged gives the very object that the ledger will be given for a configuration, which then finds its estate built
     */
    public static DraftedVersion of(Request request, LedgerView basis, UnaryOperator<ClusterConfig> asLogged) {
        Amendment amendment = amendmentOf(basis);
        try {
            ClusterConfig next = request instanceof Request.Assign assign
                    ? amendment.assign(assign.cell(), assign.assignment())
                    : amendment.edit(((Request.Amend) request).topology());
            return new DraftedVersion(basis, basis.estate().next(asLogged.apply(next)), null);
        } catch (InvalidInputException fault) {
            return new DraftedVersion(basis, null, new Answer.Invalid(fault.field(), fault.problem()));
        }
    }

    static Amendment amendmentOf(LedgerView view) {
        return new Amendment(view.estate(), fencedCellsIn(view), view.raises());
    }

    /** Whether it would come out the same now. The raises change only with the estate. */
    @SuppressWarnings("ReferenceEquality")
    boolean stillHolds(LedgerView now) {
        return now.estate() == basis.estate() && fencedCellsIn(now).equals(fencedCellsIn(basis));
    }

    private static List<String> fencedCellsIn(LedgerView view) {
        return IntStream.range(0, view.estate().cellCount())
                .filter(view::fenced)
                .mapToObj(cell -> view.estate().cells().get(cell).name())
                .toList();
    }
}
