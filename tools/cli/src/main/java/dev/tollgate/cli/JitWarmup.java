package dev.tollgate.cli;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.ledger.Batch;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import dev.tollgate.placement.Policy;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.replay.world.World;
import dev.tollgate.replica.store.EncodedBatch;
import dev.tollgate.server.http.WarmUp;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a starting node's code compiled before a backlog needs it. A follower never runs a leader's code, so a replica
 * leads a made-up estate in virtual time. Nothing here touches the real ledger, a disk or a socket.
 */
final class JitWarmup implements Watcher {
    private static final Logger LOG = LoggerFactory.getLogger(JitWarmup.class);

    private static final int FORMAT_ROUNDS = 1000;
    private static final double PER_SECOND = 1000;
    private static final double SECONDS = 5;

    /** More than fits, so that contested plans, loans and refusals have their turn. */
    private static final double LOAD = 1.3;

    private static final long TIMEOUT_MS = 10_000;

    private final Estate estate;
    private final World world;
    private final Scheduler scheduler;
    private int admitted;
    private int refused;

    /** How the made-up queries fared. */
    record Tally(int admitted, int refused) {}

    private JitWarmup(Estate estate, Policy policy) {
        this.estate = estate;
        world = new World(estate, policy);
        scheduler = world.scheduler();
        world.found(estate.charter(), this);
    }

    /** Returns at once. The node works meanwhile, and also if the rehearsal fails. */
    static void start(NodeConfig.Role role, Policy policy) {
        Thread thread = new Thread(() -> rehearse(role, policy), "rehearsal");
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler((dead, cause) -> LOG.warn("The rehearsal failed: {}", cause.toString()));
        thread.start();
    }

    private static void rehearse(NodeConfig.Role role, Policy policy) {
        long startMs = Monotonic.millis();
        if (role == NodeConfig.Role.REPLICA) {
            lead(policy);
        }
        for (int round = 0; round < FORMAT_ROUNDS; round++) {
            WarmUp.run();
        }
        LOG.info("Rehearsed for {} ms.", Monotonic.millis() - startMs);
    }

    static Tally lead(Policy policy) {
        Workload traffic = Workload.of("blink", 1)
                .withPerMinute(60 * PER_SECOND)
                .withSeconds(SECONDS)
                .withLoad(LOAD);
        JitWarmup rehearsal = new JitWarmup(Estate.of(traffic.topology()), policy);
        traffic.forEach(rehearsal::submit);
        rehearsal.scheduler.runUntil(rehearsal.scheduler.now() + 2 * Scheduler.SECOND);
        return new Tally(rehearsal.admitted, rehearsal.refused);
    }

    /** Every other second's queries come at once, as a backlog does. */
    private void submit(TraceLine line) {
        long second = (long) line.atS();
        scheduler.runUntil(Scheduler.micros(second % 2 == 0 ? line.atS() : second + 1));
        Query query = line.query();
        int home = estate.homeOf(query.id());
        int site = world.group(home).siteOf(0);
        world.ask(site, home, new Request.Submit(query, TIMEOUT_MS), answer -> {
            if (answer instanceof Answer.Recorded recorded && recorded.record().mayRun()) {
                world.ask(site, home, new Request.Renew(query.id()), renewed -> {});
                scheduler.after(
                        Scheduler.micros(line.runsS()),
                        () -> world.ask(site, home, new Request.Complete(query.id(), null), completed -> {}));
            }
        });
    }

    @Override
    public void answered(LeaderProcess leader, Request request, Answer answer, long askedAt) {
        WarmUp.carry(request, answer);
    }

    @Override
    public void received(LeaderProcess leader, Message message) {
        WarmUp.carry(message);
    }

    @Override
    public void probed(LeaderProcess leader, Message.Probe probe) {
        WarmUp.carry(probe);
    }

    @Override
    public void proposed(LeaderProcess leader, Batch batch) {
        EncodedBatch.read(EncodedBatch.packed(batch).bytes());
    }

    @Override
    public void recorded(int cell, Event event) {
        admitted += event instanceof Event.Admit ? 1 : 0;
        refused += event instanceof Event.Reject ? 1 : 0;
    }
}
