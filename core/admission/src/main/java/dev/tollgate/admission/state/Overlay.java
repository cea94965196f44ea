package dev.tollgate.admission.state;

import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.LedgerView;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A room in which altered copies stand in for some resources. It serves one plan, since the copies follow no change. */
final class Overlay implements Room {
    private static final int PAGE = 128;

    private final Room base;
    /** In pages that are made when first written, since a plan reads a few dozen resources of tens of thousands. */
    private final @Nullable ResourceState[][] copies;

    private final boolean drainsAreOver;
    private @Nullable UnaryOperator<ResourceState> onFirstRead;

    private Overlay(Room base, boolean drainsAreOver) {
        this.base = base;
        this.drainsAreOver = drainsAreOver;
        copies = new ResourceState[base.count() / PAGE + 1][];
    }

    static Room of(Room base, Claims claims, BiFunction<ResourceState, Long, ResourceState> alter) {
        if (claims.size() == 0) {
            return base;
        }
        Overlay overlay = new Overlay(base, base.drainsAreOver());
        for (int claim = 0; claim < claims.size(); claim++) {
            int resource = claims.resources()[claim];
            overlay.put(resource, alter.apply(overlay.get(resource), claims.amounts()[claim]));
        }
        return overlay;
    }

    static Room lazy(Room base, UnaryOperator<ResourceState> alter) {
        Overlay overlay = new Overlay(base, base.drainsAreOver());
        overlay.onFirstRead = alter;
        return overlay;
    }

    /** It is for a query that shrinks, which may stay at a draining site. */
    static Room only(Room base, Claims claims) {
        Overlay overlay = new Overlay(base, true);
        overlay.onFirstRead = state -> state.copyWithRoom(claims.amountOf(state.index), true);
        return overlay;
    }

    static Room reaching(Room base, Predicate<ResourceState> answers) {
        return lazy(base, state -> {
            boolean reachable = answers.test(state);
            return reachable == state.reachable() ? state : state.copyReachable(reachable);
        });
    }

    @Override
    public LedgerView ledger() {
        return base.ledger();
    }

    @Override
    public int count() {
        return base.count();
    }

    @Override
    public ResourceState get(int resource) {
        @Nullable ResourceState[] page = copies[resource / PAGE];
        ResourceState copy = page == null ? null : page[resource % PAGE];
        if (copy == null && onFirstRead != null) {
            copy = onFirstRead.apply(base.get(resource));
            put(resource, copy);
        }
        return copy == null ? base.get(resource) : copy;
    }

    @Override
    public List<ResourceState> poolsOf(ResourceState site) {
        return Copies.of(site.pools, this);
    }

    @Override
    public Room live() {
        return base.live();
    }

    @Override
    public SpareDemand spareDemand() {
        return base.spareDemand();
    }

    @Override
    public boolean drainsAreOver() {
        return drainsAreOver;
    }

    private void put(int resource, ResourceState copy) {
        if (copies[resource / PAGE] == null) {
            copies[resource / PAGE] = new ResourceState[Math.min(PAGE, base.count())];
        }
        copies[resource / PAGE][resource % PAGE] = copy;
    }
}
