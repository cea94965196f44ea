package dev.tollgate.ledger;

import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What applying one entry gave. */
public sealed interface Outcome {
    /** The entry was not about an ID, and holds. */
    record Done() implements Outcome {}

    /** The entry would have broken an invariant, and changed nothing. */
    record Refused(String why) implements Outcome {}

    /** The ID has no decision. */
    record Unknown() implements Outcome {}

    /**
     * The ID was rejected, or its lease had ended, before the entry. Its record never changes, and may be large, so
     * whoever wants it asks {@link Decisions}.
     *
     * @param ending null for a rejection
     */
    record Settled(Lease.@Nullable State ending) implements Outcome {}

    /**
     * The ID's record, after the entry.
     *
     * @param query null if the ID was cancelled before a query came
     * @param first whether this entry made the decision
     */
    record Found(@Nullable Query query, QueryRecord record, boolean first) implements Outcome {}

    /**
     * A group's members, which the ledger keeps for {@code remainingS}.
     *
     * @param gone the IDs that were added and not dropped, but are no members
     * @param members all of them if {@code listsAll}, and otherwise those that the round adds, even if it is a repeat
     */
    record GroupRenewed(double remainingS, List<String> gone, List<Member> members, boolean listsAll)
            implements Outcome {}

    /**
     * A lease in a group. Its placement is unpacked only on demand, since a large cell would stand still for a second to unpack
     * them all.
     *
     * @param placement any thread may call it
     */
    record Member(String id, Supplier<Placement> placement) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Member that
                    && id.equals(that.id)
                    && placement.get().equals(that.placement.get());
        }

        @Override
        public int hashCode() {
            return id.hashCode();
        }
    }
}
