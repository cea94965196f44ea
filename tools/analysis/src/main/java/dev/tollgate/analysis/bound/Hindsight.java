package dev.tollgate.analysis.bound;

import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.TraceLine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A Lagrangian bound with a price for each resource and slot of time. Any prices give a valid bound, so the search for
 * good ones decides only how tight it is. It runs on the common fork-join pool.
 *
 * @param rounds of the search, or null to go by the trace
 * @param delayS how long past its {@code max_wait_s} a query may be started. With 0, one that does not wait starts on
 *     arrival.
 * @param slotS how long a slot is, or 0 to go by the trace. Shorter ones give a tighter bound, and take longer.
 */
public record Hindsight(@Nullable Integer rounds, double delayS, double slotS) {
    /** Four times as many tighten a bound by about 2%. */
    private static final int USUAL_ROUNDS = 75;

    /** A proof takes as long as a round, and only the last ones are of much use. */
    private static final int ROUNDS_PER_PROOF = 25;
    /** A trace this small is cheap enough for more rounds, and a proof in each. */
    private static final int FEW_BIDS = 2000;

    private static final int ROUNDS_FOR_FEW_BIDS = 300;

    /** Figures kept for all the slots together, at about 20 bytes each. */
    private static final long MOST_CELLS = 10_000_000;

    /** Hears of each round, with the best bound so far. */
    @FunctionalInterface
    public interface Progress {
        void reached(int round, int rounds, double refusedPercent);
    }

    public Hindsight {
        if (rounds != null && rounds < 0) {
            throw new InvalidInputException("rounds", "is " + rounds + ". Give 0 or more.");
        }
        if (!(delayS >= 0 && delayS <= 3600)) {
            throw new InvalidInputException("delay_s", "is " + delayS + ". Give a number from 0 to 3600.");
        }
        if (!(slotS >= 0 && slotS <= 86_400)) {
            throw new InvalidInputException("slot_s", "is " + slotS + ". Give a number from 0 to 86400.");
        }
    }

    public Hindsight() {
        this(null, 0, 0);
    }

    public Bound bound(Estate estate, List<TraceLine> offers, Progress progress) {
        Bids maker = new Bids(estate, delayS);
        Bid[] bids =
                bidsOf(offers.stream().map(line -> line.withWaitLeft(estate)).toList(), maker);
        long cellsPerSlot = (maker.routes().size() + 1L) * estate.siteCount() + 4L * estate.resourceCount();
        Slots slots = Slots.covering(List.of(bids), slotS, (int) (MOST_CELLS / cellsPerSlot));
        Market market = new Market(estate, slots, bids, maker.routes());
        double offered = Arrays.stream(bids).mapToDouble(Bid::value).sum();

        int last = rounds != null ? rounds : bids.length <= FEW_BIDS ? ROUNDS_FOR_FEW_BIDS : USUAL_ROUNDS;
        double[] worth = new double[estate.resourceCount()];
        double mostValue = market.mostValue(new double[slots.count()][worth.length]);
        PriceSearch search = new PriceSearch(estate, slots.count(), offered, last);
        for (int round = 1; round <= last; round++) {
            market.trade(search.prices(), search.blur());
            search.step(market.fills());
            if (round % ROUNDS_PER_PROOF == 0 || round == last || bids.length <= FEW_BIDS) {
                double proved = market.mostValue(search.prices());
                if (proved < mostValue) {
                    mostValue = proved;
                    Arrays.setAll(worth, resource -> sumOverSlots(search.prices(), resource));
                }
            }
            progress.reached(round, last, refusedPercent(offered, mostValue));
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

    private static Bid[] bidsOf(List<TraceLine> trace, Bids maker) {
        Map<String, Double> replacedAtS = new HashMap<>();
        Map<String, String> latestInPlaceOf = new HashMap<>();
        for (TraceLine line : trace) {
            String named = line.query().replaces();
            if (named != null) {
                String sibling = latestInPlaceOf.put(named, line.query().id());
                replacedAtS.merge(sibling == null ? named : sibling, line.atS(), Math::min);
            }
        }
        return trace.stream()
                .map(line -> maker.of(line)
                        .replacedAt(replacedAtS.getOrDefault(line.query().id(), Double.POSITIVE_INFINITY)))
                .toArray(Bid[]::new);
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
