package dev.tollgate.admission.state;

import dev.tollgate.ledger.LedgerView;
import dev.tollgate.ledger.Loans;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import dev.tollgate.placement.AvailableCapacity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Every resource's stock: the room that planners see. It also notes which stocks have changed. */
public final class ResourceStates implements AvailableCapacity {
    private final Loans ahead;
    private LedgerView view;
    private Estate proposed;
    private ResourceState[] stocks = new ResourceState[0];
    private int[][] ownedBy = new int[0][];
    private List<ResourceState> changed = new ArrayList<>();

    ResourceStates(LedgerView view) {
        this.view = view;
        proposed = view.estate();
        ahead = view.loans().copy();
        takeUpEstate();
        takeUp(view);
        // Whether a resource has drained since it was last lowered is known only to its owner.
        Arrays.stream(stocks).forEach(state -> doubtLoan(state, estate()));
    }

    /** What is committed. */
    public LedgerView books() {
        return view;
    }

    /** The loans' counters as they will be once all proposals have committed. */
    public Loans ahead() {
        return ahead;
    }

    public Estate estate() {
        return view.estate();
    }

    /** The estate under which the ledger will check an entry that is proposed now. */
    public Estate estateAhead() {
        return proposed.charter().version() > estate().charter().version() ? proposed : estate();
    }

    public int cell() {
        return view.cell();
    }

    public int count() {
        return stocks.length;
    }

    public ResourceState get(int resource) {
        return stocks[resource];
    }

    public ResourceState named(String resource) {
        return stocks[estate().resourceIndex(resource)];
    }

    public int[] ownedBy(int cell) {
        return ownedBy[cell];
    }

    /** Returns whether the estate was amended. */
    public boolean takeUp(LedgerView latest) {
        boolean amended =
                latest.estate().charter().version() != estate().charter().version();
        view = latest;
        if (amended) {
            takeUpEstate();
        }
        for (ResourceState state : stocks) {
            if (state.reserved != latest.reserved()[state.index]) {
                state.reserved = latest.reserved()[state.index];
                touch(state);
            }
            long withheld = Math.min(state.resource.capacity(), latest.custody().withheld(state.index));
            if (state.withheld != withheld) {
                state.withheld = withheld;
                touch(state);
            }
        }
        return amended;
    }

    /** Follows the proposal of a topology, so that no admission that was planned without it comes after it. */
    void expect(ClusterConfig config) {
        Estate next = new Estate(config);
        if (config.version() > proposed.charter().version()) {
            proposed = next;
        }
        for (ResourceState state : stocks) {
            if (config.version() > estate().charter().version()
                    && LedgerView.mayBeLowered(state.index, estate(), next)) {
                doubtLoan(state, next);
                state.share = 0;
            }
        }
    }

    /** Follows a change to {@link #ahead}. */
    public void recountLoans(ResourceState state) {
        state.onLoan = state.owned ? ahead.outstanding(state.index) : ahead.outstanding(state.index, cell());
        touch(state);
    }

    public void touch(ResourceState state) {
        if (!state.changed) {
            state.changed = true;
            changed.add(state);
        }
    }

    /** Those touched since the last {@link #takeChanged}. The list grows as more are. */
    public List<ResourceState> changed() {
        return changed;
    }

    public List<ResourceState> takeChanged() {
        List<ResourceState> taken = changed;
        changed = new ArrayList<>();
        taken.forEach(state -> state.changed = false);
        return taken;
    }

    @Override
    public long capacity(int resource) {
        return stocks[resource].capacity();
    }

    @Override
    public long used(int resource) {
        return stocks[resource].used();
    }

    @Override
    public long ownUse(int resource) {
        return stocks[resource].need();
    }

    @Override
    public long free(int resource) {
        return stocks[resource].free();
    }

    @Override
    public boolean reachable(int resource) {
        return stocks[resource].reachable;
    }

    private void doubtLoan(ResourceState state, Estate under) {
        if (!state.owned) {
            state.loanInDoubt = true;
            state.loweredInVersion =
                    Math.max(state.loweredInVersion, under.charter().version());
            touch(state);
        }
    }

    private void takeUpEstate() {
        Estate estate = estate();
        ahead.grow(estate);
        int known = stocks.length;
        stocks = Arrays.copyOf(stocks, estate.resourceCount());
        for (int index = 0; index < stocks.length; index++) {
            Resource resource = estate.resource(index);
            if (index >= known) {
                stocks[index] = new ResourceState(index, resource, resource.owner() == cell());
            }
            stocks[index].resource = resource;
            recountLoans(stocks[index]);
        }
        ownedBy =
                IntStream.range(0, estate.cellCount()).mapToObj(estate::ownedBy).toArray(int[][]::new);
        for (int[] resources : ownedBy) {
            for (int line = 0; line < resources.length; line++) {
                stocks[resources[line]].line = line;
            }
        }
    }
}
