package dev.tollgate.admission;

import dev.tollgate.ledger.Books;
import dev.tollgate.ledger.Loans;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import dev.tollgate.planner.Room;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Every resource's stock: the room that planners see. It also notes which stocks have changed. */
final class Stocks implements Room {
    private final Loans ahead;
    private Books books;
    private Stock[] stocks = new Stock[0];
    private int[][] ownedBy = new int[0][];
    private List<Stock> changed = new ArrayList<>();

    Stocks(Books books) {
        this.books = books;
        ahead = books.loans().copy();
        takeUpEstate();
        takeUp(books);
    }

    /** What is committed. */
    Books books() {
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

    Stock get(int resource) {
        return stocks[resource];
    }

    Stock named(String resource) {
        return stocks[estate().resourceIndex(resource)];
    }

    int[] ownedBy(int cell) {
        return ownedBy[cell];
    }

    /** Returns whether the estate was amended. */
    boolean takeUp(Books latest) {
        boolean amended =
                latest.estate().charter().version() != estate().charter().version();
        books = latest;
        if (amended) {
            takeUpEstate();
        }
        for (Stock stock : stocks) {
            if (stock.reserved != latest.reserved()[stock.index]) {
                stock.reserved = latest.reserved()[stock.index];
                touch(stock);
            }
        }
        return amended;
    }

    /** Follows a change to {@link #ahead}. */
    void recountLoans(Stock stock) {
        stock.onLoan = stock.owned ? ahead.outstanding(stock.index) : ahead.outstanding(stock.index, cell());
        touch(stock);
    }

    void touch(Stock stock) {
        if (!stock.changed) {
            stock.changed = true;
            changed.add(stock);
        }
    }

    /** Those touched since the last {@link #takeChanged}. The list grows as more are. */
    List<Stock> changed() {
        return changed;
    }

    List<Stock> takeChanged() {
        List<Stock> taken = changed;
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

    private void takeUpEstate() {
        Estate estate = estate();
        ahead.grow(estate);
        int known = stocks.length;
        stocks = Arrays.copyOf(stocks, estate.resourceCount());
        for (int index = 0; index < stocks.length; index++) {
            Resource resource = estate.resource(index);
            if (index >= known) {
                stocks[index] = new Stock(index, resource, resource.owner() == cell());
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
