package dev.tollgate.benchmarks.leader;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Outbox;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.SideWork;
import dev.tollgate.admission.leader.Leader;
import dev.tollgate.admission.liveness.Agent;
import dev.tollgate.admission.requests.Screening;
import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.ClockReading;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.CellLayout;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replica.PlannerPool;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;

/**
 * What the leader's thread spends on a decision in the closed loop of {@code bench contested}, with no network or disk.
 * The ledger and the clients have threads of their own, so that their objects are as cold as in a replica. The
 * arguments are the queries' size, the cores of the replica, and the seed.
 */
public final class LeaderRounds implements Outbox, Agent.Network {
    private static final int CLIENTS = 16;
    private static final int BATCH = 500;
    private static final int SPELLS = 6;
    private static final int DECISIONS_PER_SPELL = 200_000;

    private final List<Query> queries;
    private final PlannerPool planners;
    private final Ledger ledger;
    private final Leader leader;
    private final Estate estate;
    private final Thread leading = Thread.currentThread();
    private final Queue<Runnable> inputs = new ConcurrentLinkedQueue<>();
    private final List<Message.Echo> echoes = new ArrayList<>();
    private final ExecutorService log = Executors.newSingleThreadExecutor();
    private final ExecutorService clients = Executors.newSingleThreadExecutor();
    private final Map<String, Integer> outcomes = new TreeMap<>();
    private int sent;
    private int decided;
    private double usd;

    private LeaderRounds(double size, int cores, long seed) {
        Workload workload = Workload.of("day", seed);
        Topology topology = workload.topology();
        queries = StreamSupport.stream(workload.spliterator(), false)
                .limit(50_000)
                .map(line -> Workload.resized(line.query(), size))
                .toList();
        planners = new PlannerPool(cores, () -> LockSupport.unpark(leading));
        ClusterConfig config = ClusterConfig.found(topology, CellLayout.of(topology, 1, 3));
        ledger = new Ledger(Snapshot.founding(config, 0), new MemoryHistory());
        Applied opening = requireNonNull(ledger.apply(Batch.opening(1, System.currentTimeMillis())));
        leader = new Leader(opening, "leader", id -> null, Policies.named("tollgate"), this, stopwatch());
        estate = leader.estate();
    }

    public static void main(String[] args) {
        LeaderRounds rounds =
                new LeaderRounds(Double.parseDouble(args[0]), Integer.parseInt(args[1]), Long.parseLong(args[2]));
        for (int client = 0; client < CLIENTS; client++) {
            rounds.clients.execute(rounds::submit);
        }
        for (int spell = 0; spell < SPELLS; spell++) {
            rounds.lead();
        }
        System.exit(0);
    }

    private void lead() {
        long cpuBefore = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long before = stopwatch();
        decided = 0;
        usd = 0;
        outcomes.clear();
        while (decided < DECISIONS_PER_SPELL) {
            for (int taken = 0; taken < CLIENTS && !inputs.isEmpty(); taken++) {
                inputs.remove().run();
            }
            echoes.forEach(echo -> leader.receive(echo, stopwatch()));
            echoes.clear();
            long due = leader.advance(stopwatch(), System.currentTimeMillis());
            if (inputs.isEmpty() && echoes.isEmpty()) {
                LockSupport.parkNanos(1000 * (due - stopwatch()));
            }
        }
        long cpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpuBefore;
        System.out.printf(
                Locale.ROOT,
                "%,8.0f a second, %5.2f us of the leader's thread each, $%.4f for an admission, %s%n",
                1e6 * decided / (stopwatch() - before),
                cpu / 1e3 / decided,
                usd / outcomes.getOrDefault("admitted", 1),
                outcomes);
    }

    private void submit() {
        List<Request> batch = new ArrayList<>();
        for (; batch.size() < BATCH; sent++) {
            Query query = queries.get(sent % queries.size());
            Query fresh =
                    Binary.decode(Binary.encode(query.withId(sent + "@" + QueryId.siteOf(query.id()))), Query.class);
            batch.add(new Request.Submit(fresh, 30_000));
        }
        call(batch, this::complete);
    }

    private void complete(List<Answer> answers) {
        List<Decision> decisions = answers.stream()
                .filter(Answer.Recorded.class::isInstance)
                .map(answer -> ((Answer.Recorded) answer).record().decision())
                .toList();
        List<Request> batch = new ArrayList<>();
        Map<String, Integer> counts = new TreeMap<>();
        double bill = 0;
        for (Decision decision : decisions) {
            counts.merge(decision instanceof Decision.Rejection no ? no.reason() : "admitted", 1, Integer::sum);
            if (decision instanceof Decision.Admission yes) {
                batch.add(new Request.Complete(String.valueOf(yes.id().toCharArray()), null));
                bill += yes.placement().usd();
            }
        }
        double billed = bill;
        input(() -> {
            counts.forEach((outcome, count) -> outcomes.merge(outcome, count, Integer::sum));
            decided += decisions.size();
            usd += billed;
        });
        call(batch, released -> submit());
    }

    private void call(List<Request> batch, Consumer<List<Answer>> then) {
        List<Answer> answers = new ArrayList<>(batch.size());
        if (batch.isEmpty()) {
            then.accept(answers);
        }
        List<Screening> screenings =
                batch.stream().map(request -> Screening.of(request, estate)).toList();
        input(() -> IntStream.range(0, batch.size())
                .forEach(place -> leader.request(
                        batch.get(place),
                        screenings.get(place),
                        answer -> {
                            answers.add(answer);
                            if (answers.size() == batch.size()) {
                                clients.execute(() -> then.accept(answers));
                            }
                        },
                        stopwatch())));
    }

    private void input(Runnable input) {
        inputs.add(input);
        LockSupport.unpark(leading);
    }

    @Override
    public long stopwatch() {
        return System.nanoTime() / 1000;
    }

    @Override
    public SideWork beginSideBySide(int pieces, List<IntConsumer> hands) {
        return planners.begin(pieces, hands);
    }

    @Override
    public double mostOwnPlanning() {
        return planners.mostOwnPlanning();
    }

    @Override
    public void propose(Batch batch) {
        log.execute(() -> {
            Applied applied = requireNonNull(ledger.apply(batch));
            input(() -> leader.applied(applied, stopwatch()));
        });
    }

    @Override
    public void sendToCell(int cell, Message.Gossip gossip) {
        throw new IllegalStateException("there is only one cell");
    }

    @Override
    public void sendToSite(String site, Message.Probe probe) {
        new Agent(site, this, () -> new ClockReading(1, stopwatch(), System.currentTimeMillis()))
                .receive(probe, Agent.FULLY_HEALTHY);
    }

    @Override
    public void sendAcrossLink(String neighbour, Message message) {
        new Agent(neighbour, this, () -> new ClockReading(1, stopwatch(), System.currentTimeMillis()))
                .receive(message, Agent.FULLY_HEALTHY);
    }

    @Override
    public void sendToNode(String node, Message.Echo echo) {
        echoes.add(echo);
    }
}
