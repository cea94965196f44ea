package dev.tollgate.benchmarks.scale;

import static dev.tollgate.benchmarks.scale.StandInSettings.MS;
import static dev.tollgate.benchmarks.scale.StandInSettings.NEVER;
import static dev.tollgate.benchmarks.scale.StandInSettings.S;
import static dev.tollgate.benchmarks.scale.StandInSettings.STARTED;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Outbox;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.SideWork;
import dev.tollgate.admission.Tracer;
import dev.tollgate.admission.leader.Leader;
import dev.tollgate.benchmarks.ledger.RecordedLog;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Resource;
import dev.tollgate.replica.store.EncodedBatch;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One real leader and its ledger. It takes turns as a replica does, and what it sends leaves when the turn ends. */
final class StandInCell implements Outbox, Tracer {
    private static final int MOST_QUEUED = 20_000;
    private static final long WAKING = 40;

    private record Call(Request request, Phase phase, Consumer<Answer> reply) {}

    final int index;
    final Agenda agenda = new Agenda();
    final Tally tally = new Tally();
    final LiveHistory history = new LiveHistory();
    final Ledger ledger;
    final TurnClock clock;
    final StandInClients clients;
    final StandInNetwork network;

    private final StandInSettings settings;
    private final StandInEstate world;
    private final Queue<Applied> applied = new ArrayDeque<>();
    private final Queue<Message> messages = new ArrayDeque<>();
    private final Queue<Call> others = new ArrayDeque<>();
    private final Queue<Call> queries = new ArrayDeque<>();
    private final List<Runnable> outputs = new ArrayList<>();
    /** Kept only where the leader will be lost. */
    private final Set<Call> unanswered = Collections.newSetFromMap(new IdentityHashMap<>());

    private final boolean losesLeader;
    private final @Nullable Path recording;
    private @Nullable Leader leader;
    private Set<String> shed = Set.of();
    private long epoch;
    private long busyUntil;
    private long turnAt = NEVER;

    StandInCell(int index, List<StandInCell> cells, StandInSettings settings, StandInEstate world) {
        this.index = index;
        this.settings = settings;
        this.world = world;
        ledger = new Ledger(Snapshot.founding(world.config, index), history);
        clock = new TurnClock(agenda, tally, settings.slow);
        clients = new StandInClients(this, settings, world);
        network = new StandInNetwork(this, cells, settings, world);
        losesLeader = index == settings.busiest() && settings.lossAt != NEVER;
        recording = index == settings.busiest() && settings.record != null ? Path.of(settings.record) : null;
        if (recording != null) {
            RecordedLog.begin(recording, ledger.snapshot());
        }
        if (losesLeader) {
            agenda.at(settings.lossAt, this::loseLeader);
            agenda.at(settings.lossAt + settings.election, this::open);
        }
    }

    void open() {
        Batch first = Batch.opening(++epoch, StandInSettings.dateMs(agenda.now));
        record(first);
        Applied opening = Objects.requireNonNull(ledger.apply(first));
        long before = TurnClock.cpuNanos();
        leader = new Leader(
                opening,
                "r" + index + "-0",
                history,
                (estate, cell) -> new FillingPrices(estate, cell, this),
                this,
                agenda.now);
        long took = TurnClock.cpuNanos() - before;
        tally.count("ms to build a new leader", took / 1e6 * settings.seconds());
        busyUntil = agenda.now + (epoch == 1 ? 0 : (long) (settings.slow * took / 1000));
        wake();
    }

    private void loseLeader() {
        leader = null;
        shed = Set.of();
        List.of(applied, messages, others, queries).forEach(Queue::clear);
        List.copyOf(unanswered).forEach(call -> call.reply.accept(new Answer.Unavailable("lost")));
        unanswered.clear();
    }

    void ask(Request request, Phase phase, Consumer<Answer> reply) {
        if (leader == null) {
            reply.accept(new Answer.Unavailable("no leader"));
        } else if (request instanceof Request.Submit submit
                && agenda.now > STARTED
                && (queries.size() >= MOST_QUEUED
                        || shed.contains(submit.query().tenant()))) {
            reply.accept(Answer.OVERLOADED);
        } else {
            Call call = new Call(request, phase, reply);
            (request instanceof Request.Submit ? queries : others).add(call);
            if (losesLeader) {
                unanswered.add(call);
            }
            tally.count(request.getClass().getSimpleName(), 1);
            wake();
        }
    }

    void hear(Message message) {
        if (leader != null) {
            tally.count("echoes in", message instanceof Message.Echo ? 1 : 0);
            messages.add(message);
            wake();
        }
    }

    private void wake() {
        turnAt = Math.min(turnAt, Math.max(busyUntil, agenda.now + WAKING));
    }

    void runTo(long end) {
        agenda.takeMail();
        for (long next = agenda.next(); Math.min(next, turnAt) < end; next = agenda.next()) {
            agenda.now = Math.max(agenda.now, Math.min(next, turnAt));
            if (next <= turnAt) {
                agenda.runNext();
            } else if (leader == null) {
                turnAt = NEVER;
            } else {
                turn(leader);
            }
        }
    }

    private void turn(Leader serving) {
        long now = agenda.now;
        double plansBefore = tally.of("plans") + tally.of("drafts");
        clock.beginTurn();
        for (Applied batch; (batch = applied.poll()) != null; spent(Phase.APPLYING)) {
            serving.applied(batch, now);
        }
        for (int taken = 0; taken < 2048 && !messages.isEmpty(); taken++) {
            Message message = messages.remove();
            serving.receive(message, now);
            spent(message instanceof Message.Gossip ? Phase.GOSSIP_HEAR : Phase.PROBES);
        }
        serve(serving, others, 2048);
        serve(serving, queries, 1024);
        long due = serving.advance(now, StandInSettings.dateMs(now));
        shed = serving.overloadedTenants();
        spent(Phase.TICKS);
        long endsAt = now + clock.endTurn();

        boolean more = !messages.isEmpty() || !others.isEmpty() || !queries.isEmpty();
        boolean planned = tally.of("plans") + tally.of("drafts") > plansBefore;
        // Where turns take no time, pauses stand in for it, unless queries are left to plan.
        boolean hurries = (more || (planned && due <= now)) && (settings.slow == 0 || now < STARTED);
        long pause =
                now >= STARTED ? Math.max(settings.gap, serving.beat()) : now >= STARTED - S / 4 ? 10 * MS : 40 * MS;
        busyUntil = Math.max(endsAt, now + (hurries ? 0 : pause));
        turnAt = Math.max(busyUntil, more ? now : Math.min(due, now + 100 * MS));

        agenda.now = endsAt;
        for (int place = 0; place < outputs.size(); place++) {
            outputs.get(place).run();
        }
        outputs.clear();
        agenda.now = now;
    }

    private void serve(Leader serving, Queue<Call> lane, int most) {
        for (int taken = 0; taken < most && !lane.isEmpty(); taken++) {
            Call call = lane.remove();
            Consumer<Answer> reply = answer -> outputs.add(() -> {
                if (losesLeader) {
                    unanswered.remove(call);
                }
                call.reply.accept(answer);
            });
            serving.request(call.request, reply, agenda.now);
            spent(call.phase);
        }
    }

    @Override
    public void propose(Batch batch) {
        outputs.add(() -> agenda.at(agenda.now + settings.commit, () -> commit(batch)));
    }

    private void commit(Batch batch) {
        if (leader == null || batch.epoch() != epoch) {
            return;
        }
        record(batch);
        long before = TurnClock.cpuNanos();
        applied.add(Objects.requireNonNull(ledger.apply(batch)));
        tally.ledgerNanos += TurnClock.cpuNanos() - before;
        wake();
        if (agenda.now >= settings.from) {
            tally.count("batches", 1);
            tally.count(
                    "log bytes",
                    index == settings.busiest() ? EncodedBatch.packed(batch).bytes().length : 0);
            batch.entries().forEach(entry -> tally.count("record: " + kindOf(entry), 1));
        }
    }

    private void record(Batch batch) {
        if (recording != null) {
            RecordedLog.append(recording, batch);
        }
    }

    private String kindOf(Entry entry) {
        if (entry instanceof Entry.Lent lent) {
            return "loan of " + kindOf(world.estate.resource(lent.resource()));
        }
        return entry instanceof Entry.Returned returned
                ? "loan of " + kindOf(world.estate.resource(returned.resource()))
                : entry.getClass().getSimpleName();
    }

    /** Tenants' limits and the sites' pools are told apart by how their names begin. */
    private static String kindOf(Resource resource) {
        int colon = resource.name().indexOf(':');
        return colon < 0 ? resource.kind().toString() : resource.name().substring(0, colon);
    }

    @Override
    public void sendToCell(int cell, Message.Gossip gossip) {
        outputs.add(() -> network.sendToCell(cell, gossip));
    }

    @Override
    public void sendToSite(String site, Message.Probe probe) {
        outputs.add(() -> network.sendToSite(site, probe));
    }

    @Override
    public long stopwatch() {
        return clock.stopwatch();
    }

    @Override
    public SideWork beginSideBySide(int pieces, List<IntConsumer> hands) {
        return clock.beginSideBySide(pieces, hands, this::wake);
    }

    @Override
    public double mostOwnPlanning() {
        return agenda.now >= STARTED ? settings.mostOwnPlanning : Double.POSITIVE_INFINITY;
    }

    @Override
    public void lostOnTour() {
        tally.count("lost on tours", 1);
    }

    @Override
    public Tracer tracer() {
        return this;
    }

    @Override
    public void spent(Phase phase) {
        clock.spent(phase);
    }

    @Override
    public void took(String id, Step step) {
        clients.took(id, step);
    }
}
