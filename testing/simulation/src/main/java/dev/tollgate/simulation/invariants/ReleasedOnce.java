package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Resource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Promise 3: only a live admission is released, and a cell's books always hold just what its live admissions do. */
public final class ReleasedOnce implements Invariant {
    private final Map<Integer, Estate> estates = new HashMap<>();
    private final Map<String, Map<Integer, Long>> live = new HashMap<>();
    private final Map<Integer, long[]> reserved = new HashMap<>();

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Amend amend) {
            estates.put(cell, new Estate(amend.charter()));
            int resources = amend.charter().resources().size();
            reserved.put(cell, Arrays.copyOf(reserved.getOrDefault(cell, new long[0]), resources));
        } else if (event instanceof Event.Admit admit) {
            Estate estate = requireNonNull(estates.get(cell));
            Map<Integer, Long> held = new HashMap<>();
            Holdings.of(admit, estate.charter())
                    .forEach((name, amount) -> held.put(estate.resourceIndex(name), amount));
            live.put(admit.id(), held);
            add(cell, held, 1);
        } else if (event instanceof Event.Release release) {
            Map<Integer, Long> held = live.remove(release.id());
            if (held == null) {
                throw new Violation(this, release.id() + " was released while it held nothing");
            }
            add(cell, held, -1);
        }
    }

    @Override
    public void committed(int cell, Applied applied) {
        LedgerView view = applied.books();
        long[] expected = requireNonNull(reserved.get(cell));
        for (int index = 0; index < Math.max(expected.length, view.reserved().length); index++) {
            if (view.reserved()[index] != expected[index] && !isExcused(view, index, expected)) {
                String name = view.estate().resource(index).name();
                throw new Violation(this, "the books of cell " + cell + " differ from its live admissions on " + name);
            }
        }
    }

    /** A bill outlives its lease. Events do not say which pool gave a site's cores, but none can have given more than all. */
    private static boolean isExcused(LedgerView view, int index, long[] expected) {
        Resource resource = view.estate().resource(index);
        long atItsSite = IntStream.range(0, expected.length)
                .filter(other -> view.estate().resource(other).kind() == Resource.Kind.COMPUTE
                        && view.estate().resource(other).from() == resource.from())
                .mapToLong(other -> expected[other])
                .sum();
        return resource.isBudget() || (resource.isPool() && view.reserved()[index] <= atItsSite);
    }

    private void add(int cell, Map<Integer, Long> held, int sign) {
        long[] totals = requireNonNull(reserved.get(cell));
        held.forEach((resource, amount) -> totals[resource] += sign * amount);
    }
}
