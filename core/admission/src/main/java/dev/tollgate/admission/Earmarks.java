package dev.tollgate.admission;

import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Resource;
import java.util.ArrayList;
import java.util.List;

/** Sets aside what the cell holds for its bookings, oldest first, so that a loan goes to the query that asked for it. */
final class Earmarks {
    private final ResourceStates stocks;
    private final Timeline time;
    private final Booking.Listener listener;

    Earmarks(ResourceStates stocks, Timeline time, Booking.Listener listener) {
        this.stocks = stocks;
        this.time = time;
        this.listener = listener;
    }

    /** A site is asked for only once its pools are held, or one cell could get the pool and another the site. */
    void book(Booking booking) {
        booking.missing += booking.claims.size();
        boolean pooled = stocks.estate().hasGuarantees();
        for (int claim = 0; claim < booking.claims.size(); claim++) {
            if (!pooled || stockOf(booking, claim).resource.kind() != Resource.Kind.COMPUTE) {
                ask(booking, claim);
            }
        }
        if (pooled) {
            askForSitesOncePoolsAreHeld(booking);
        }
    }

    private void askForSitesOncePoolsAreHeld(Booking booking) {
        for (int claim = 0; claim < booking.claims.size(); claim++) {
            if (stockOf(booking, claim).resource.isPool() && !booking.earmarked[claim]) {
                return;
            }
        }
        for (int claim = 0; claim < booking.claims.size(); claim++) {
            if (!booking.asked[claim]) {
                ask(booking, claim);
            }
        }
    }

    private void ask(Booking booking, int claim) {
        ResourceState stock = stockOf(booking, claim);
        long amount = booking.claims.amounts()[claim];
        booking.asked[claim] = true;
        stock.lastBookedAt = time.now();
        if (holds(stock, booking, amount)) {
            stock.earmarked += amount;
            booking.earmarked[claim] = true;
            booking.missing--;
        } else {
            stock.lacking += amount;
            stock.shortfalls.add(new ResourceState.Shortfall(booking, claim, amount));
        }
        stocks.touch(stock);
    }

    private ResourceState stockOf(Booking booking, int claim) {
        return stocks.get(booking.claims.resources()[claim]);
    }

    /** Gives back all that the booking holds or asks for. */
    void drop(Booking booking) {
        booking.open = false;
        booking.timeout.cancel();
        for (int claim = 0; claim < booking.claims.size(); claim++) {
            ResourceState stock = stocks.get(booking.claims.resources()[claim]);
            if (booking.earmarked[claim]) {
                stock.earmarked -= booking.claims.amounts()[claim];
            } else if (booking.asked[claim]) {
                stock.lacking -= booking.claims.amounts()[claim];
                stock.shortfalls.removeIf(shortfall -> shortfall.booking() == booking);
            }
            stocks.touch(stock);
        }
    }

    /** Meets the shortfalls that the stock now can, and fails those that no loan or recall could meet. */
    void review(ResourceState stock) {
        if (stock.shortfalls.isEmpty()) {
            return;
        }
        List<ResourceState.Shortfall> line = List.copyOf(stock.shortfalls);
        List<Booking> hopeless = new ArrayList<>();
        stock.shortfalls.clear();
        long unclaimed = stock.attainable() - stock.reserved - stock.earmarked;
        for (ResourceState.Shortfall shortfall : line) {
            Booking booking = shortfall.booking();
            if (holds(stock, booking, shortfall.amount())) {
                stock.lacking -= shortfall.amount();
                stock.earmarked += shortfall.amount();
                booking.earmarked[shortfall.claim()] = true;
                if (stock.resource.isPool()) {
                    askForSitesOncePoolsAreHeld(booking);
                }
                booking.gotOne(listener);
            } else if (shortfall.amount() > unclaimed || stock.ownerSilent) {
                hopeless.add(booking);
                continue;
            } else {
                stock.shortfalls.add(shortfall);
            }
            unclaimed -= shortfall.amount();
        }
        hopeless.forEach(booking -> listener.failed(booking, stock));
    }

    private boolean holds(ResourceState stock, Booking booking, long amount) {
        return stock.canEarmark(amount)
                && (stock.owned
                        || stocks.estate().hasLevel(FeatureLevel.ONE)
                        || booking.attempt.query.leaseS()
                                <= stocks.ahead().longestLeaseS(stock.resource.owner(), stocks.cell()));
    }
}
