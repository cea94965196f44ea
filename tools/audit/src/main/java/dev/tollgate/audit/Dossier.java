package dev.tollgate.audit;

import dev.tollgate.model.Ownership;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that is known about one ID. */
final class Dossier {
    final String id;
    final List<Fact.Decided> decisions = new ArrayList<>(1);
    final List<Fact.Seen> exchanges = new ArrayList<>(4);
    Fact.@Nullable Released release;

    /** Set if its home has been restored from an archive, so that the history may lack its decision or its release. */
    Ownership.@Nullable Restore restore;

    Dossier(String id) {
        this.id = id;
    }

    void add(Fact fact) {
        if (fact instanceof Fact.Decided decided) {
            decisions.add(decided);
        } else if (fact instanceof Fact.Released released) {
            release = released;
        } else if (fact instanceof Fact.Seen seen) {
            exchanges.add(seen);
        }
    }

    /**
     * Whether the reply shows the lease held by a cell that has it. A new generation also shows a lease as held while it waits
     * for it to run out, but promises no time, and knows nothing of who has resumed it.
     */
    boolean showsRunning(Fact.Seen seen) {
        boolean mayBeFromArchive =
                restore != null && release == null && seen.remainingUs() == 0 && seen.resumed() == null;
        return seen.showsHeld() && !mayBeFromArchive;
    }
}
