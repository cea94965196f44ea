package dev.tollgate.simulation.faults;

import dev.tollgate.model.SpareNote;
import dev.tollgate.model.Speed;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.spare.sites.CellReservations;
import dev.tollgate.spare.sites.SpareMessage.Claims;

/** Where a bug can be planted in the sharing of spare. */
interface SpareTampering extends Tampering {
    SpareTampering NONE = new SpareTampering() {};

    default CellReservations reported(CellReservations report) {
        return report;
    }

    default Claims claimed(Claims claims) {
        return claims;
    }

    default SpareNote noted(SpareNote note) {
        return note;
    }

    default Speed told(Speed speed) {
        return speed;
    }
}
