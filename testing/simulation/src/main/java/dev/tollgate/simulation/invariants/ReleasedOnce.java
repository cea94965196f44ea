package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Event;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Promise 3: only a live admission is released, and a cell's books always hold just what its live admissions do. */
public final class ReleasedOnce implements Invariant {
    private final Map<Integer, ClusterConfig> charters = new HashMap<>();
    private final Map<String, Map<String, Long>> live = new HashMap<>();
    private final Map<Integer, long[]> reserved = new HashMap<>();

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Amend amend) {
            charters.put(cell, amend.charter());
            int resources = amend.charter().resources().size();
            reserved.put(cell, Arrays.copyOf(reserved.getOrDefault(cell, new long[0]), resources));
        } else if (event instanceof Event.Admit admit) {
            Map<String, Long> held = Holdings.of(admit, requireNonNull(charters.get(cell)));
            live.put(admit.id(), held);
            add(cell, held, 1);
        } else if (event instanceof Event.Release release) {
            Map<String, Long> held = live.remove(release.id());
            if (held == null) {
                throw new Violation(this, release.id() + " was released while it held nothing");
            }
            add(cell, held, -1);
        }
    }

    @Override
    public void committed(int cell, Applied applied) {
        LedgerView books = applied.books();
        int resource = Arrays.mismatch(books.reserved(), requireNonNull(reserved.get(cell)));
        if (resource >= 0) {
            String name = books.estate().resource(resource).name();
            throw new Violation(this, "the books of cell " + cell + " differ from its live admissions on " + name);
        }
    }

    private void add(int cell, Map<String, Long> held, int sign) {
        long[] totals = requireNonNull(reserved.get(cell));
        ClusterConfig charter = requireNonNull(charters.get(cell));
        held.forEach((name, amount) -> totals[charter.resources().indexOf(name)] += sign * amount);
    }
}
