package dev.tollgate.admission;

import dev.tollgate.ledger.Claims;
import dev.tollgate.model.Decision;

/** A placement that counts against the room while its proofs of life and its loans are gathered. */
final class Booking {
    /** What becomes of bookings. */
    interface Listener {
        /** Nothing is missing any more. */
        void secured(Booking booking);

        /** It cannot be secured, because of this stock. */
        void failed(Booking booking, ResourceState stock);
    }

    final Attempt attempt;
    final Decision.Admission admission;
    final Claims claims;
    /** By claim: whether the cell holds it. */
    final boolean[] earmarked;
    /** Only probes from this stamp on count. */
    final long provenSince;

    /** The proofs and loans that have yet to come. */
    int missing;
    /** False once it is proposed or given up. */
    boolean open = true;

    Timeline.Timeout timeout = Timeline.Timeout.NONE;

    Booking(Attempt attempt, Decision.Admission admission, Claims claims, long provenSince) {
        this.attempt = attempt;
        this.admission = admission;
        this.claims = claims;
        this.provenSince = provenSince;
        earmarked = new boolean[claims.size()];
    }

    void gotOne(Listener listener) {
        if (--missing == 0 && open) {
            listener.secured(this);
        }
    }
}
