package dev.tollgate.admission.requests;

import dev.tollgate.admission.loans.CellLoans;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Peer;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.Terms;
import dev.tollgate.model.Decision;
import dev.tollgate.model.GroupRound;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The members of each group that a round's answer may have to name: those that rest on a term which is running short, or
 * pass a site that is down. In a large estate something is always down, and a look at every member in every round would cost
 * as much as there are leases. So a group is looked through only when more is wrong than before, and otherwise only what it adds.
 */
final class Suspects {
    /** A term with this much left covers any member, with room for the holder's clock. */
    static final long LONG_ENOUGH = (GroupRound.LONGEST_LEASE_S + 1) * Timeline.SECOND;

    private final LeaderContext context;
    private final ResourceStates states;
    private final CellLoans loans;
    private final DownResources down;

    private final Map<String, Map<String, Decision.Admission>> byGroup = new HashMap<>();

    // What was wrong at the last look, and whose terms each resource needed.
    private BitSet shortOwners = new BitSet();
    private Set<String> downSites = Set.of();
    private List<Object> termOwners = List.of();

    Suspects(LeaderContext context, CellLoans loans, DownResources down) {
        this.context = context;
        this.loans = loans;
        this.down = down;
        states = context.states();
    }

    /** Whether {@link #of} needs an outcome that lists all the group's members. */
    boolean mustSeeAllOf(String group) {
        review();
        return isAnythingWrong() && !byGroup.containsKey(group);
    }

    /** It must be given each of the group's outcomes, in order, unless it must see all members and that lists only some. */
    Collection<Decision.Admission> of(String group, GroupRound round, Outcome.GroupRenewed renewed) {
        review();
        Map<String, Decision.Admission> known = byGroup.remove(group);
        if (!isAnythingWrong()) {
            return List.of();
        }
        Map<String, Decision.Admission> byId = known == null || renewed.listsAll() ? new LinkedHashMap<>() : known;
        if (!byId.isEmpty()) {
            round.drop().forEach(byId::remove);
            renewed.gone().forEach(byId::remove);
            byId.values().removeIf(member -> !isSuspect(member));
        }
        for (Decision.Admission member : renewed.members()) {
            if (isSuspect(member)) {
                byId.put(member.id(), member);
            }
        }
        byGroup.put(group, byId);
        return byId.values();
    }

    void forget(String group) {
        byGroup.remove(group);
    }

    private boolean isAnythingWrong() {
        return !shortOwners.isEmpty() || !downSites.isEmpty();
    }

    private boolean isSuspect(Decision.Admission member) {
        return down.isSuspect(member.placement()) || (!shortOwners.isEmpty() && restsOnAShortTerm(member.id()));
    }

    private boolean restsOnAShortTerm(String id) {
        HeldLease lease = context.leases().find(id);
        for (int resource : lease == null ? new int[0] : lease.claims().resources()) {
            for (int owner : states.termOwnersOf(resource)) {
                if (shortOwners.get(owner)) {
                    return true;
                }
            }
        }
        return false;
    }

    private void review() {
        BitSet owners = new BitSet();
        boolean isWorse = !downSites.containsAll(down.suspects());
        for (Peer peer : context.peers().all()) {
            if (loans.from(peer.cell).termEndsAt() - context.time().now() < LONG_ENOUGH) {
                owners.set(peer.cell);
                isWorse |= !shortOwners.get(peer.cell);
            }
        }
        Terms terms = states.ledger().loans().terms();
        List<Object> needed = List.of(terms.heirs(), terms.cosigners(), terms.signers(), terms.kept());
        if (isWorse || !needed.equals(termOwners)) {
            byGroup.clear();
        }
        shortOwners = owners;
        downSites = down.suspects();
        termOwners = needed;
    }
}
