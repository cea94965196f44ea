package dev.tollgate.replica.raft.peers;

import dev.tollgate.replica.store.Threads;
import dev.tollgate.transport.Errors;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the other replicas for their status, each on a thread of its own, so that a dead one holds up nothing. */
public final class StatusPoller implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StatusPoller.class);
    private static final long LEAST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
    private static final long MOST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** The pause is this share of the time that polling has gone on, so a long wait costs little, and is little longer. */
    private static final long PAUSES_PER_SPELL = 20;

    private static final long SPELL_ENDS_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Each failure costs a new connection. */
    private static final long PAUSES_AFTER_FAULT = 3;

    private static final long FIRST_TIMEOUT_MS = 3000;
    private static final long LONGEST_TIMEOUT_MS = 12_000;
    private static final long ROUND_TRIPS_PER_ANSWER = 3;

    /** The calls to another replica. Both may block for seconds. */
    public interface Line {
        PeerStatus ask(String name, long timeoutMs) throws IOException;

        void hangUp(String name);
    }

    /**
     * The outcome of one poll: a status or a fault.
     *
     * @param refused the connection was refused or closed, which a process that is only slow never causes
     */
    public record Poll(
            long askedNanos,
            long answeredNanos,
            @Nullable PeerStatus status,
            @Nullable String fault,
            boolean refused) {
        public boolean askedAfter(long nanos) {
            return askedNanos - nanos > 0;
        }

        public long tookMs() {
            return TimeUnit.NANOSECONDS.toMillis(answeredNanos - askedNanos);
        }
    }

    private final ExecutorService threads = Executors.newCachedThreadPool(Threads.named("raft-poll"));
    private final Set<String> underWay = ConcurrentHashMap.newKeySet();
    private final Map<String, Poll> latest = new ConcurrentHashMap<>();
    private final Map<String, Long> reached = new ConcurrentHashMap<>();
    private final Map<String, Long> timeoutsMs = new ConcurrentHashMap<>();
    private final Map<String, Long> roundTripsMs = new ConcurrentHashMap<>();
    private final Line line;
    private volatile long wantedNanos = System.nanoTime();
    private volatile long spellBeganNanos = wantedNanos;

    public StatusPoller(Line line) {
        this.line = line;
    }

    /** Returns at once. It does nothing while that replica is being asked, or has only just been. */
    public void poll(String name) {
        long now = System.nanoTime();
        if (now - wantedNanos > SPELL_ENDS_NANOS) {
            spellBeganNanos = now;
        }
        wantedNanos = now;
        long pauseNanos =
                Math.max(LEAST_PAUSE_NANOS, Math.min(MOST_PAUSE_NANOS, (now - spellBeganNanos) / PAUSES_PER_SPELL));
        Poll last = latest.get(name);
        boolean due =
                last == null || now - last.answeredNanos > pauseNanos * (last.status == null ? PAUSES_AFTER_FAULT : 1);
        if (due && underWay.add(name)) {
            inBackground(() -> ask(name));
        }
    }

    public @Nullable Poll latest(String name) {
        return latest.get(name);
    }

    /** The status in the latest poll, if that was asked after the given time and succeeded. */
    public @Nullable PeerStatus statusSince(String name, long nanos) {
        Poll poll = latest.get(name);
        return poll != null && poll.askedAfter(nanos) ? poll.status : null;
    }

    /** How long an answer of that replica may take, by what its answers have taken. It allows for opening a connection. */
    public long patienceMs(String name) {
        return Math.min(LONGEST_TIMEOUT_MS, ROUND_TRIPS_PER_ANSWER * roundTripsMs.getOrDefault(name, 0L));
    }

    /** The same for the quickest majority. This replica counts as answering at once, since it never polls itself. */
    public long patienceForMostMs(List<String> voters) {
        return voters.stream()
                .mapToLong(this::patienceMs)
                .sorted()
                .skip(voters.size() / 2)
                .findFirst()
                .orElse(0);
    }

    /** Whether that process was the last to answer under the name. */
    public boolean reaches(String name, long incarnation) {
        Long known = reached.get(name);
        return known != null && known == incarnation;
    }

    /** The process that last answered under the name, if that is still to be relied on. */
    public @Nullable Long reached(String name) {
        return reached.get(name);
    }

    void forgetProcess(String name) {
        reached.remove(name);
    }

    /** After a change of address: the old connection may still lead to the old process. */
    public void redial(String name) {
        forgetProcess(name);
        inBackground(() -> line.hangUp(name));
    }

    private void ask(String name) {
        long askedNanos = System.nanoTime();
        long timeoutMs = Objects.requireNonNullElse(timeoutsMs.remove(name), FIRST_TIMEOUT_MS);
        try {
            PeerStatus status = line.ask(name, timeoutMs);
            reached.put(name, status.incarnation());
            Poll poll = new Poll(askedNanos, System.nanoTime(), status, null, false);
            Poll before = latest.put(name, poll);
            allowTwice(name, poll.tookMs());
            if (before != null && before.status != null) {
                // The lesser of two, so that one pause of either process makes nobody slow.
                roundTripsMs.put(name, Math.min(before.tookMs(), poll.tookMs()));
            }
        } catch (IOException | RuntimeException fault) {
            Errors.reportIfFatal(fault);
            Status.Code code = Status.fromThrowable(fault).getCode();
            String why = describe(fault);
            Poll before = latest.put(
                    name, new Poll(askedNanos, System.nanoTime(), null, why, code == Status.Code.UNAVAILABLE));
            if (why.contains("certificate") && (before == null || !Objects.equals(before.fault, why))) {
                LOG.warn("{} cannot be reached: {}", name, why);
            }
            if (code == Status.Code.DEADLINE_EXCEEDED) {
                // The next poll must open a connection too, so with no more time than this one it might never succeed.
                allowTwice(name, timeoutMs);
            }
            // After a failure gRPC refuses calls for up to two minutes, though the peer may be back.
            if (code == Status.Code.UNAVAILABLE || code == Status.Code.DEADLINE_EXCEEDED) {
                line.hangUp(name);
            }
        } finally {
            underWay.remove(name);
        }
    }

    private void allowTwice(String name, long tookMs) {
        timeoutsMs.put(name, Math.max(FIRST_TIMEOUT_MS, Math.min(LONGEST_TIMEOUT_MS, 2 * tookMs)));
    }

    /** gRPC's own message is "io exception", whatever lies beneath. */
    private static String describe(Throwable fault) {
        Throwable root = fault;
        for (Throwable cause = fault; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateException) {
                return "its certificate was refused (" + cause.getMessage() + ")";
            }
            root = cause;
        }
        return Objects.requireNonNullElse(root.getMessage(), root.toString());
    }

    private void inBackground(Runnable work) {
        try {
            threads.execute(work);
        } catch (RejectedExecutionException closed) {
            LOG.trace("The replica has stopped.", closed);
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
