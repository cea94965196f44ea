package dev.tollgate.benchmarks.scale;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Tenants whose rates follow Zipf's law. Each has quotas of three times its mean use, or 200 cores, and sends 19 of 20
 * queries to its own cell. One query in ten also reads at a site anywhere.
 */
final class UnevenTraffic {
    private static final double MEAN_CORES = 4;
    private static final double MEAN_DURATION_S = 12;

    private final SplittableRandom random = new SplittableRandom(1);
    private final double perSecond;
    /** By tenant, the share of the queries that it and those before it send. */
    private final double[] sharesUpTo;

    private final Map<String, Integer> outcomes = new TreeMap<>();
    private final List<Long> waits = new ArrayList<>();
    private long sent;

    UnevenTraffic(int tenants, double perSecond) {
        this.perSecond = perSecond;
        double[] sums = IntStream.rangeClosed(1, tenants)
                .mapToDouble(rank -> 1.0 / rank)
                .toArray();
        for (int tenant = 1; tenant < tenants; tenant++) {
            sums[tenant] += sums[tenant - 1];
        }
        sharesUpTo = Arrays.stream(sums).map(sum -> sum / sums[tenants - 1]).toArray();
    }

    List<TenantLimit> limits() {
        double busiestCores = sharesUpTo[0] * perSecond * MEAN_CORES * MEAN_DURATION_S;
        return IntStream.range(0, sharesUpTo.length)
                .mapToObj(tenant -> {
                    double cores = Math.max(200, Math.ceil(3 * busiestCores / (tenant + 1)));
                    return new TenantLimit("tenant-" + tenant, cores, cores / 100, null);
                })
                .toList();
    }

    boolean isNone() {
        return perSecond == 0;
    }

    void start(World world) {
        world.scheduler().after(Scheduler.micros(random.nextExponential() / perSecond), () -> {
            submit(world);
            start(world);
        });
    }

    /** Since the last call. */
    String takeOutcomes() {
        Collections.sort(waits);
        String text = waits.isEmpty() ? "" : outcomes + " p50=" + waitMs(0.5) + "ms p99=" + waitMs(0.99) + "ms";
        outcomes.clear();
        waits.clear();
        return text;
    }

    private long waitMs(double quantile) {
        return waits.get((int) (quantile * waits.size())) / Scheduler.MILLISECOND;
    }

    private void submit(World world) {
        Estate estate = world.network().estate();
        int found = Arrays.binarySearch(sharesUpTo, random.nextDouble());
        int tenant = found < 0 ? -found - 1 : found;
        int cell = (random.nextInt(20) == 0 ? random : new SplittableRandom(tenant)).nextInt(estate.cellCount());
        List<String> near = estate.cells().get(cell).sites();
        String origin = near.get(random.nextInt(near.size()));
        List<Input> inputs = new ArrayList<>(List.of(inputAt(near.get(random.nextInt(near.size())))));
        if (random.nextInt(10) == 0) {
            inputs.add(inputAt(estate.site(random.nextInt(estate.siteCount())).name()));
        }
        Query query = Query.builder("q" + sent++ + "@" + origin, random.nextDouble(1, 2 * MEAN_DURATION_S - 1), inputs)
                .tenant("tenant-" + tenant)
                .resultSite(origin)
                .build();
        int site = estate.siteIndex(origin);
        long sentAt = world.scheduler().now();
        world.ask(site, cell, new Request.Submit(query, 10_000), answer -> {
            waits.add(world.scheduler().now() - sentAt);
            outcomes.merge(outcomeOf(answer), 1, Integer::sum);
            Runnable complete = () -> world.ask(
                    site,
                    cell,
                    new Request.Complete(query.id(), null),
                    done -> world.group(cell).forget(query.id()));
            world.scheduler().after(Scheduler.micros(query.durationS()), complete);
        });
    }

    private Input inputAt(String site) {
        return new Input("", List.of(site), 1, MEAN_CORES * random.nextExponential(), 0.001, false, null, null);
    }

    private static String outcomeOf(Answer answer) {
        if (!(answer instanceof Answer.Recorded recorded)) {
            return answer.getClass().getSimpleName();
        }
        return recorded.record().decision() instanceof Decision.Rejection rejection ? rejection.reason() : "admitted";
    }
}
