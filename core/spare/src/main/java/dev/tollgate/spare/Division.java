package dev.tollgate.spare;

import dev.tollgate.model.TenantTree;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The part of one resource's spare that each tenant has by right: what it is lent of idle guarantees, and its
 * {@link FairPart} of the rest.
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

    /** A tenant that has queries here. */
    abstract static class Member {
        final String name;
        private long wanted;
        private boolean wantsMore;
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
            if (partsFollowWants()) {
                double equalPart = equalPart();
                wants().divide(spare, (name, lent, byWeight) -> {
                    Member member = members.get(name);
                    if (member != null) {
                        setPart(member, lent + byWeight + equalPart);
                    }
                });
            } else {
                wants = null;
                double equalPart = equalPart();
                members.values().forEach(member -> setPart(member, equalPart));
            }
        }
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
        if (!partsFollowWants()) {
            return equalPart();
        }
        double byWeight = tree.hasWeights() ? wants().partOf(member.name, wants().beyondLoans(divided)) : 0;
        return Math.min((double) member.wanted, wants().loanOf(member.name, divided) + byWeight) + equalPart();
    }

    private double equalPart() {
        return tree.hasWeights()
                ? 0
                : FairPart.of(partsFollowWants() ? wants().beyondLoans(divided) : divided, members.size());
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
