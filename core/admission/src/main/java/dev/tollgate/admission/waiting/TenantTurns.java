package dev.tollgate.admission.waiting;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Weight;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The tenants' part of a {@link Rank}. A tenant's load is the work that it would have running, over the query's value. It
 * counts for less with each round of turns in which the tenant has had none, so no tenant starves. Rounds count only while
 * somebody asks for one of its queries. Where tenants have weights, the {@link WeightedLine} orders them instead.
 */
final class TenantTurns implements RankedQueue.Ranking {
    private static final class Tenant {
        int queries;
        /** Of those, the ones that nobody asks for. */
        final Set<Attempt> aside = new HashSet<>();

        Set<Runnable> listeners = new LinkedHashSet<>();
        double lastTurn;
        double lastAsked;

        boolean asks() {
            return queries > aside.size();
        }
    }

    private final RunningQueries running;
    /** Those with a query that has waited and is still undecided. */
    private final Map<String, Tenant> tenants = new HashMap<>();
    /** A round is as many turns as there are such tenants that ask. */
    private double rounds;

    private int asking;

    private final WeightedLine weighted;
    /** By the name of a parent. */
    private final Map<String, Set<Runnable>> groupListeners = new HashMap<>();

    TenantTurns(RunningQueries running, Timeline time, TenantTree tree) {
        this.running = running;
        weighted = new WeightedLine(time, this::loadChanged);
        weighted.restart(tree);
    }

    WeightedLine weighted() {
        return weighted;
    }

    void takeUp(TenantTree tree) {
        weighted.restart(tree);
        tenants.forEach((name, tenant) -> {
            if (tenant.asks()) {
                weighted.setAsking(name, true);
            }
        });
    }

    void join(Attempt attempt) {
        tenants.computeIfAbsent(attempt.query.tenant(), name -> new Tenant());
        change(attempt, tenant -> tenant.queries++);
    }

    void setAside(Attempt attempt) {
        change(attempt, tenant -> tenant.aside.add(attempt));
    }

    void bringBack(Attempt attempt) {
        change(attempt, tenant -> tenant.aside.remove(attempt));
    }

    void hadTurn(Attempt attempt) {
        weighted.booked(attempt);
        Tenant tenant = tenants.get(attempt.query.tenant());
        if (tenant != null && tenant.asks()) {
            rounds += 1.0 / asking;
            tenant.lastTurn = rounds;
        }
    }

    void leave(Attempt attempt) {
        change(attempt, tenant -> {
            tenant.aside.remove(attempt);
            tenant.queries--;
        });
        tenants.computeIfPresent(attempt.query.tenant(), (name, tenant) -> tenant.queries == 0 ? null : tenant);
    }

    private void change(Attempt attempt, Consumer<Tenant> change) {
        Tenant tenant = tenants.get(attempt.query.tenant());
        if (tenant == null) {
            return;
        }
        boolean asked = tenant.asks();
        change.accept(tenant);
        if (asked && !tenant.asks()) {
            asking--;
            tenant.lastAsked = rounds;
        } else if (!asked && tenant.asks()) {
            asking++;
            tenant.lastTurn += rounds - tenant.lastAsked;
        }
        if (asked != tenant.asks()) {
            weighted.setAsking(attempt.query.tenant(), !asked);
            loadChanged(attempt.query.tenant());
        }
    }

    /** How many would wait if every tenant had as many in the line as this one's. */
    int crowdLike(Attempt attempt) {
        Tenant tenant = tenants.get(attempt.query.tenant());
        return tenant == null ? 0 : tenant.queries * tenants.size();
    }

    /** Follows each of the tenant's bookings and releases. */
    void loadChanged(String name) {
        Tenant tenant = tenants.get(name);
        if (tenant != null && !tenant.listeners.isEmpty()) {
            tenant.listeners.forEach(Runnable::run);
            tenant.listeners = new LinkedHashSet<>();
        }
        if (!groupListeners.isEmpty()) {
            for (Weight step : tree().weightsOf(name)) {
                Set<Runnable> listeners = step.group() ? groupListeners.remove(step.tenant()) : null;
                if (listeners != null) {
                    listeners.forEach(Runnable::run);
                }
            }
        }
    }

    boolean goesBefore(Attempt one, Attempt other) {
        return goesBefore(one, other.query.tenant(), rankOf(other));
    }

    boolean goesBefore(Attempt one, String otherTenant, Rank other) {
        if (tree().hasWeights()) {
            int order = weighted.seatOf(one.query.tenant()).compareTurn(weighted.seatOf(otherTenant));
            return (order != 0 ? order : Rank.of(one).compareTo(other.withLoad(0))) < 0;
        }
        Rank rank = one.query.tenant().equals(otherTenant) ? Rank.of(one).withLoad(other.load()) : rankOf(one);
        return rank.compareTo(other) < 0;
    }

    @Override
    public TenantTree tree() {
        return weighted.tree();
    }

    @Override
    public Rank rankAt(int depth, Attempt attempt) {
        return tree().hasWeights()
                ? Rank.of(attempt)
                        .withLoad(weighted.seatOf(attempt.query.tenant()).nextTurnAt(depth))
                : rankOf(attempt);
    }

    Rank rankOf(Attempt attempt) {
        Tenant tenant = tenants.get(attempt.query.tenant());
        double counted = (double) age() / WaitingRules.STEPS_PER_ROUND;
        double waited = tenant == null ? 1 : 1 + (tenant.asks() ? counted : tenant.lastAsked) - tenant.lastTurn;
        return Rank.of(attempt).withLoad(running.workWith(attempt) / (attempt.value * waited));
    }

    @Override
    public Set<Runnable> listenersOf(Weight step) {
        return step.group()
                ? groupListeners.computeIfAbsent(step.tenant(), name -> new LinkedHashSet<>())
                : Objects.requireNonNull(tenants.get(step.tenant())).listeners;
    }

    @Override
    public long age() {
        return (long) Math.ceil(rounds * WaitingRules.STEPS_PER_ROUND);
    }
}
