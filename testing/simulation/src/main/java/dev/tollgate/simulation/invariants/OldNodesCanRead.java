package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.TermRequest;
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
            Entry$DigestOldEvents Entry$BilledUntil Entry$FormerOwnerHolds Entry$SignOver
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
        raised |= event instanceof Event.Amend amend && amend.charter().featureLevel() > FeatureLevel.LAST_RELEASE;
    }

    @Override
    public void proposed(LeaderProcess leader, Batch batch) {
        for (Entry entry : batch.entries()) {
            check(entry);
            // The last release would skip the field, and so book the admission differently.
            if (!raised
                    && entry instanceof Entry.Admit admit
                    && (admit.query().finishWithinS() != null
                            || admit.query().canSlow() != null
                            || admit.decision().placement().paced())) {
                throw new Violation(this, admit.query().id() + " has a deadline before the feature level rose");
            }
        }
    }

    @Override
    public void answered(LeaderProcess leader, Request request, Answer answer, long askedAt) {
        check(answer);
    }

    @Override
    public void received(LeaderProcess leader, Message message) {
        check(message);
        if (!raised && message instanceof Message.Echo echo && echo.behind() != null) {
            throw new Violation(this, "a probe went on a tour before the feature level rose");
        }
        if (!raised && message instanceof Message.Echo echo && echo.findings() != null) {
            throw new Violation(this, "a hub was asked before the feature level rose");
        }
        if (!raised && message instanceof Message.Echo echo && echo.ticket() != null) {
            throw new Violation(this, "an agent probed early before the feature level rose");
        }
        if (!raised && message instanceof Message.Gossip gossip && gossip.awaited() != null) {
            throw new Violation(this, "cell " + gossip.cell() + " told of its waiters before the feature level rose");
        }
        if (!raised && message instanceof Message.Gossip gossip && leavesSomethingOut(gossip)) {
            throw new Violation(this, "cell " + gossip.cell() + " sent sparse gossip before the feature level rose");
        }
    }

    private static boolean leavesSomethingOut(Message.Gossip gossip) {
        TermRequest term = gossip.asBorrower().term();
        return gossip.since() != null || (term != null && term.impliesShares());
    }

    private void check(Object written) {
        Class<?> type = written.getClass();
        if (!raised && seen.add(type) && !known.contains(type.getName().replace(type.getPackageName() + ".", ""))) {
            throw new Violation(this, written + " was written before the feature level rose");
        }
    }
}
