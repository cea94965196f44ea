package dev.tollgate.spare;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.TenantTree;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The part of one resource's spare that each tenant has by right: what it is lent of idle guarantees, and its
 * {@link FairPart} of the rest. Its running rigid work counts against that.
 *
 * <p>Any query that joins or leaves can change every tenant's part, and an agent cannot visit thousands of tenants for each.
 * So once it is told of {@link #tick}s, it divides only as often as its allowance of visits pays for. In between, a tenant
 * that wants more has its own part worked out, and all parts shrink with the spare.
 */
final class Division<M extends Division.Member> {
    /** So a few tenants are divided among at every change. */
    private static final int LEAST_VISITS_A_TICK = 256;

    /** A query is heard of once in so many ticks, so any number of tenants cost at most one visit for each claim. */
    private static final int MOST_TICKS_APART = 5;

    private static final int MOST_CORRECTIONS = 5;

    /** A tenant that has queries here. */
    abstract static class Member {
        final String name;
        private long wanted;
        private long rigid;
        private boolean wantsMore;
        /** While a division is made: what it is lent and has by weight. */
        private double divided;

        private double part;

        Member(String name) {
            this.name = name;
        }

        /** As of the last division. */
        final double part() {
            return part;
        }

        abstract void followPart();
    }

    private final Map<String, M> members = new HashMap<>();
    private TenantTree tree = TenantTree.EMPTY;
    private Map<String, Long> idleGuarantees = Map.of();
    /** Null until a division needs it. */
    private @Nullable WantTree wants;

    private boolean changed;
    /** The spare that the parts are of. */
    private long divided;

    /** What running rigid work takes. It is no part of the spare. */
    private long rigid;
    /** What the last division shared out by loans and weights: the spare, and the rigid work that the parts cover. */
    private long supply;

    private double equalPart;

    private boolean paced;
    private long visitsAllowed;
    private long visits;

    TenantTree tree() {
        return tree;
    }

    Map<String, Long> idleGuarantees() {
        return idleGuarantees;
    }

    /** How many tenants it has visited in all. */
    long visits() {
        return visits;
    }

    void setTenants(TenantTree latest) {
        if (tree != latest) {
            tree = latest;
            wants = null;
            changed = true;
        }
    }

    void setIdleGuarantees(Map<String, Long> latest) {
        if (!idleGuarantees.equals(latest)) {
            if (wants != null) {
                for (String tenant : idleGuarantees.keySet()) {
                    wants.setIdle(tenant, latest.getOrDefault(tenant, 0L));
                }
                latest.forEach(wants::setIdle);
            }
            changed = true;
        }
        idleGuarantees = latest;
    }

    M member(String tenant, Function<String, M> newcomer) {
        changed |= !members.containsKey(tenant);
        return members.computeIfAbsent(tenant, newcomer);
    }

    void remove(Member member) {
        members.remove(member.name);
        changed = true;
    }

    void addWanted(Member member, long amount) {
        member.wanted += amount;
        member.wantsMore |= amount > 0;
        changed |= partsFollowWants();
        if (wants != null) {
            wants.addWanted(member.name, amount);
        }
    }

    /** The member's rigid work has started to take that much, or has stopped if it is negative. */
    void addRigid(Member member, long amount) {
        rigid += amount;
        member.rigid += amount;
        changed = true;
        if (amount > 0) {
            setPart(member, Math.max(0, member.part - (double) amount));
        }
    }

    void tick() {
        paced = true;
        long earned = Math.max(LEAST_VISITS_A_TICK, (size() + MOST_TICKS_APART - 1) / MOST_TICKS_APART);
        visitsAllowed = Math.min(visitsAllowed + earned, 2L * Math.max(LEAST_VISITS_A_TICK, size()));
    }

    /** Divides if anything has changed and the allowance pays for it. */
    void review(long spare) {
        if ((changed || divided != spare) && (!paced || visitsAllowed >= size())) {
            visitsAllowed -= paced ? size() : 0;
            visits += size();
            changed = false;
            divided = spare;
            supply = spare;
            double taken = partsFollowWants() ? divideWithinSpare() : 0;
            wants = partsFollowWants() ? wants : null;
            double cut = taken > spare ? (double) spare / taken : 1;
            equalPart = tree.hasWeights() ? 0 : FairPart.of(Math.max(0, spare - Math.round(taken)), members.size());
            for (Member member : members.values()) {
                setPart(member, cut * Math.max(0, member.divided + equalPart - (double) member.rigid));
                member.divided = 0;
            }
        }
    }

    /**
     * Rigid work beyond its tenant's part cannot be taken back, so the others must divide less. This closes in on how much.
     * Returns what {@link #divide} did.
     */
    private double divideWithinSpare() {
        double takenAtMost = divide(divided + rigid);
        if (rigid == 0 || takenAtMost <= (double) divided + 1) {
            return takenAtMost;
        }
        long most = supply;
        long least = divided;
        double taken = divide(least);
        double takenAtLeast = taken;
        for (int step = 0; step < MOST_CORRECTIONS && Math.abs(taken - (double) divided) > 1; step++) {
            double between = ((double) divided - takenAtLeast) / (takenAtMost - takenAtLeast);
            taken = divide(least + Math.round(between * (double) (most - least)));
            if (taken > divided) {
                most = supply;
                takenAtMost = taken;
            } else {
                least = supply;
                takenAtLeast = taken;
            }
        }
        return taken;
    }

    /** Returns how much of the spare the members get, after what their rigid work has taken. */
    private double divide(long amount) {
        supply = amount;
        double[] taken = {0};
        wants().divide(amount, (name, part) -> {
            Member member = requireNonNull(members.get(name));
            member.divided = part;
            taken[0] += Math.max(0, part - (double) member.rigid);
        });
        return taken[0];
    }

    /** The member's part of that much spare. Old parts of more spare would give away what has been reserved since. */
    double partOf(Member member, long spare) {
        review(spare);
        if (changed && member.wantsMore) {
            setPart(member, estimate(member));
        }
        return spare < divided ? member.part * (double) spare / (double) divided : member.part;
    }

    private static void setPart(Member member, double part) {
        member.wantsMore = false;
        if (member.part != part) {
            member.part = part;
            member.followPart();
        }
    }

    private double estimate(Member member) {
        double part = 0;
        if (partsFollowWants()) {
            double byWeight = tree.hasWeights() ? wants().partOf(member.name, wants().beyondLoans(supply)) : 0;
            part = Math.min((double) member.wanted, wants().loanOf(member.name, supply) + byWeight);
        }
        return Math.min((double) divided, Math.max(0, part + equalPart - (double) member.rigid));
    }

    private int size() {
        return members.size() + idleGuarantees.size();
    }

    /** If so, each query that joins or leaves changes the tenants' parts. */
    private boolean partsFollowWants() {
        return tree.hasWeights() || !idleGuarantees.isEmpty();
    }

    private WantTree wants() {
        if (wants == null) {
            WantTree fresh = new WantTree(tree);
            for (Member member : members.values()) {
                fresh.addWanted(member.name, member.wanted);
            }
            idleGuarantees.forEach(fresh::setIdle);
            wants = fresh;
        }
        return wants;
    }
}
