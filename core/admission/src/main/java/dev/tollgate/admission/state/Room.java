package dev.tollgate.admission.state;

import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.ledger.LoanRule;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Guarantees;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Tenant;
import dev.tollgate.placement.AvailableCapacity;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The resources as a planner sees them. A plan often supposes that some claims have ended. It does so through an
 * {@link Overlay}, so planning never changes the leader's state, and several threads can plan at once.
 */
public interface Room extends AvailableCapacity {
    /** What is committed. */
    LedgerView ledger();

    int count();

    ResourceState get(int resource);

    /** The shared one first. There are none unless it is a site with guarantees. */
    List<ResourceState> poolsOf(ResourceState site);

    SpareDemand spareDemand();

    /** This room without what a plan supposes. */
    default Room live() {
        return this;
    }

    default Estate estate() {
        return ledger().estate();
    }

    default ResourceState named(String resource) {
        return get(estate().resourceIndex(resource));
    }

    /** What neither reservations nor rigid preemptible work take. Room that is held or guaranteed, but idle, is spare too. */
    default long spareToShare(int resource, @Nullable String replaced) {
        return Math.max(
                0,
                capacity(resource)
                        - used(resource)
                        + get(resource).held()
                        - spareDemand().rigidWithout(replaced, resource));
    }

    /** By tenant, the largest amounts of guaranteed millicores that nobody has reserved. There are none unless it is a site. */
    default Map<String, Long> idleGuarantees(int resource, int most) {
        Comparator<ResourceState> leastFirst = Comparator.comparingLong(ResourceState::idle)
                .thenComparing(pool -> pool.resource().name(), Comparator.reverseOrder());
        PriorityQueue<ResourceState> largest = new PriorityQueue<>(leastFirst);
        for (ResourceState pool : poolsOf(get(resource))) {
            if (pool.idle() > 0
                    && pool.rule == LoanRule.GUARANTEE
                    && (largest.size() < most || leastFirst.compare(pool, largest.element()) > 0)) {
                largest.add(pool);
                if (largest.size() > most) {
                    largest.remove();
                }
            }
        }
        Map<String, Long> idle = new HashMap<>();
        largest.forEach(pool -> idle.put(Guarantees.tenantOf(pool.resource().name()), pool.idle()));
        return idle;
    }

    /** The site's {@link Overdraft}, by what is said to be in use. */
    default long overdraftOf(ResourceState site) {
        long uncovered = site.used();
        List<ResourceState> pools = poolsOf(site);
        for (int place = 0; uncovered > 0 && place < pools.size(); place++) {
            ResourceState pool = pools.get(place);
            uncovered -= Math.min(pool.capacity(), pool.used());
        }
        return Math.max(0, uncovered);
    }

    /** As if those claims had been released. */
    default Room without(Claims claims) {
        return Overlay.of(this, claims, ResourceState::copyWithout);
    }

    /** As if that much of each resource had been released. Only those that a plan reads are asked about. */
    default Room without(ToLongFunction<ResourceState> released) {
        return Overlay.lazy(this, state -> state.copyWithout(released.applyAsLong(state)));
    }

    /** As if those amounts were taken too. */
    default Room with(Claims claims) {
        return Overlay.of(this, claims, (state, amount) -> state.copyWithout(-amount));
    }

    /** As if at least those amounts were free. */
    default Room withAtLeast(Claims claims) {
        return Overlay.of(this, claims, (state, amount) -> state.copyWithRoom(amount, false));
    }

    /** As if just those resources answered. */
    default Room reaching(Predicate<ResourceState> answers) {
        return Overlay.reaching(this, answers);
    }

    /** As if no more of those resources could be borrowed or recalled. */
    default Room withoutLoansOf(Predicate<ResourceState> stuck) {
        return Overlay.lazy(this, state -> stuck.test(state) ? state.copyWithSilentOwner() : state);
    }

    /** As if nothing ran, and of sites and links only those amounts were free. */
    default Room withOnly(Claims claims) {
        return Overlay.only(this, claims);
    }

    @Override
    default long capacity(int resource) {
        return get(resource).capacity();
    }

    @Override
    default long used(int resource) {
        return get(resource).used();
    }

    @Override
    default long ownUse(int resource) {
        ResourceState state = get(resource);
        return state.need() + (state.owned ? state.held() : 0);
    }

    @Override
    default long aboveFloors(int resource) {
        return spareDemand().total(resource);
    }

    @Override
    default long free(int resource) {
        return get(resource).free();
    }

    @Override
    default boolean reachable(int resource) {
        return get(resource).reachable();
    }

    /** The part of the resource that this tenant can never have. */
    default long guaranteedToOthers(int resource, Tenant tenant) {
        List<ResourceState> pools = poolsOf(get(resource));
        if (pools.isEmpty()) {
            return 0;
        }
        Resource site = get(resource).resource();
        long own = tenant.poolsAt(site.name()).stream()
                .mapToLong(pool -> named(pool).resource().capacity())
                .sum();
        long guaranteed = site.capacity() > 0
                ? site.capacity() - pools.get(0).resource().capacity()
                : pools.stream().mapToLong(pool -> pool.resource().capacity()).sum();
        return Math.max(0, guaranteed - own);
    }
}
