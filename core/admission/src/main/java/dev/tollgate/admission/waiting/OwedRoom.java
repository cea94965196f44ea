package dev.tollgate.admission.waiting;

import dev.tollgate.admission.Message.TenantUse;
import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.admission.waiting.Statements.Statement;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.LoanRule;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.KeptCores;
import dev.tollgate.model.Quota;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Resource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps room from tenants that hold their weighted part of a resource, while another that holds less waits for it.
 *
 * <p>The order of one cell's line is not enough for that. Small queries take each release before a larger one fits, and a
 * cell gives what it frees to its own waiters before any other cell hears of it. So cells tell the owner what their tenants
 * hold and want, and it tells each the others' sum. Like a hold, this is only a rule for planning.
 */
final class OwedRoom {
    private static final long RECOUNTED_EVERY = Timeline.SECOND / 4;

    /** On top of one waiter's need. It bounds what stands idle for a tenant that cannot use it, say for its low value. */
    private static final double MOST_KEPT_SHARE = 0.1;

    /** Of each resource, in a message and among those that are owed. */
    private static final int MOST_TENANTS = 64;

    /** For each count, over all resources. Past that, the resources take turns to have their {@link Holders} counted anew. */
    static final int MOST_HOLDERS_COUNTED = 2500;

    /** Those of a resource that nobody waits for are kept this long, since waiters come and go. */
    private static final long HOLDERS_KEPT = 20 * Timeline.SECOND;

    private record Owed(String tenant, double part, long heldElsewhere, long need) {}

    /** One resource, as it was last counted. What this cell's tenants hold is read afresh for each plan. */
    private record Count(
            Map<String, TenantUse> here,
            Map<String, TenantUse> elsewhere,
            Holders holders,
            long capacity,
            List<Owed> owed,
            Map<Integer, List<TenantUse>> newsByCell) {
        /** A tenant that gets all it wants has not reached its part. */
        boolean hasReachedItsPart(String tenant, long heldHere) {
            double part = holders.partOf(tenant, capacity);
            return part < holders.demandOf(tenant) && heldHere + heldIn(elsewhere, tenant) >= part;
        }
    }

    private final ResourceStates states;
    private final Timeline time;
    private final Statements statements;
    private final RunningQueries running;
    private final WeightedLine line;

    private final Map<Attempt, Claims> needs = new HashMap<>();
    private final Map<Integer, Map<String, TenantUse>> wants = new HashMap<>();
    private final Map<Integer, Count> counts = new TreeMap<>();
    private final Map<Integer, Holders> holdersOf = new HashMap<>();
    private long holdersLeftToCount;
    private long countedAt = Timeline.LONG_AGO;

    OwedRoom(LeaderContext context, Statements statements, RunningQueries running, WeightedLine line) {
        states = context.states();
        time = context.time();
        this.statements = statements;
        this.running = running;
        this.line = line;
    }

    void waits(Attempt attempt, Decision.Rejection refusal) {
        leaves(attempt);
        if (line.tree().hasWeights() && !refusal.reason().equals(Reasons.UNREACHABLE)) {
            Claims needed = Claims.NONE;
            for (Decision.Blocker blocker : refusal.blockedBy()) {
                ResourceState blocked = states.named(blocker.resource());
                // Work on spare reserves no cores or links, so room that is kept from others would not be its own.
                if (!blocked.resource().isBudget() && !(attempt.preemptible && hasSpare(blocked))) {
                    needed = needed.max(Claims.of(sharedPartOf(blocked), blocker.needed()));
                }
            }
            needs.put(attempt, needed);
            addWants(attempt.query.tenant(), needed, 1);
        }
    }

    private static boolean hasSpare(ResourceState state) {
        return state.rule == LoanRule.SITE_OR_LINK && state.resource().kind() != Resource.Kind.NAMED;
    }

    /** Guaranteed cores are no part of what is shared, neither at their site nor in an ancestor's quota. */
    private int sharedPartOf(ResourceState state) {
        String name = state.resource().name();
        if (Quota.of(name) == Quota.CORES) {
            int rest = states.estate().resourceIndex(KeptCores.restOf(name.substring(name.indexOf(':') + 1)));
            return rest != Estate.NONE
                            && states.estate().isOpen(rest)
                            && !states.estate().isLifted(rest)
                    ? rest
                    : state.index;
        }
        List<ResourceState> pools = states.poolsOf(state);
        return pools.isEmpty() ? state.index : pools.get(0).index;
    }

    void leaves(Attempt attempt) {
        Claims needed = needs.isEmpty() ? null : needs.remove(attempt);
        if (needed != null) {
            addWants(attempt.query.tenant(), needed, -1);
        }
    }

    private void addWants(String tenant, Claims needed, int sign) {
        for (int resource : needed.resources()) {
            Map<String, TenantUse> byTenant = wants.computeIfAbsent(resource, absent -> new HashMap<>());
            if (byTenant.merge(
                                    tenant,
                                    new TenantUse(tenant, 0, sign * needed.amountOf(resource), sign),
                                    TenantUse::plus)
                            .waiting()
                    == 0) {
                byTenant.remove(tenant);
            }
            wants.remove(resource, Map.of());
        }
    }

    /** What the query must be planned around. */
    Claims keptFrom(Attempt attempt) {
        if (counts.isEmpty()) {
            return Claims.NONE;
        }
        int[] resources = counts.keySet().stream().mapToInt(Integer::intValue).toArray();
        return new Claims(resources, new long[resources.length])
                .map((resource, none) -> keptFrom(attempt, states.get(resource)));
    }

    long keptFrom(Attempt attempt, ResourceState state) {
        Count count = counts.isEmpty() ? null : counts.get(state.index);
        String tenant = attempt.query.tenant();
        if (count == null || !count.hasReachedItsPart(tenant, running.heldBy(tenant, state.index))) {
            return 0;
        }
        long kept = 0;
        for (Owed other : count.owed) {
            double lacks = other.part - other.heldElsewhere - running.heldBy(other.tenant, state.index);
            // Within a cell, turns know the past too, and so are fairer where few queries fit at once.
            if (2 * lacks >= other.need && !line.isAheadHere(tenant, other.tenant)) {
                kept = Math.max(kept, Math.max(other.need, (long)
                        Math.min(lacks, other.need + MOST_KEPT_SHARE * state.capacity())));
            }
        }
        return Math.min(kept, state.free());
    }

    /** Those for which a query waits, here or in another cell. */
    Set<Integer> resources() {
        return counts.keySet();
    }

    /** A borrower's own uses, or from the owner those of all cells but that one. */
    @Nullable
    List<TenantUse> usesFor(int cell, ResourceState state) {
        Count count = counts.get(state.index);
        return count == null
                ? null
                : count.newsByCell.computeIfAbsent(
                        cell,
                        absent -> sum(count.here, state.owned ? statedBut(cell, state) : Map.of()).values().stream()
                                .sorted(Comparator.comparingLong(use -> -use.held() - use.wanted()))
                                .limit(MOST_TENANTS)
                                .toList());
    }

    void sweep() {
        if (!line.tree().hasWeights()) {
            counts.clear();
            holdersOf.clear();
        } else if (time.now() >= countedAt + RECOUNTED_EVERY) {
            countedAt = time.now();
            counts.clear();
            Set<Integer> resources = new TreeSet<>(wants.keySet());
            resources.addAll(statements.resources());
            holdersOf
                    .values()
                    .removeIf(holders -> !holders.isOf(line.tree()) || countedAt - holders.countedAt > HOLDERS_KEPT);
            holdersLeftToCount = Math.min(0, holdersLeftToCount) + MOST_HOLDERS_COUNTED;
            resources.stream()
                    .sorted(Comparator.comparingLong(this::holdersCountedAt))
                    .forEachOrdered(resource -> recount(states.get(resource)));
        }
    }

    private void recount(ResourceState state) {
        Map<String, TenantUse> elsewhere = statedBut(Estate.NONE, state);
        Map<String, TenantUse> here = new HashMap<>(wants.getOrDefault(state.index, Map.of()));
        if (here.isEmpty() && elsewhere.values().stream().noneMatch(use -> use.waiting() > 0)) {
            return;
        }
        Holders holders = holdersOf(state.index);
        Set<String> followed = new HashSet<>(holders.largest());
        followed.addAll(here.keySet());
        followed.addAll(elsewhere.keySet());
        for (String tenant : followed) {
            long held = running.heldBy(tenant, state.index);
            if (held > 0) {
                here.merge(tenant, new TenantUse(tenant, held, 0, 0), TenantUse::plus);
            }
        }
        Map<String, TenantUse> all = sum(here, elsewhere);
        Map<String, Long> demands = new HashMap<>();
        all.forEach((tenant, use) -> demands.put(tenant, use.held() + use.wanted()));
        holders.follow(demands, running, state.index);
        List<Owed> owed = new ArrayList<>();
        for (TenantUse use : all.values()) {
            if (use.waiting() > 0) {
                double part = holders.partOf(use.tenant(), state.capacity());
                owed.add(new Owed(use.tenant(), part, heldIn(elsewhere, use.tenant()), use.wanted() / use.waiting()));
            }
        }
        owed.sort(Comparator.comparingDouble(one -> heldIn(all, one.tenant) - one.part));
        List<Owed> mostOwed = owed.subList(0, Math.min(MOST_TENANTS, owed.size()));
        counts.put(state.index, new Count(here, elsewhere, holders, state.capacity(), mostOwed, new HashMap<>()));
    }

    private long holdersCountedAt(int resource) {
        Holders holders = holdersOf.get(resource);
        return holders == null ? Timeline.LONG_AGO : holders.countedAt;
    }

    private Holders holdersOf(int resource) {
        Holders holders = holdersOf.get(resource);
        if (holders == null || holdersLeftToCount > 0) {
            holders = new Holders(running, resource, line.tree(), MOST_TENANTS, countedAt);
            holdersOf.put(resource, holders);
            holdersLeftToCount -= holders.size();
        }
        return holders;
    }

    private Map<String, TenantUse> statedBut(int cell, ResourceState state) {
        Map<String, TenantUse> uses = new HashMap<>();
        for (Statement statement : statements.about(state)) {
            if (statement.cell() != cell && statement.said().uses() != null) {
                statement.said().uses().forEach(use -> uses.merge(use.tenant(), use, TenantUse::plus));
            }
        }
        return uses;
    }

    private static Map<String, TenantUse> sum(Map<String, TenantUse> one, Map<String, TenantUse> other) {
        Map<String, TenantUse> both = new HashMap<>(one);
        other.forEach((tenant, use) -> both.merge(tenant, use, TenantUse::plus));
        return both;
    }

    private static long heldIn(Map<String, TenantUse> uses, String tenant) {
        TenantUse use = uses.get(tenant);
        return use == null ? 0 : use.held();
    }
}
