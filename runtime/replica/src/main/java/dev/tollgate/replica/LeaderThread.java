package dev.tollgate.replica;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.leader.Leader;
import dev.tollgate.admission.requests.DraftedVersion;
import dev.tollgate.admission.requests.Screening;
import dev.tollgate.clock.BootClock;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.model.Estate;
import dev.tollgate.replica.raft.Consensus;
import dev.tollgate.replica.raft.machine.Pulse;
import dev.tollgate.replica.raft.ratis.Epochs;
import dev.tollgate.replica.store.Threads;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.Shed;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Leader} while this replica leads, and a new one in a new epoch whenever a proposal is in doubt. */
final class LeaderThread implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderThread.class);
    private static final Answer NOT_LEADING = new Answer.Unavailable("This replica does not lead its cell.");
    private static final Answer FAILED =
            new Answer.Invalid("", "The cell's leader fails on this request. Its log has the cause.");
    /** A cell that has had a leader for less than this, since this replica started, may have come back on old disks. */
    private static final long COLD_MICROS = 5_000_000;

    private static final long NO_EPOCH = -1;
    private static final long MAX_SLEEP_MICROS = 100_000;
    private static final long REOPEN_PAUSE_MICROS = 20_000;

    /** So many faults, each soon after the last, show that a new epoch is no cure. */
    private static final int MOST_FAULTS = 3;

    private static final long FAULT_MEMORY_MICROS = 30_000_000;

    /**
     * Several times what a turn plans, so that a queue forms where the leader sees it, and no query waits here only to
     * be refused. Yet a turn keeps renewals, releases and commits waiting for only a few milliseconds.
     */
    private static final int QUERIES_PER_TURN = 1024;

    private static final int MESSAGES_PER_TURN = 2048;

    /** Makes the leader of an epoch that has opened. */
    @FunctionalInterface
    interface Founder {
        Leader found(Applied opening, long nowMicros);
    }

    private record Standing(Leader leader) implements Triage.Standing {
        @Override
        public boolean holdsLease(String id) {
            return leader.holdsLease(id);
        }

        @Override
        public boolean logIsBackedUp() {
            return leader.logIsBackedUp();
        }

        @Override
        public boolean logIsFull() {
            return leader.logIsFull();
        }
    }

    /** The date at which the leaders' clock began. */
    final long originMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());

    final Shed.Counts shed = new Shed.Counts();

    /** Where Linux shows how long this thread has waited for a core. */
    volatile @Nullable Path procFolder;

    private final Inbox inbox = new Inbox(shed, Monotonic::millis);
    private final long originNanos = BootClock.nanos();
    private final AtomicLong lostEpoch = new AtomicLong(NO_EPOCH);
    private final Consensus consensus;
    private final Founder founder;
    private final BooleanSupplier mayLead;
    private final int cells;
    private final Thread thread;
    private final Replies replies;
    private final OldIds oldIds;
    private final AtomicLong turns = new AtomicLong();
    private volatile long epoch = NO_EPOCH;
    private volatile boolean closed;
    /** It takes a turn after its rest, and so need not be woken. */
    private volatile boolean resting;

    private volatile Set<String> shedTenants = Set.of();
    /** The leader's, as of its last turn. */
    private volatile @Nullable Estate estate;

    private long lastEpoch = NO_EPOCH;
    private long reopenAtMicros;
    private int faults;
    private long faultAtMicros;
    private boolean everLed;
    private long leaderlessAtMicros;
    private @Nullable Leader leader;

    LeaderThread(
            Consensus consensus, Founder founder, BooleanSupplier mayLead, int cells, Consumer<Throwable> onDeath) {
        this.consensus = consensus;
        this.founder = founder;
        this.mayLead = mayLead;
        this.cells = cells;
        thread = Threads.named("leader").newThread(this::run);
        thread.setUncaughtExceptionHandler((dead, cause) -> onDeath.accept(cause));
        replies = new Replies(thread);
        oldIds = new OldIds(consensus::history);
    }

    void start() {
        thread.start();
    }

    void request(Request request, Consumer<Answer> reply) {
        request(request, null, reply, false);
    }

    void request(Request edit, @Nullable DraftedVersion draft, Consumer<Answer> reply) {
        request(edit, draft, reply, false);
    }

    private void request(Request request, @Nullable DraftedVersion draft, Consumer<Answer> reply, boolean lookedUp) {
        if (closed || !consensus.elected()) {
            reply.accept(NOT_LEADING);
        } else if (isShed(request)) {
            shed.add(Shed.LEADER_BEHIND);
            reply.accept(Answer.OVERLOADED);
        } else if (!enqueue(request, draft, reply, lookedUp)) {
            shed.add(Shed.LEADER_BEHIND);
            reply.accept(Inbox.TOO_MANY);
        } else if (closed) {
            inbox.refuseArrivals(NOT_LEADING);
        } else {
            wake();
        }
    }

    private boolean isShed(Request request) {
        String tenant = Inbox.tenantOf(request);
        return tenant != null && shedTenants.contains(tenant);
    }

    private boolean enqueue(Request request, @Nullable DraftedVersion draft, Consumer<Answer> reply, boolean lookedUp) {
        if (request instanceof Request.Submit submit) {
            consensus.history().expect(submit.query().id());
        }
        Estate known = estate;
        Screening screening = draft != null ? Screening.of(draft) : known == null ? null : Screening.of(request, known);
        return inbox.offer(new Inbox.Call(request, screening, reply, lookedUp));
    }

    void receive(Message message) {
        if (epoch != NO_EPOCH && inbox.messages.offer(message)) {
            wake();
        }
    }

    /** Null unless the thread runs. It takes ten turns a second even while this replica only follows. */
    @Nullable
    Pulse pulse(Pulse.Reads ofRecords) {
        return thread.isAlive()
                ? new Pulse(
                        turns.get(),
                        ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()),
                        oldIds.reads(),
                        ofRecords)
                : null;
    }

    boolean hasEpoch() {
        return epoch != NO_EPOCH;
    }

    boolean leads(long ofEpoch) {
        return ofEpoch == epoch;
    }

    void applied(Applied applied) {
        if (applied.epoch() == epoch && inbox.applied.offer(applied)) {
            wake();
        }
    }

    void lost(long doubtful) {
        lostEpoch.accumulateAndGet(doubtful, Math::max);
        wake();
    }

    void wake() {
        if (!resting) {
            LockSupport.unpark(thread);
        }
    }

    private void run() {
        procFolder = Threads.procFolder();
        try {
            while (!closed) {
                turns.lazySet(turns.get() + 1);
                long beganAt = nowMicros();
                long sleepMicros = Math.min(safeTurn(), nowMicros() + MAX_SLEEP_MICROS) - nowMicros();
                long nextBeat = leader == null ? beganAt : beganAt + leader.beat();
                if (nextBeat > nowMicros()) {
                    restUntil(nextBeat);
                } else if (leader == null || !inbox.hasWorkFor(new Standing(leader))) {
                    LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(sleepMicros));
                }
            }
        } finally {
            closed = true;
            inbox.refuseAll(NOT_LEADING);
            resign();
        }
    }

    private void restUntil(long micros) {
        resting = true;
        for (long left; (left = micros - nowMicros()) > 0; ) {
            LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(left));
        }
        resting = false;
    }

    /** The leader's state is only a plan, so after a fault it is enough to start again from the ledger. */
    private long safeTurn() {
        try {
            return turn();
        } catch (RuntimeException fault) {
            LOG.error("The leader failed, and starts again in a new epoch.", fault);
            faults = recentFaults() + 1;
            faultAtMicros = nowMicros();
            if (faults >= MOST_FAULTS) {
                consensus.leaderKeepsFailing();
            }
            resign();
            return reopenAtMicros;
        }
    }

    private int recentFaults() {
        return nowMicros() - faultAtMicros < FAULT_MEMORY_MICROS ? faults : 0;
    }

    /** Returns when the next turn is due. */
    private long turn() {
        long term = consensus.leadingTerm();
        if (!everLed) {
            leaderlessAtMicros = nowMicros();
            everLed = consensus.leader() != null;
        }
        if (epoch != NO_EPOCH && (Epochs.termOf(epoch) != term || lostEpoch.get() >= epoch)) {
            resign();
        }
        if (!consensus.elected()) {
            inbox.refuseAll(NOT_LEADING);
        }
        if (epoch == NO_EPOCH && term != Consensus.NOT_LEADING) {
            if (nowMicros() < reopenAtMicros) {
                return reopenAtMicros;
            }
            if (!mayLead.getAsBoolean() || consensus.leadingTerm() != term) {
                return nowMicros() + REOPEN_PAUSE_MICROS;
            }
            lastEpoch = Epochs.next(term, lastEpoch);
            epoch = lastEpoch;
            consensus.propose(Batch.opening(epoch, System.currentTimeMillis()));
        }
        inbox.applied.take(Integer.MAX_VALUE, this::deliver);
        return leader == null ? Long.MAX_VALUE : serve(leader);
    }

    private void deliver(Applied applied) {
        if (applied.epoch() != epoch) {
            return;
        }
        if (leader == null) {
            leader = founder.found(applied, nowMicros());
            if (nowMicros() - leaderlessAtMicros < COLD_MICROS) {
                leader.awaitWitnesses(cells);
            }
            LOG.info("Leading in epoch {}.", epoch);
        } else {
            leader.applied(applied, nowMicros());
            replies.flush();
        }
    }

    /** Each input is dated after it is taken, so that nothing seems to have arrived earlier than it did. */
    private long serve(Leader serving) {
        Predicate<String> holdsLease = serving::holdsLease;
        Consumer<Inbox.Call> ask = call -> {
            if (call.lookedUp() || !oldIds.mayWaitForDisk(call.request(), holdsLease)) {
                ask(serving, call);
            } else {
                oldIds.lookUp(call.request(), () -> request(call.request(), null, call.reply(), true), () -> {
                    shed.add(Shed.LEADER_BEHIND);
                    call.reply().accept(OldIds.TOO_MANY);
                });
            }
        };
        inbox.messages.take(MESSAGES_PER_TURN, message -> serving.receive(message, nowMicros()));
        inbox.takeOthers(new Standing(serving), ask);
        inbox.takeQueries(QUERIES_PER_TURN, ask);
        replies.flush();
        long due = serving.advance(nowMicros(), System.currentTimeMillis());
        replies.flush();
        shedTenants = serving.overloadedTenants();
        estate = serving.estate();
        return due;
    }

    /** A request whose handler throws has left the inbox, and the leader may or may not hold its reply. */
    private void ask(Leader serving, Inbox.Call call) {
        AtomicBoolean answered = new AtomicBoolean();
        Consumer<Answer> caller = replies.collecting(call.reply());
        Consumer<Answer> reply = answer -> {
            if (!answered.getAndSet(true)) {
                caller.accept(answer);
            }
        };
        try {
            serving.request(call.request(), call.screening(), reply, nowMicros());
        } catch (RuntimeException fault) {
            // Each try ends an epoch, so in the end the caller gets an answer that nobody tries again.
            reply.accept(recentFaults() + 1 < MOST_FAULTS ? Answer.RESIGNED : FAILED);
            throw fault;
        }
    }

    private void resign() {
        Leader former = leader;
        leader = null;
        shedTenants = Set.of();
        epoch = NO_EPOCH;
        reopenAtMicros = nowMicros() + REOPEN_PAUSE_MICROS;
        if (former != null) {
            LOG.info("Epoch {} has ended.", lastEpoch);
            try {
                former.resign();
            } finally {
                replies.flush();
            }
        }
    }

    private long nowMicros() {
        return TimeUnit.NANOSECONDS.toMicros(BootClock.nanos() - originNanos);
    }

    /** Answers nothing more but refusals. It does not wait. */
    @Override
    public void close() {
        closed = true;
        oldIds.close();
        wake();
    }
}
