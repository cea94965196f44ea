package dev.tollgate.simulation.invariants;

import dev.tollgate.audit.DeadlineRules;
import dev.tollgate.audit.FullSpeed;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Speed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A floor is reserved, keeps to the query's terms, and is the least that its holder is told. Only rigid work is stopped. */
public final class FloorsAreKept implements Invariant {
    private static final double TOLERANCE = 1e-6;

    private final Map<Integer, List<Estate>> estatesByCell = new HashMap<>();
    private final Map<String, Event.Admit> admitted = new HashMap<>();

    @Override
    public void recorded(int cell, Event event) {
        List<Estate> estates = estatesByCell.computeIfAbsent(cell, absent -> new ArrayList<>());
        if (event instanceof Event.Amend amend) {
            estates.add(new Estate(amend.charter()));
        } else if (event instanceof Event.Admit admit) {
            admitted.put(admit.id(), admit);
            Placement placement = admit.decision().placement();
            List<String> faults = DeadlineRules.faults(estates, admit.query(), placement);
            if (!faults.isEmpty()) {
                throw new Violation(this, admit.id() + " is misplaced: " + faults);
            }
            FullSpeed needs = FullSpeed.of(admit.query(), placement);
            checkReserved(admit, needs.millicores(), placement.reserved().millicores());
            checkReserved(admit, needs.kbps(), placement.reserved().kbps());
        }
    }

    @Override
    public void toldSpeed(Speed speed, long askedAt) {
        Event.Admit admit = admitted.get(speed.id());
        if (admit == null) {
            throw new Violation(this, speed + " is for a query that was never admitted");
        }
        Placement placement = admit.decision().placement();
        if (!(speed.speed() >= placement.floor() && speed.speed() <= 1) || speed.floor() != placement.floor()) {
            throw new Violation(this, speed + " is not between the floor of " + placement.floor() + " and 1");
        }
        if (placement.rigid() && speed.speed() != 0 && speed.speed() != 1) {
            throw new Violation(this, speed + " would slow a query that cannot slow");
        }
        if (speed.stop() != null && (!placement.rigid() || speed.speed() != 0)) {
            throw new Violation(this, speed + " stops a query that may go on");
        }
        FullSpeed.of(admit.query(), placement).millicores().forEach((site, need) -> {
            // Cores are rounded to the nearest thousandth.
            if (speed.cores().getOrDefault(site, 0.0) * 1e3 + 1 < placement.floor() * need) {
                throw new Violation(this, speed + " gives less than the floor at " + site);
            }
        });
    }

    /** A need that is below the smallest doubles' precision counts as none. */
    private void checkReserved(Event.Admit admit, Map<String, Double> needs, Map<String, Long> reserved) {
        double floor = admit.decision().placement().floor();
        needs.forEach((resource, need) -> {
            if (reserved.getOrDefault(resource, 0L) + TOLERANCE < floor * need * (1 - TOLERANCE)) {
                throw new Violation(
                        this, admit.id() + " reserves " + reserved + " for " + needs + " at a floor of " + floor);
            }
        });
    }
}
