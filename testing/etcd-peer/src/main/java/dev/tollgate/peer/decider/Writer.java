package dev.tollgate.peer.decider;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import dev.tollgate.model.Estate;
import dev.tollgate.peer.store.Counter;
import dev.tollgate.peer.store.Etcd;
import dev.tollgate.peer.store.Ops;
import dev.tollgate.peer.store.Turn;
import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.TxnRequest;
import io.etcd.jetcd.api.TxnResponse;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Gathers operations into transactions, keeps several in flight, and stages again what has failed. */
final class Writer implements AutoCloseable {
    private record Flight(Transaction transaction, ListenableFuture<TxnResponse> response) {}

    /** For each operation. etcd parses calls side by side, so a small transaction would overtake a large one. */
    private static final long HEAD_START_MICROS = 8;

    /** Encoding is kept off the thread that plans. */
    private final ExecutorService encoder = Executors.newSingleThreadExecutor();

    private final Deque<Operation> queue = new ArrayDeque<>();
    private final Deque<Flight> flights = new ArrayDeque<>();
    private final Etcd etcd;
    private final Estate estate;
    private final DeciderSettings settings;
    private final DeciderUsage usage;
    private final Cache cache;
    private final Runnable wake;
    private Turn last;
    private long lastNumber;
    private long oldestLive;
    private long nextSendAt;
    private long committed;
    private long overtaken;
    private long overbooked;
    private long misguessed;

    /** Blocks until it has read all that it needs from etcd. */
    Writer(Etcd etcd, Estate estate, DeciderSettings settings, DeciderUsage usage, Cache cache, Runnable wake) {
        this.etcd = etcd;
        this.estate = estate;
        this.settings = settings;
        this.usage = usage;
        this.cache = cache;
        this.wake = wake;
        last = Turn.take(etcd, settings.number());
        lastNumber = last.number();
        oldestLive = last.oldestLive();
        loadCounters();
        cache.recover(last);
    }

    void add(Operation operation) {
        queue.add(operation);
    }

    /** Planning further ahead would only let the proofs of life grow old. */
    boolean backedUp() {
        return queue.size() >= 2 * settings.batch();
    }

    /** Lets a successor skip the transactions that hold nothing any more. */
    void findOldestLive() {
        oldestLive = cache.unsettled().stream()
                .filter(known -> known.state().decider() == settings.number())
                .mapToLong(known -> known.state().transaction())
                .min()
                .orElse(lastNumber + 1);
    }

    /** Throws if etcd did not answer, since the outcome is then unknown. */
    void collect() {
        while (!flights.isEmpty() && flights.element().response().isDone()) {
            TxnResponse response = Futures.getUnchecked(flights.element().response());
            if (response.getSucceeded()) {
                committed++;
                flights.remove().transaction().committed();
            } else {
                failed(flights.element().transaction(), Etcd.found(response));
            }
        }
    }

    /** Returns when it next has something to send, unless an answer wakes it first. */
    long sendIfDue(long now) {
        if (canSend() && now >= nextSendAt) {
            nextSendAt = now + settings.gapMicros() + HEAD_START_MICROS * send();
        }
        return canSend() ? nextSendAt : Long.MAX_VALUE;
    }

    String totals() {
        return "transactions: %d committed, %d overtaken, %d over a ceiling, %d wrong about an ID"
                .formatted(committed, overtaken, overbooked, misguessed);
    }

    private boolean canSend() {
        return !queue.isEmpty() && flights.size() < settings.depth();
    }

    /** Returns how many operations it sent. */
    private int send() {
        Turn turn = new Turn(last.decider(), last.process(), ++lastNumber, oldestLive);
        Transaction transaction = new Transaction(estate, usage, cache, last, turn);
        for (int staged = 0; staged < settings.batch() && !queue.isEmpty(); staged++) {
            transaction.stage(queue.remove());
        }
        transaction.seal();
        last = turn;
        ListenableFuture<TxnResponse> response = Futures.submitAsync(() -> etcd.send(transaction.request()), encoder);
        response.addListener(wake, Runnable::run);
        flights.add(new Flight(transaction, response));
        return transaction.operations.size();
    }

    /** Those behind it require its turn, which no transaction will ever write, so they fail too. */
    private void failed(Transaction first, List<KeyValue> found) {
        while (!flights.isEmpty()) {
            Transaction undone = flights.removeLast().transaction();
            undone.undo();
            Lists.reverse(undone.operations).forEach(queue::addFirst);
        }
        last = first.previous;
        Turn standing = Turn.of(last.decider(), found.get(0));
        List<KeyValue> counters = found.subList(1, found.size());
        counters.forEach(usage::hear);
        if (standing.process() != last.process()) {
            throw new IllegalStateException("Another process has become decider " + last.decider() + ".");
        } else if (!standing.equals(last)) {
            overtaken++;
        } else if (counters.stream().map(Counter::of).anyMatch(first::exceededBy)) {
            overbooked++;
        } else {
            misguessed++;
            cache.refresh(first.ids());
        }
    }

    private void loadCounters() {
        TxnRequest.Builder found = TxnRequest.newBuilder().addCompare(Ops.hasVersion(new Counter(0, 0, 0).key(), 0));
        for (int decider = 0; decider < settings.deciders(); decider++) {
            for (int resource = 0; resource < estate.resourceCount(); resource++) {
                found.addSuccess(new Counter(decider, resource, 0).put());
            }
        }
        etcd.run(found.build());
        etcd.read(List.of(Ops.getAll(Counter.PREFIX))).forEach(usage::load);
    }

    @Override
    public void close() {
        encoder.shutdownNow();
    }
}
