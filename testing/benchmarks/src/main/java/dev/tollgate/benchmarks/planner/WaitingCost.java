package dev.tollgate.benchmarks.planner;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Outbox;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.leader.Leader;
import dev.tollgate.admission.liveness.Agent;
import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.ClockReading;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.model.CellLayout;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import dev.tollgate.placement.Policy;
import dev.tollgate.pricing.Policies;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What a full waiting room costs a leader, beside solving every waiting query again at each release. One real leader
 * runs in virtual time, with a log and agents that answer at once. The arguments are the numbers of waiting queries.
 */
public final class WaitingCost implements Outbox, Agent.Network {
    private static final long STEP_MICROS = 30_000;
    private static final long SETTLING_MICROS = 120_000_000;
    private static final int MEASURED_STEPS = 1000;

    private final Workload workload = Workload.of("day", 5);
    private final Iterator<TraceLine> trace = workload.iterator();
    private final MemoryHistory history = new MemoryHistory();
    private final Ledger ledger;
    private final Leader leader;
    private final Deque<Runnable> inputs = new ArrayDeque<>();
    private final Map<String, Query> waiting = new LinkedHashMap<>();
    private final Deque<String> running = new ArrayDeque<>();
    private long now;
    private long plans;

    private WaitingCost() {
        ClusterConfig config = ClusterConfig.found(workload.topology(), CellLayout.of(workload.topology(), 1, 3));
        ledger = new Ledger(dev.tollgate.ledger.Snapshot.founding(config, 0), history);
        Policy counting = (estate, cell) ->
                Tap.tapped(Policies.named("tollgate").start(estate, cell), planner -> (query, value, room) -> {
                    plans++;
                    return planner.plan(query, value, room);
                });
        leader = new Leader(requireNonNull(ledger.apply(Batch.opening(1, 0))), "leader", history, counting, this, 0);
    }

    public static void main(String[] args) {
        System.out.println("waiting  plans/release  leader us/release  new query p50 us  p99 us  naive us/release");
        Arrays.stream(args).mapToInt(Integer::parseInt).forEach(count -> new WaitingCost().measure(count));
    }

    private void measure(int count) {
        while (now < SETTLING_MICROS) {
            submit(0);
            IntStream.range(0, Math.min(50, count - waiting.size())).forEach(i -> submit(3600));
            runFor(STEP_MICROS);
        }
        long plansBefore = plans;
        long start = System.nanoTime();
        long[] answerNanos = new long[MEASURED_STEPS];
        for (int step = 0; step < MEASURED_STEPS; step++) {
            leader.request(new Request.Complete(running.remove(), null), answer -> {}, now);
            answerNanos[step] = timeNewQuery();
            runFor(STEP_MICROS);
        }
        double micros = (System.nanoTime() - start) / 1e3 / MEASURED_STEPS;
        double plansEach = (double) (plans - plansBefore - MEASURED_STEPS) / MEASURED_STEPS;
        Arrays.sort(answerNanos);
        System.out.printf(
                Locale.ROOT,
                "%7d %14.1f %18.0f %17d %7d %17.0f%n",
                waiting.size(),
                plansEach,
                micros,
                answerNanos[MEASURED_STEPS / 2] / 1000,
                answerNanos[MEASURED_STEPS * 99 / 100] / 1000,
                solveAllAgain());
    }

    private long timeNewQuery() {
        long start = System.nanoTime();
        String id = submit(0);
        while (waiting.containsKey(id)) {
            runFor(1000);
        }
        return System.nanoTime() - start;
    }

    private double solveAllAgain() {
        long start = System.nanoTime();
        waiting.values().forEach(query -> leader.request(new Request.Quote(query), answer -> {}, now));
        runFor(1000);
        return (System.nanoTime() - start) / 1e3;
    }

    private String submit(double maxWaitS) {
        Query query = trace.next().query().withMaxWaitS(maxWaitS).withLeaseS(Query.MAX_LEASE_S);
        waiting.put(query.id(), query);
        leader.request(
                new Request.Submit(query, 3_600_000),
                answer -> {
                    waiting.remove(query.id());
                    if (((Answer.Recorded) answer).record().mayRun()) {
                        running.add(query.id());
                    }
                },
                now);
        return query.id();
    }

    private void runFor(long micros) {
        for (long end = now + micros; now < end; ) {
            while (!inputs.isEmpty()) {
                inputs.remove().run();
            }
            long due = leader.advance(now, 0);
            now = inputs.isEmpty() ? Math.min(end, due) : now;
        }
    }

    @Override
    public void propose(Batch batch) {
        inputs.add(() -> leader.applied(requireNonNull(ledger.apply(batch)), now));
    }

    @Override
    public void sendToCell(int cell, Message.Gossip gossip) {
        throw new IllegalStateException("there is only one cell");
    }

    @Override
    public void sendToSite(String site, Message.Probe probe) {
        new Agent(site, this, () -> new ClockReading(0, 0)).receive(probe, Agent.FULLY_HEALTHY);
    }

    @Override
    public void sendAcrossLink(String neighbour, Message message) {
        new Agent(neighbour, this, () -> new ClockReading(0, 0)).receive(message, Agent.FULLY_HEALTHY);
    }

    @Override
    public void sendToNode(String node, Message.Echo echo) {
        inputs.add(() -> leader.receive(echo, now));
    }
}
