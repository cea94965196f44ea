package dev.tollgate.admission.attempts;

import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.Room;
import java.util.Arrays;
import java.util.BitSet;

/** What has kept one query's bookings waiting, though it does not count as silent. Its later plans do without these. */
public final class Latecomers {
    private final BitSet sitesAndLinks = new BitSet();
    private final BitSet lenders = new BitSet();

    /** The cell's own resources whose borrowers have not given them back. */
    private final BitSet recalled = new BitSet();

    public void addUnproven(int siteOrLink) {
        sitesAndLinks.set(siteOrLink);
    }

    public void addLacking(ResourceState state) {
        if (state.owned) {
            recalled.set(state.index);
        } else {
            lenders.set(state.resource().owner());
        }
    }

    public boolean isEmpty() {
        return sitesAndLinks.isEmpty() && lenders.isEmpty() && recalled.isEmpty();
    }

    public boolean includeAnyOf(int[] touched) {
        return Arrays.stream(touched).anyMatch(sitesAndLinks::get);
    }

    /** The room as if they were silent. What a late lender has lent already can still be used. */
    public Room leftOutOf(Room room) {
        return room.reaching(state -> state.reachable() && !sitesAndLinks.get(state.index))
                .withoutLoansOf(state -> recalled.get(state.index)
                        || (!state.owned && lenders.get(state.resource().owner())));
    }
}
