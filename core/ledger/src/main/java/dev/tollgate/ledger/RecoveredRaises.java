package dev.tollgate.ledger;

import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.GuaranteeRaise;
import java.util.List;
import java.util.function.LongFunction;

/** A checkpoint of release 0.2.0 does not say which guarantees were raised last. Its history has every version, and so does. */
public final class RecoveredRaises {
    private RecoveredRaises() {}

    /**
     * Any other snapshot is returned as it is.
     *
     * @param eventsAfter the next page of the history. Only an empty one marks its end.
     */
    public static Snapshot into(Snapshot stored, LongFunction<List<Event>> eventsAfter) {
        Snapshot.TopologySection section = stored.topology();
        if (Capability.TOPOLOGY_HISTORY.isIn(section.charter().featureLevel())
                || !new Estate(section.charter()).hasGuarantees()) {
            return stored;
        }
        return new Snapshot(
                stored.log(),
                new Snapshot.TopologySection(
                        section.charter(),
                        section.cell(),
                        section.capacityInForce(),
                        section.fencedAtMs(),
                        section.fencedOnMs(),
                        section.custody(),
                        raisesUpTo(section.charter().version(), eventsAfter)),
                stored.queries(),
                stored.loans(),
                stored.clockMs(),
                stored.leases(),
                stored.replaced());
    }

    private static List<GuaranteeRaise> raisesUpTo(long version, LongFunction<List<Event>> eventsAfter) {
        List<GuaranteeRaise> raises = List.of();
        Estate before = null;
        for (List<Event> page = eventsAfter.apply(0);
                !page.isEmpty() && (before == null || before.charter().version() < version);
                page = eventsAfter.apply(page.get(page.size() - 1).seq())) {
            for (Event event : page) {
                if (event instanceof Event.Amend amend) {
                    Estate after = new Estate(amend.charter());
                    raises = before == null ? raises : GuaranteeRaise.after(raises, before, after);
                    before = after;
                }
            }
        }
        return raises;
    }
}
