package dev.tollgate.simulation.invariants;

import dev.tollgate.audit.FullSpeed;
import dev.tollgate.model.Event;
import dev.tollgate.model.Placement;
import java.util.Map;

/**
 * A placement reserves all the named resources that its parts hold, whatever its floor, and no part holds a fraction of a
 * whole one. The other invariants go by what is reserved, so they rest on this.
 */
public final class ResourcesAreHeld implements Invariant {
    private static final double TOLERANCE = 1e-6;

    private final Capacities capacities;

    ResourcesAreHeld(Capacities capacities) {
        this.capacities = capacities;
    }

    @Override
    public void recorded(int cell, Event event) {
        if (!(event instanceof Event.Admit admit)) {
            return;
        }
        Placement placement = admit.decision().placement();
        Map<String, Long> reserved = placement.reserved().thousandths();
        FullSpeed.named(admit.query(), placement).forEach((name, held) -> {
            if (reserved.getOrDefault(name, 0L) < held * (1 - TOLERANCE)) {
                throw new Violation(this, admit.id() + " holds " + held + " of " + name + ", and reserves " + reserved);
            }
        });
        for (String name : capacities.estateOf(cell).topology().wholeResources()) {
            for (Placement.Part part : placement.parts()) {
                double held = part.share()
                        * admit.query().inputs().get(part.input()).resources().getOrDefault(name, 0.0);
                if (Math.abs(held - Math.rint(held)) > TOLERANCE) {
                    throw new Violation(this, admit.id() + " has a part with " + held + " " + name);
                }
            }
        }
    }
}
