package dev.tollgate.benchmarks.planner;

import com.sun.management.ThreadMXBean;
import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Pricing;
import dev.tollgate.placement.Verdict;
import dev.tollgate.pricing.Policies;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.StreamSupport;

/**
 * What the planner and the prices cost a cell at its peak, with no cluster around them. Sixteen clients each hold a batch
 * of 500 queries, and in turn complete it and submit the next. Each argument is a workload and its queries' size, such as
 * {@code day:0.5}.
 */
public final class PlanningRounds {
    private static final int CLIENTS = 16;
    private static final int BATCH = 500;
    private static final int QUERIES = 100_000;
    private static final double DECISIONS_PER_S = 100_000;
    private static final int ROUNDS = 2000;

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private record Held(Query query, Placement placement) {}

    private final Estate estate;
    private final Pricing pricing;
    private final Planner planner;
    private final EstateSnapshot room;
    private final List<List<Query>> batches = new ArrayList<>();
    private final Deque<List<Held>> held = new ArrayDeque<>();
    private final Map<String, Integer> refusals = new TreeMap<>();
    private int rounds;

    private long plans;
    private long planNanos;
    private long planBytes;
    private long learnNanos;
    private double usd;
    private double coresOffered;
    private double coresAdmitted;

    public PlanningRounds(String scene, long seed) {
        Workload workload = Workload.of(scene.split(":", -1)[0], seed);
        double size = Double.parseDouble(scene.split(":", -1)[1]);
        estate = Estate.of(workload.topology());
        pricing = Policies.named(Policies.DEFAULT).start(estate, 0);
        planner = pricing.newPlanner();
        room = EstateSnapshot.idle(estate);
        List<Query> queries = StreamSupport.stream(workload.spliterator(), false)
                .limit(QUERIES)
                .map(line -> Workload.resized(line.query(), size))
                .toList();
        for (int first = 0; first + BATCH <= queries.size(); first += BATCH) {
            batches.add(queries.subList(first, first + BATCH).stream()
                    .sorted(Comparator.comparingDouble(query -> query.cores() * query.durationS()))
                    .toList());
        }
    }

    public static void main(String[] scenes) {
        System.out.println(
                "| scene | µs to plan | bytes | µs to learn | refused % | cores admitted % | $ a plan | reasons |\n"
                        + "| --- ".repeat(8) + "|");
        for (String scene : scenes) {
            PlanningRounds rounds = new PlanningRounds(scene, 1);
            rounds.run(ROUNDS / 2);
            rounds.takeFigures();
            rounds.run(ROUNDS);
            System.out.println("| " + scene + " | " + rounds.takeFigures());
        }
    }

    public void run(int count) {
        for (int round = 0; round < count; round++) {
            round();
        }
    }

    /** Those since the last call. */
    public String takeFigures() {
        String figures = String.format(
                "%.2f | %d | %.2f | %.2f | %.2f | %.5f | %s |",
                planNanos / 1e3 / plans,
                planBytes / plans,
                learnNanos / 1e3 / plans,
                100.0 * refusals.values().stream().mapToInt(count -> count).sum() / plans,
                100 * coresAdmitted / coresOffered,
                usd / plans,
                refusals);
        plans = planNanos = planBytes = learnNanos = 0;
        usd = coresOffered = coresAdmitted = 0;
        refusals.clear();
        return figures;
    }

    /** The prices learn after the batch, so that the two costs can be told apart without a clock in every plan. */
    private void round() {
        double nowS = rounds * BATCH / DECISIONS_PER_S;
        List<Query> batch = batches.get(rounds++ % batches.size());
        List<Held> ended = held.size() == CLIENTS ? held.remove() : List.of();
        ended.forEach(one -> reserve(one.placement, -1));

        long bytes = allocated();
        long start = CpuTime.nanos();
        List<Verdict> verdicts = new ArrayList<>(BATCH);
        for (Query query : batch) {
            Verdict verdict = planner.plan(query, query.value(), room);
            if (verdict instanceof Verdict.Place place) {
                reserve(place.admission().placement(), 1);
            }
            verdicts.add(verdict);
        }
        long planned = CpuTime.nanos();
        planNanos += planned - start;
        planBytes += allocated() - bytes;

        List<Held> admitted = learn(batch, verdicts, nowS);
        ended.forEach(one -> pricing.released(one.query, one.placement, nowS));
        pricing.advance(room, nowS);
        learnNanos += CpuTime.nanos() - planned;
        held.add(admitted);
        count(batch, verdicts);
    }

    private List<Held> learn(List<Query> batch, List<Verdict> verdicts, double nowS) {
        List<Held> admitted = new ArrayList<>();
        for (int index = 0; index < batch.size(); index++) {
            Query query = batch.get(index);
            pricing.planned(query, query.value(), verdicts.get(index), nowS);
            if (verdicts.get(index) instanceof Verdict.Place place) {
                pricing.admitted(query, place.admission().placement(), nowS);
                admitted.add(new Held(query, place.admission().placement()));
            } else if (verdicts.get(index) instanceof Verdict.Refuse refuse) {
                pricing.refused(query, query.value(), refuse.rejection(), nowS);
            }
        }
        return admitted;
    }

    private void count(List<Query> batch, List<Verdict> verdicts) {
        for (int index = 0; index < batch.size(); index++) {
            plans++;
            coresOffered += batch.get(index).cores();
            if (verdicts.get(index) instanceof Verdict.Place place) {
                usd += place.admission().placement().usd();
                coresAdmitted += batch.get(index).cores();
            } else if (verdicts.get(index) instanceof Verdict.Refuse refuse) {
                refusals.merge(refuse.rejection().reason(), 1, Integer::sum);
            }
        }
    }

    private void reserve(Placement placement, int sign) {
        placement
                .reserved()
                .millicores()
                .forEach((name, amount) -> room.use(estate.resourceIndex(name), sign * amount));
        placement.reserved().kbps().forEach((name, amount) -> room.use(estate.resourceIndex(name), sign * amount));
    }

    private static long allocated() {
        return THREADS.getCurrentThreadAllocatedBytes();
    }
}
