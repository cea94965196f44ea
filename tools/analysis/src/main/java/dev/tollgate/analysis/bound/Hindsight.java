package dev.tollgate.analysis.bound;

import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.TraceLine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * A Lagrangian bound with a price for each resource and slot of time. Any prices give a valid bound, so the search for
 * good ones decides only how tight it is. It runs on the common fork-join pool.
 *
 * @param delayS how long past its {@code max_wait_s} a query may be started. With 0, one that does not wait starts on
 *     arrival.
 */
public record Hindsight(int rounds, double delayS) {
    public static final int DEFAULT_ROUNDS = 300;

    /** Routes times sites times slots, at 20 bytes each. */
    private static final long MOST_CELLS = 8_000_000;

    /** Hears of each round, with the best bound so far. */
    @FunctionalInterface
    public interface Progress {
        void reached(int round, int rounds, double refusedPercent);
    }

    public Hindsight {
        if (rounds < 0) {
            throw new InvalidInputException("rounds", "is " + rounds + ". Give 0 or more.");
        }
        if (!(delayS >= 0 && delayS <= 3600)) {
            throw new InvalidInputException("delay_s", "is " + delayS + ". Give a number from 0 to 3600.");
        }
    }

    public Hindsight() {
        this(DEFAULT_ROUNDS, 0);
    }

    public Bound bound(Estate estate, List<TraceLine> trace, Progress progress) {
        Bids maker = new Bids(estate, delayS);
        Bid[] bids = trace.stream().map(maker::of).toArray(Bid[]::new);
        long cellsPerSlot = (maker.routes().size() + 1L) * estate.siteCount();
        Slots slots = Slots.covering(trace, delayS, (int) (MOST_CELLS / cellsPerSlot));
        Market market = new Market(estate, slots, bids, maker.routes());
        double offered = Arrays.stream(bids).mapToDouble(Bid::value).sum();

        double[] worth = new double[estate.resourceCount()];
        double mostValue = market.at(new double[slots.count()][worth.length]).mostValue();
        PriceSearch search = new PriceSearch(slots.count(), worth.length, offered, rounds);
        for (int round = 1; round <= rounds; round++) {
            Market.Outcome outcome = market.at(search.prices());
            if (outcome.mostValue() < mostValue) {
                mostValue = outcome.mostValue();
                Arrays.setAll(worth, resource -> sumOverSlots(search.prices(), resource));
            }
            search.step(outcome.fills());
            progress.reached(round, rounds, refusedPercent(offered, mostValue));
        }
        return new Bound(
                bids.length,
                offered,
                mostValue,
                refusedPercent(offered, mostValue),
                delayS,
                slots.lengthS(),
                enlargements(estate, worth));
    }

    private static double sumOverSlots(double[][] prices, int resource) {
        return Arrays.stream(prices).mapToDouble(row -> row[resource]).sum();
    }

    private static double refusedPercent(double offered, double mostValue) {
        double share = offered == 0 ? 0 : 1 - mostValue / offered;
        return share < 1e-9 ? 0 : 100 * share; // Less than that is the rounding of the sums.
    }

    private static List<Bound.Enlargement> enlargements(Estate estate, double[] worth) {
        List<Bound.Enlargement> all = new ArrayList<>();
        for (Site site : estate.topology().sites()) {
            double value = worth[estate.resourceIndex(site.name())];
            all.add(new Bound.Enlargement(site.name(), site.millicores() / 1e3, "cores", value / 100));
        }
        for (Link link : estate.topology().links()) {
            int a = estate.siteIndex(link.a());
            int b = estate.siteIndex(link.b());
            double value = worth[estate.link(a, b)] + worth[estate.link(b, a)];
            all.add(new Bound.Enlargement(link.a() + "<>" + link.b(), link.gbps(), "Gbit/s", value / 100));
        }
        return all.stream()
                .filter(one -> one.valuePerPercent() > 0 && one.capacity() > 0)
                .sorted(Comparator.comparingDouble(Bound.Enlargement::valuePerPercent)
                        .reversed())
                .toList();
    }
}
