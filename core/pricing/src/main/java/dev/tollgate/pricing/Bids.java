package dev.tollgate.pricing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Amounts of one thing, each wanted up to a price. */
final class Bids {
    private record Bid(double price, double amount) {}

    private final List<Bid> bids = new ArrayList<>();

    void add(double price, double amount) {
        if (price > 0 && amount > 0) {
            bids.add(new Bid(price, amount));
        }
    }

    /** The lowest price at which no more than this is wanted. */
    double clearingPrice(double supply) {
        bids.sort(Comparator.comparingDouble(Bid::price).reversed());
        double left = supply;
        for (Bid bid : bids) {
            left -= bid.amount();
            if (left < 0) {
                return bid.price();
            }
        }
        return 0;
    }
}
