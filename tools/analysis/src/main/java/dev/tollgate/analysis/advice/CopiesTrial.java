package dev.tollgate.analysis.advice;

import dev.tollgate.analysis.billing.Bills;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import dev.tollgate.replay.ReplaySummary;
import dev.tollgate.replay.Timeliness;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** One replay of a trace with some copies in place, and what advice learns from it. */
final class CopiesTrial implements ReplayObserver {
    final PriceHistory prices;
    final ReplaySummary summary;
    final double upkeepUsdPerDay;
    final Bills bills;

    /** With that of the queries which gave up or ended late. */
    double refusedValue;

    private final Set<String> refused = new HashSet<>();
    private final Map<List<String>, Double> gbReadByTableAndSite = new HashMap<>();

    /** The trace is cut into equal parts, each of which meets the copies of its own catalog, and the last one's feeds. */
    CopiesTrial(Topology topology, List<TraceLine> trace, ReplayOptions options, List<Catalog> catalogs) {
        Estate estate = Estate.of(topology);
        bills = new Bills(estate);
        prices = new PriceHistory(
                estate, trace.get(trace.size() - 1).atS() - trace.get(0).atS());
        Iterable<TraceLine> lines = () -> IntStream.range(0, trace.size())
                .mapToObj(index ->
                        Copying.applyTo(trace.get(index), catalogs.get(index * catalogs.size() / trace.size())))
                .iterator();
        summary = Replay.run(Copying.lessFeeds(topology, catalogs.get(catalogs.size() - 1)), lines, options, this);
        upkeepUsdPerDay = catalogs.stream()
                .mapToDouble(catalog -> Copying.upkeepUsdPerDay(estate, catalog) / catalogs.size())
                .sum();
    }

    /** When the prices that a query met were sampled. A burst's show only afterwards, but so does an admitted query's own load. */
    double pricedAtS(TraceLine line) {
        return line.atS() + (refused.contains(line.query().id()) ? prices.periodS() : 0);
    }

    double gbRead(String table, String site) {
        return gbReadByTableAndSite.getOrDefault(List.of(Catalog.normal(table), site), 0.0);
    }

    @Override
    public void decided(TraceLine line, Decision decision, double billedUsd, double atS) {
        bills.decided(line, decision, billedUsd);
        if (decision instanceof Decision.Rejection) {
            refused.add(decision.id());
            refusedValue += line.query().value();
        }
    }

    @Override
    public void ended(TraceLine line, Placement placement, double doneS, double atS) {
        boolean onTime = Timeliness.isOnTime(line, placement, doneS, atS);
        bills.ended(line, placement, doneS, onTime);
        refusedValue += onTime ? 0 : line.query().value();
        for (Placement.Part part : placement.parts()) {
            Input input = line.query().inputs().get(part.input());
            gbReadByTableAndSite.merge(
                    List.of(
                            Catalog.normal(TableNames.of(line.query(), input)),
                            part.route().get(0)),
                    part.share() * input.gb() * Timeliness.shareDone(line, doneS),
                    Double::sum);
        }
    }

    @Override
    public double samplePeriodS() {
        return prices.periodS();
    }

    @Override
    public void sampled(double atS, CapacityView view) {
        prices.add(atS, view);
    }
}
