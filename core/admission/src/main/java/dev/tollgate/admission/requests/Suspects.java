package dev.tollgate.admission.requests;

import dev.tollgate.admission.loans.CellLoans;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Peer;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.Terms;
import dev.tollgate.model.GroupRound;
import dev.tollgate.model.Placement;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The members of each group that a round's answer may have to name: those that rest on a term which is running short, or
 * need a site or link that is down. In a large estate something is always down, and a look at every member in every round would cost
 * as much as there are leases. So a group is looked through only when more is wrong than before, and otherwise only what it adds.
 *
 * <p>What a member needs is in its placement, which is slow to unpack. A look through all of them would hold up a large cell for
 * seconds, just when a site is lost. So it is spread over sweeps. Short terms bound a promise, and are always found at once.
 */
final class Suspects {
    /** A term with this much left covers any member, with room for the holder's clock. */
    static final long LONG_ENOUGH = (GroupRound.LONGEST_LEASE_S + 1) * Timeline.SECOND;

    /** They take about a twentieth of a sweep. */
    static final int LOOKS_IN_A_SWEEP = 1000;

    private record Struck(Placement placement, List<String> down) {}

    /** One group's suspects, by ID. */
    final class OfGroup {
        private final Set<String> onShortTerms = new LinkedHashSet<>();
        private final Map<String, Struck> struck = new LinkedHashMap<>();
        /** Those that may need something that is down, and have yet to be looked at. */
        private final Map<String, Outcome.Member> unseen = new LinkedHashMap<>();

        private boolean isOutdated;
        private BitSet ownersSeen = shortOwners;
        private DownResources downSeen = down;

        Set<String> onShortTerms() {
            return onShortTerms;
        }

        /** A copy. */
        Map<String, List<String>> down() {
            Map<String, List<String>> byId = new LinkedHashMap<>(2 * struck.size());
            struck.forEach((id, member) -> byId.put(id, member.down));
            return byId;
        }

        private void remove(List<String> ids) {
            if (!onShortTerms.isEmpty() || !struck.isEmpty() || !unseen.isEmpty()) {
                ids.forEach(unseen::remove);
                ids.forEach(onShortTerms::remove);
                ids.forEach(struck::remove);
            }
        }

        private void takeUpRecoveries() {
            if (!ownersSeen.equals(shortOwners)) {
                ownersSeen = shortOwners;
                onShortTerms.removeIf(id -> !restsOnAShortTerm(id));
            }
            if (!downSeen.equals(down)) {
                downSeen = down;
                struck.replaceAll((id, member) -> new Struck(member.placement, down.in(member.placement)));
                struck.values().removeIf(member -> member.down.isEmpty());
            }
        }

        /** Those that were known to be struck stay so meanwhile, or their holders would hear of a recovery. */
        private void takeAll(List<Outcome.Member> members) {
            takeUpRecoveries();
            Map<String, Struck> before = new HashMap<>(struck);
            isOutdated = false;
            onShortTerms.clear();
            struck.clear();
            unseen.clear();
            for (Outcome.Member member : members) {
                checkTerms(member);
                Struck known = before.get(member.id());
                if (known != null) {
                    struck.put(member.id(), known);
                } else if (!down.isEmpty()) {
                    unseen.put(member.id(), member);
                }
            }
        }

        private void takeAdded(Outcome.Member member) {
            checkTerms(member);
            look(member);
        }

        private void checkTerms(Outcome.Member member) {
            if (!shortOwners.isEmpty() && restsOnAShortTerm(member.id())) {
                onShortTerms.add(member.id());
            }
        }

        private void lookAtSome() {
            if (!unseen.isEmpty()) {
                takeUpRecoveries();
            }
            for (var members = unseen.values().iterator(); looksLeft > 0 && members.hasNext(); looksLeft--) {
                look(members.next());
                members.remove();
            }
        }

        private void look(Outcome.Member member) {
            if (down.isEmpty()) {
                return;
            }
            Placement placement = member.placement().get();
            List<String> needed = down.in(placement);
            if (!needed.isEmpty()) {
                struck.put(member.id(), new Struck(placement, needed));
            }
        }
    }

    private final LeaderContext context;
    private final ResourceStates states;
    private final CellLoans loans;
    private final Supplier<DownResources> downNow;
    private final Map<String, OfGroup> byGroup = new LinkedHashMap<>();
    private int looksLeft = LOOKS_IN_A_SWEEP;

    // What was wrong at the last look, and whose terms each resource needed.
    private BitSet shortOwners = new BitSet();
    private DownResources down = DownResources.NONE;
    private List<Object> termOwners = List.of();

    Suspects(LeaderContext context, CellLoans loans, Supplier<DownResources> downNow) {
        this.context = context;
        this.loans = loans;
        this.downNow = downNow;
        states = context.states();
    }

    /** Whether {@link #of} needs an outcome that lists all the group's members. */
    boolean mustSeeAllOf(String group) {
        review();
        OfGroup known = byGroup.get(group);
        return isAnythingWrong() && (known == null || known.isOutdated);
    }

    /** It must be given each of the group's outcomes, in order, unless it must see all members and that lists only some. */
    OfGroup of(String group, GroupRound round, Outcome.GroupRenewed renewed) {
        review();
        OfGroup known = byGroup.remove(group);
        if (!isAnythingWrong()) {
            return new OfGroup();
        }
        OfGroup suspects = known == null ? new OfGroup() : known;
        suspects.remove(round.drop());
        suspects.remove(renewed.gone());
        if (renewed.listsAll()) {
            suspects.takeAll(renewed.members());
        } else {
            suspects.takeUpRecoveries();
            renewed.members().forEach(suspects::takeAdded);
        }
        suspects.lookAtSome();
        byGroup.put(group, suspects);
        return suspects;
    }

    /** Those that were renewed longest ago are first, since their next rounds are. */
    void sweep() {
        if (!byGroup.isEmpty()) {
            review();
            byGroup.values().forEach(OfGroup::lookAtSome);
        }
        looksLeft = LOOKS_IN_A_SWEEP;
    }

    void forget(String group) {
        byGroup.remove(group);
    }

    private boolean isAnythingWrong() {
        return !shortOwners.isEmpty() || !down.isEmpty();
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
        boolean isWorse = !down.includes(downNow.get());
        for (Peer peer : context.peers().all()) {
            if (loans.from(peer.cell).termEndsAt() - context.time().now() < LONG_ENOUGH) {
                owners.set(peer.cell);
                isWorse |= !shortOwners.get(peer.cell);
            }
        }
        Terms terms = states.ledger().loans().terms();
        List<Object> needed = List.of(terms.heirs(), terms.cosigners(), terms.signers(), terms.kept());
        if (isWorse || !needed.equals(termOwners)) {
            byGroup.values().forEach(group -> group.isOutdated = true);
        }
        shortOwners = owners;
        down = downNow.get();
        termOwners = needed;
    }
}
