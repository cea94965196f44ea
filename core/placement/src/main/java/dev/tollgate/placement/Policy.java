package dev.tollgate.placement;

import dev.tollgate.model.Estate;

/** A way to price and place. */
@FunctionalInterface
public interface Policy {
    /** Fresh prices for a new leader of the cell. */
    Pricing start(Estate estate, int cell);
}
