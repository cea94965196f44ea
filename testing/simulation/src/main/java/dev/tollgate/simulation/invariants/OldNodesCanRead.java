package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.replay.world.LeaderProcess;
import java.util.Set;

/** Until some cell has logged a higher feature level, nothing is logged or answered that the first release cannot read. */
public final class OldNodesCanRead implements Invariant {
    private static final Set<Class<?>> FIRST_RELEASE = Set.of(
            Entry.Admit.class,
            Entry.Reject.class,
            Entry.Read.class,
            Entry.Renew.class,
            Entry.Complete.class,
            Entry.Cancel.class,
            Entry.Tick.class,
            Entry.Barrier.class,
            Entry.Lent.class,
            Entry.Returned.class,
            Entry.LongestLease.class,
            Entry.Amend.class,
            Entry.Fence.class,
            Entry.Note.class,
            Answer.Recorded.class,
            Answer.Conflict.class,
            Answer.Pending.class,
            Answer.Unknown.class,
            Answer.Invalid.class,
            Answer.Gone.class,
            Answer.Overloaded.class,
            Answer.Unavailable.class,
            Answer.Quoted.class,
            Answer.Synced.class,
            Answer.Reported.class);

    private boolean raised;

    @Override
    public void recorded(int cell, Event event) {
        raised |= event instanceof Event.Amend amend && amend.charter().featureLevel() > FeatureLevel.ZERO;
    }

    @Override
    public void proposed(LeaderProcess leader, Batch batch) {
        batch.entries().forEach(this::check);
    }

    @Override
    public void answered(LeaderProcess leader, Request request, Answer answer, long askedAt) {
        check(answer);
    }

    private void check(Object written) {
        if (!raised && !FIRST_RELEASE.contains(written.getClass())) {
            throw new Violation(this, written + " was written at level zero");
        }
    }
}
