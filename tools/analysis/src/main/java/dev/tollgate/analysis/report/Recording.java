package dev.tollgate.analysis.report;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.tollgate.analysis.billing.Bills;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplaySummary;
import dev.tollgate.replay.Timeliness;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one replay did with a trace, summed up as it happens. A query counts in the period of its arrival. */
public final class Recording implements ReplayObserver {
    private static final int SAMPLES_PER_PERIOD = 6;
    private static final MathContext PLOTTED_DIGITS = new MathContext(3);

    /** A set of queries, and what became of them. One that gave up or ended late counts as refused. */
    record Count(long queries, long refused, double value, double refusedValue, double usd) {
        static final Count NONE = new Count(0, 0, 0, 0, 0);

        Count plus(Count other) {
            return new Count(
                    queries + other.queries,
                    refused + other.refused,
                    value + other.value,
                    refusedValue + other.refusedValue,
                    usd + other.usd);
        }
    }

    /** A site's cores or one direction of a link, with its means by period. A price is null where none was sampled. */
    record Track(String name, boolean link, long capacity, List<BigDecimal> fills, List<@Nullable BigDecimal> prices) {}

    /**
     * A size is the power of ten just below a query's core-seconds.
     *
     * @param largestUsd the largest bill of one query
     * @param chance by what share the refused value would vary, if each refusal were a matter of chance
     * @param admittedAfterEnd queries that waited until after the last arrival, when room came for nothing
     * @param afterEndPercent their share of the value
     */
    public record Run(
            String name,
            ReplaySummary summary,
            @JsonIgnore Bills bills,
            double upkeepUsdPerDay,
            double largestUsd,
            double chance,
            long admittedAfterEnd,
            double afterEndPercent,
            double shortestWaitS,
            List<Obstacles.Cause> causes,
            List<Obstacle> obstacles,
            List<Count> periods,
            Map<Integer, Count> sizes,
            List<Map.Entry<String, Count>> tenants,
            List<Track> tracks) {
        Run withMore(List<Obstacle> hidden) {
            List<Obstacle> all =
                    Stream.concat(obstacles.stream(), hidden.stream()).toList();
            return new Run(
                    name,
                    summary,
                    bills,
                    upkeepUsdPerDay,
                    largestUsd,
                    chance,
                    admittedAfterEnd,
                    afterEndPercent,
                    shortestWaitS,
                    causes,
                    all,
                    periods,
                    sizes,
                    tenants,
                    tracks);
        }
    }

    private final Estate estate;
    private final Periods periods;
    private final Count[] byPeriod;
    private final Map<Integer, Count> bySize = new TreeMap<>();
    private final Map<String, Count> byTenant = new TreeMap<>();
    private final Obstacles obstacles;
    private final Bills bills;
    private final ReplayObserver also;
    private final Fills fills;
    private final Holdings holdings = new Holdings();
    private final double[][] priceSums;
    private final int[] samples;
    /** Those that a limit has cut short, until their endings are told. */
    private final Set<String> cutShort = new HashSet<>();

    private double refusedValue;
    private double refusedValueSquares;
    private long admittedAfterEnd;
    private double valueAfterEnd;

    /** {@code also} hears of each decision and speed. */
    Recording(Estate estate, Periods periods, ReplayObserver also) {
        this.also = also;
        this.estate = estate;
        this.periods = periods;
        byPeriod = new Count[periods.count()];
        Arrays.fill(byPeriod, Count.NONE);
        obstacles = new Obstacles(estate, periods.originS());
        bills = new Bills(estate);
        fills = new Fills(estate, periods);
        priceSums = new double[estate.resourceCount()][periods.count()];
        samples = new int[periods.count()];
    }

    @Override
    public double samplePeriodS() {
        return periods.lengthS() / SAMPLES_PER_PERIOD;
    }

    @Override
    public void decided(TraceLine line, Decision decision, double billedUsd, double atS) {
        also.decided(line, decision, billedUsd, atS);
        Holdings.Holding replaced = decision instanceof Decision.Admission admission
                ? holdings.admit(line, admission.placement(), atS)
                : null;
        if (replaced != null) {
            obstacles.endEarly(replaced, atS);
            fills.endEarly(replaced, atS);
        }
        obstacles.add(line, decision, billedUsd, atS);
        bills.decided(line, decision, billedUsd);
        if (decision instanceof Decision.Admission admission) {
            if (atS > periods.startS() + periods.spanS() + ReplaySummary.PROMPT_S) {
                admittedAfterEnd++;
                valueAfterEnd += line.query().value();
            }
            fills.admitted(line, admission.placement(), atS);
        } else {
            count(line, false, 0);
        }
    }

    @Override
    public void speedChanged(TraceLine line, double speed, double atS) {
        also.speedChanged(line, speed, atS);
        fills.speedChanged(line, speed, atS);
    }

    @Override
    public void stopped(TraceLine line, double atS) {
        also.stopped(line, atS);
    }

    @Override
    public void cutShort(TraceLine line, @Nullable String budget) {
        cutShort.add(line.query().id());
        obstacles.cutShort(line, budget);
    }

    @Override
    public void ended(TraceLine line, Placement placement, double doneS, double atS) {
        boolean onTime = Timeliness.isOnTime(line, placement, doneS, atS);
        count(line, onTime, bills.ended(line, placement, doneS, onTime));
        Resource slowedBy = fills.ended(line, atS);
        obstacles.ended(line, placement);
        if (placement.floor() == 1 && doneS < line.runsS()) {
            Holdings.Holding planned = new Holdings.Holding(line, placement, atS - doneS + line.runsS());
            obstacles.endEarly(planned, atS);
            fills.endEarly(planned, atS);
        }
        if (!cutShort.remove(line.query().id()) && !onTime) {
            obstacles.missed(line, placement, slowedBy);
        }
    }

    private void count(TraceLine line, boolean onTime, double usd) {
        double value = line.query().value();
        Count count = onTime ? new Count(1, 0, value, 0, usd) : new Count(1, 1, value, value, usd);
        int period = periods.indexOf(line.atS());
        byPeriod[period] = byPeriod[period].plus(count);
        bySize.merge((int) StrictMath.log10(Math.max(1, line.query().cores() * line.runsS())), count, Count::plus);
        byTenant.merge(line.query().tenant(), count, Count::plus);
        refusedValue += count.refusedValue();
        refusedValueSquares += count.refusedValue() * count.refusedValue();
    }

    @Override
    public void sampled(double atS, CapacityView view) {
        if (!periods.covers(atS)) {
            return;
        }
        int period = periods.indexOf(atS);
        samples[period]++;
        for (CapacityView.ResourceView one : view.resources()) {
            int resource = estate.resourceIndex(one.name());
            if (one.capacity() > 0 && Double.isFinite(one.price())) {
                priceSums[resource][period] += one.price();
            }
        }
    }

    /** The summary is the replay's own, so that the page and the command print the same figures. */
    Run finish(String name, ReplaySummary summary, double upkeepUsdPerDay) {
        List<Track> tracks = IntStream.range(0, estate.resourceCount())
                .filter(resource -> estate.resource(resource).kind() != Resource.Kind.QUOTA)
                .mapToObj(this::track)
                .toList();
        return new Run(
                name,
                summary,
                bills,
                upkeepUsdPerDay,
                bills.largestUsd(),
                refusedValue == 0 ? 0 : Math.sqrt(refusedValueSquares) / refusedValue,
                admittedAfterEnd,
                valueAfterEnd == 0
                        ? 0
                        : 100
                                * valueAfterEnd
                                / Stream.of(byPeriod).mapToDouble(Count::value).sum(),
                obstacles.shortestWaitS(),
                obstacles.causes(),
                obstacles.obstacles(),
                List.of(byPeriod),
                bySize,
                List.copyOf(byTenant.entrySet()),
                tracks);
    }

    private Track track(int index) {
        Resource resource = estate.resource(index);
        return new Track(
                resource.name(),
                resource.kind() == Resource.Kind.LINK,
                resource.capacity(),
                Arrays.stream(fills.meansOf(index))
                        .mapToObj(fill -> new BigDecimal(Math.max(0, fill), PLOTTED_DIGITS))
                        .toList(),
                means(priceSums[index]));
    }

    private List<@Nullable BigDecimal> means(double[] sums) {
        List<@Nullable BigDecimal> means = new ArrayList<>();
        for (int period = 0; period < sums.length; period++) {
            means.add(samples[period] == 0 ? null : new BigDecimal(sums[period] / samples[period], PLOTTED_DIGITS));
        }
        return means;
    }
}
