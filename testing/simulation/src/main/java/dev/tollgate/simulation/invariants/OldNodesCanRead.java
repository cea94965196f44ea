package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Batch;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.replay.world.LeaderProcess;
import java.util.HashSet;
import java.util.Set;

/** Until some cell has logged a higher feature level, nothing is logged, sent or answered that the last release cannot read. */
public final class OldNodesCanRead implements Invariant {
    /** By name, since this release need not keep them all. */
    private static final Set<String> LAST_RELEASE = Set.of("""
            Entry$Admit Entry$Reject Entry$Read Entry$Renew Entry$Complete Entry$Cancel Entry$Tick Entry$Barrier
            Entry$Problems Entry$Lent Entry$Returned Entry$LongestLease Entry$GrantTerm Entry$WriteOff Entry$WrittenOff
            Entry$TermOver Entry$Pin Entry$OpenShares Entry$Amend Entry$Fence Entry$Seen Entry$WentBack Entry$Settle
            Entry$Withhold Entry$Note Entry$Resume Entry$HoldTerm Entry$KeepLoan Entry$PassOn Entry$Cosign Entry$Drained
            Entry$Vacated Entry$DayBegun Entry$StopLifted Entry$DateProven
            Answer$Recorded Answer$Conflict Answer$Pending Answer$Unknown Answer$Invalid Answer$Gone Answer$Overloaded
            Answer$Unavailable Answer$Misdirected Answer$Quoted Answer$Synced Answer$Waiting Answer$Listed Answer$Day
            Answer$Asked Answer$Reported
            Message$Probe Message$Crossing Message$Echo Message$Gossip""".split("\\s+"));

    private final Set<Class<?>> seen = new HashSet<>();
    private final Set<String> known;
    private boolean raised;

    public OldNodesCanRead() {
        this(LAST_RELEASE);
    }

    OldNodesCanRead(Set<String> known) {
        this.known = known;
    }

    @Override
    public void recorded(int cell, Event event) {
        raised |= event instanceof Event.Amend amend && amend.charter().featureLevel() > FeatureLevel.THREE;
    }

    @Override
    public void proposed(LeaderProcess leader, Batch batch) {
        batch.entries().forEach(this::check);
    }

    @Override
    public void answered(LeaderProcess leader, Request request, Answer answer, long askedAt) {
        check(answer);
    }

    @Override
    public void received(LeaderProcess leader, Message message) {
        check(message);
    }

    private void check(Object written) {
        Class<?> type = written.getClass();
        if (!raised && seen.add(type) && !known.contains(type.getName().replace(type.getPackageName() + ".", ""))) {
            throw new Violation(this, written + " was written before the feature level rose");
        }
    }
}
