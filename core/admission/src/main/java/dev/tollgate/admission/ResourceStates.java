package dev.tollgate.admission;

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
final class ResourceStates implements AvailableCapacity {
    private final Loans ahead;
    private LedgerView books;
    private ResourceState[] stocks = new ResourceState[0];
    private int[][] ownedBy = new int[0][];
    private List<ResourceState> changed = new ArrayList<>();

    ResourceStates(LedgerView books) {
        this.books = books;
        ahead = books.loans().copy();
        takeUpEstate();
        takeUp(books);
        // Whether a resource has drained since it was last lowered is known only to its owner.
        Arrays.stream(stocks).forEach(stock -> doubtLoan(stock, estate()));
    }

    /** What is committed. */
    LedgerView books() {
        return books;
    }

    /** The loans' counters as they will be once all proposals have committed. */
    Loans ahead() {
        return ahead;
    }

    Estate estate() {
        return books.estate();
    }

    int cell() {
        return books.cell();
    }

    int count() {
        return stocks.length;
    }

    ResourceState get(int resource) {
        return stocks[resource];
    }

    ResourceState named(String resource) {
        return stocks[estate().resourceIndex(resource)];
    }

    int[] ownedBy(int cell) {
        return ownedBy[cell];
    }

    /** Returns whether the estate was amended. */
    boolean takeUp(LedgerView latest) {
        boolean amended =
                latest.estate().charter().version() != estate().charter().version();
        books = latest;
        if (amended) {
            takeUpEstate();
        }
        for (ResourceState stock : stocks) {
            if (stock.reserved != latest.reserved()[stock.index]) {
                stock.reserved = latest.reserved()[stock.index];
                touch(stock);
            }
            long withheld = Math.min(stock.resource.capacity(), latest.custody().withheld(stock.index));
            if (stock.withheld != withheld) {
                stock.withheld = withheld;
                touch(stock);
            }
        }
        return amended;
    }

    /** Follows the proposal of a topology, so that no admission that was planned without it comes after it. */
    void expect(ClusterConfig config) {
        Estate next = new Estate(config);
        for (ResourceState stock : stocks) {
            if (config.version() > estate().charter().version()
                    && LedgerView.mayBeLowered(stock.index, estate(), next)) {
                doubtLoan(stock, next);
                stock.share = 0;
            }
        }
    }

    /** Follows a change to {@link #ahead}. */
    void recountLoans(ResourceState stock) {
        stock.onLoan = stock.owned ? ahead.outstanding(stock.index) : ahead.outstanding(stock.index, cell());
        touch(stock);
    }

    void touch(ResourceState stock) {
        if (!stock.changed) {
            stock.changed = true;
            changed.add(stock);
        }
    }

    /** Those touched since the last {@link #takeChanged}. The list grows as more are. */
    List<ResourceState> changed() {
        return changed;
    }

    List<ResourceState> takeChanged() {
        List<ResourceState> taken = changed;
        changed = new ArrayList<>();
        taken.forEach(stock -> stock.changed = false);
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

    private void doubtLoan(ResourceState stock, Estate under) {
        if (!stock.owned) {
            stock.loanInDoubt = true;
            stock.loweredInVersion =
                    Math.max(stock.loweredInVersion, under.charter().version());
            touch(stock);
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
