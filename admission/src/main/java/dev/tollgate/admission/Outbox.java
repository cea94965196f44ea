package dev.tollgate.admission;

import dev.tollgate.ledger.Batch;
import java.util.List;

/** All that a leader does to the world. No call blocks, and none calls back into the leader. */
public interface Outbox {
    /**
     * Appends to the cell's log, in order. Each batch must come back through {@link Leader#applied}, in order, or else
     * the leader must be {@linkplain Leader#resign deposed}.
     */
    void propose(Batch batch);

    /** To that cell's leader. */
    void sendToCell(int cell, Message.News news);

    /** To an agent of that site. */
    void sendToSite(String site, Message.Probe probe);

    /** The one call that waits: it returns when all the tasks have run. They only compute, in any order or at once. */
    default void sideBySide(List<Runnable> tasks) {
        tasks.forEach(Runnable::run);
    }
}
