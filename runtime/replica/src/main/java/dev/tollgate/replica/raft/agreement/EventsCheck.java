package dev.tollgate.replica.raft.agreement;

import dev.tollgate.replica.raft.agreement.EventsService.Outvoted;
import dev.tollgate.replica.raft.agreement.EventsService.Range;
import dev.tollgate.replica.raft.machine.LedgerMachine;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.store.Checksum;
import dev.tollgate.replica.store.Majority;
import dev.tollgate.replica.store.StoredEvents;
import dev.tollgate.replica.store.StoredEvents.Difference;
import dev.tollgate.replica.store.Threads;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.jspecify.annotations.Nullable;

/**
 * Holds the events that a leader is about to archive against those on the other voters' disks, since no digest sees what is
 * changed on its way to a disk. A replica that most voters contradict, the leader too, gives up its history for a copy.
 */
public final class EventsCheck implements Majority, AutoCloseable {
    /** A whole segment must be read in this time. */
    private static final long TIMEOUT_MS = 30_000;

    /** How long a follower may take to write events that the leader has. */
    private static final long WRITTEN_WITHIN_MS = 2000;

    private static final long ASK_AGAIN_MS = 20;

    /** With one replica. Uploads go on without a slow one, which would otherwise gather threads. */
    private static final int MOST_COMPARISONS = 4;

    private final String self;
    private final LocalLog log;
    private final LedgerMachine machine;
    private final EventsService own;
    private final Function<String, ManagedChannel> dial;
    private final ExecutorService threads = Executors.newCachedThreadPool(Threads.named("events-check"));
    private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();
    private final Map<String, Semaphore> turns = new ConcurrentHashMap<>();

    public EventsCheck(
            String self,
            LocalLog log,
            LedgerMachine machine,
            EventsService own,
            Function<String, ManagedChannel> dial) {
        this.self = self;
        this.log = log;
        this.machine = machine;
        this.own = own;
        this.dial = dial;
    }

    @Override
    public void requireSameEvents(long firstSeq, long lastSeq, Checksum blocks) throws IOException {
        List<String> voters = log.voters();
        EventsVote vote = new EventsVote(voters, self);
        for (String other : voters) {
            Semaphore turn = turns.computeIfAbsent(other, name -> new Semaphore(MOST_COMPARISONS));
            if (other.equals(self)) {
                continue;
            } else if (!turn.tryAcquire()) {
                vote.isSilent(other, "it has yet to answer about earlier events");
                continue;
            }
            threads.execute(() -> {
                try {
                    hear(rangeAt(other, firstSeq, lastSeq), blocks, vote);
                } finally {
                    turn.release();
                }
            });
        }
        try {
            if (vote.awaitOutcome()) {
                return;
            }
        } catch (InterruptedException stop) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        Difference lost = vote.majorityAgainst();
        if (lost != null) {
            own.giveWay(new Outvoted(rangeAt(self, firstSeq, lastSeq), blocks, lost.seq()));
        }
        throw new IOException("too few replicas confirm the leader's events (" + vote.objections() + ")");
    }

    private Range rangeAt(String replica, long firstSeq, long lastSeq) {
        return new Range(replica, machine.terms().origin(), firstSeq, lastSeq);
    }

    private void hear(Range range, Checksum ours, EventsVote vote) {
        try {
            Checksum theirs = checksumOnceWritten(range);
            Difference difference = theirs.equals(ours) ? null : firstDifference(range, ours);
            vote.compared(range.replica(), difference);
            if (difference != null && vote.awaitOutcome()) {
                call(range.replica(), EventsService.OUTVOTE, new Outvoted(range, theirs, difference.seq()));
            }
        } catch (IOException | InterruptedException | RuntimeException fault) {
            vote.isSilent(range.replica(), String.valueOf(fault.getMessage()));
            // The connection may lead to an old process, and after a failure gRPC refuses calls for up to two minutes.
            ManagedChannel used = channels.remove(range.replica());
            if (used != null) {
                used.shutdown();
            }
        }
    }

    private Checksum checksumOnceWritten(Range range) throws IOException, InterruptedException {
        long untilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(WRITTEN_WITHIN_MS);
        do {
            Checksum blocks = call(range.replica(), EventsService.SUM, range).blocks();
            if (blocks != null) {
                return blocks;
            }
            Thread.sleep(ASK_AGAIN_MS);
        } while (System.nanoTime() - untilNanos < 0);
        throw new IOException("it has yet to store them");
    }

    /** Other blocks may hold equal events, as after a migration or in another release. */
    private @Nullable Difference firstDifference(Range range, Checksum uploading) throws IOException {
        StoredEvents ours = StoredEvents.in(machine.history());
        if (!ours.checksum(range.firstSeq(), range.lastSeq()).equals(uploading)) {
            throw new IOException("the upload differs from the leader's own disk");
        }
        StoredEvents theirs = StoredEvents.in(
                seq -> call(range.replica(), EventsService.READ, rangeAt(range.replica(), seq, range.lastSeq()))
                        .blocks());
        return ours.firstDifference(theirs, range.firstSeq(), range.lastSeq());
    }

    private <Q, A> A call(String replica, MethodDescriptor<Q, A> method, Q request) throws IOException {
        CallOptions options = CallOptions.DEFAULT
                .withDeadlineAfter(TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .withMaxInboundMessageSize(Integer.MAX_VALUE);
        try {
            return ClientCalls.blockingUnaryCall(channelTo(replica), method, options, request);
        } catch (StatusRuntimeException fault) {
            // Only the code, since the log records each change of a problem's text.
            throw new IOException("it fails with " + fault.getStatus().getCode(), fault);
        }
    }

    private synchronized ManagedChannel channelTo(String replica) throws IOException {
        if (threads.isShutdown()) {
            throw new IOException("this replica has stopped");
        }
        return channels.computeIfAbsent(replica, dial);
    }

    @Override
    public synchronized void close() {
        threads.shutdownNow();
        channels.values().forEach(ManagedChannel::shutdownNow);
    }
}
