package dev.tollgate.admission.state;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Outbox;
import dev.tollgate.admission.leader.Leader;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.model.Footprint;
import dev.tollgate.model.Query;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Gathers entries into batches for the log, and hands each outcome to whoever proposed the entry. */
public final class Proposals {
    /** Counted in entries, inputs, parts and KiB, to keep a batch's bytes within what the log takes. */
    private static final int MAX_BATCH_WEIGHT = 4000;
    /** Entries gather this long for each batch that is under way. The log is dear by the batch, so a slow one gets fewer. */
    private static final long GATHER_TIME = Timeline.MILLISECOND;

    private static final long MAX_GATHER_TIME = 20 * Timeline.MILLISECOND;

    public static final int MAX_UNAPPLIED = 20_000;

    /** Told what became of one entry. */
    @FunctionalInterface
    public interface Listener {
        void applied(Outcome outcome);

        /** The leader resigned first, and the entry may or may not commit. */
        default void abandoned() {}
    }

    private record Unsent(Entry entry, int weight) {}

    private final long epoch;
    private final Timeline time;
    private final Beat beat;
    private final ResourceStates states;
    private final Outbox outbox;
    private final Deque<Listener> listeners = new ArrayDeque<>();
    private final Deque<Unsent> unsent = new ArrayDeque<>();
    /** When each batch that is under way was sent. */
    private final Deque<Long> sentAt = new ArrayDeque<>();

    private long lastSeq;
    private long lastAppliedSeq;
    private long lastSentAt = Timeline.LONG_AGO;

    Proposals(long epoch, Timeline time, Beat beat, ResourceStates states, Outbox outbox) {
        this.beat = beat;
        this.states = states;
        this.epoch = epoch;
        this.time = time;
        this.outbox = outbox;
    }

    public void add(Entry entry, Listener listener) {
        add(entry, weight(entry), listener);
    }

    /** For a caller that knows the entry's weight, since reading a query again costs many cache misses. */
    public void add(Entry entry, int weight, Listener listener) {
        if (entry instanceof Entry.Amend amend) {
            states.expect(amend.charter());
        }
        unsent.add(new Unsent(entry, weight));
        listeners.add(listener);
    }

    /** Puts an entry ahead of all that are not sent yet. Nobody is told its outcome. */
    public void addFirst(Entry entry) {
        Deque<Listener> later = new ArrayDeque<>();
        unsent.forEach(waiting -> later.addFirst(listeners.removeLast()));
        unsent.addFirst(new Unsent(entry, weight(entry)));
        listeners.add(outcome -> {});
        listeners.addAll(later);
    }

    /** A caller takes a refusal of its input as final, so the leader first shows that it still leads, and is not behind. */
    public void refuse(Answer.Invalid refusal, Consumer<Answer> reply) {
        add(new Entry.Barrier(), reply, outcome -> refusal);
    }

    /** Proposes an entry for a caller, who is told to try again if the leader resigns first. */
    public void add(Entry entry, Consumer<Answer> reply, Function<Outcome, Answer> answer) {
        add(entry, new Listener() {
            @Override
            public void applied(Outcome outcome) {
                reply.accept(answer.apply(outcome));
            }

            @Override
            public void abandoned() {
                reply.accept(Answer.RESIGNED);
            }
        });
    }

    /** Whether the log has fallen so far behind that no new query should be planned. */
    public boolean backedUp() {
        return listeners.size() > MAX_UNAPPLIED;
    }

    /** How long the oldest batch that is under way has been, or 0. */
    public long lag() {
        return sentAt.isEmpty() ? 0 : time.now() - sentAt.element();
    }

    /** Whether it has fallen so much further behind that even renewals should wait outside it. */
    public boolean isFull() {
        return listeners.size() > 2 * MAX_UNAPPLIED;
    }

    /** Names the next batch, for {@link #hasApplied}. */
    public long nextSeq() {
        return lastSeq + 1;
    }

    public boolean hasApplied(long seq) {
        return lastAppliedSeq >= seq;
    }

    public long nextFlush() {
        return unsent.isEmpty() ? Timeline.NEVER : gathersUntil();
    }

    /** From then on, an entry is proposed by the same {@link Leader#advance} that adds it. */
    public long gathersUntil() {
        long forTheLog = listeners.size() == unsent.size()
                ? time.now()
                : lastSentAt + Math.min(MAX_GATHER_TIME, GATHER_TIME * (lastSeq - lastAppliedSeq));
        // Every second beat, wherever in its turn the last batch left.
        return Math.max(forTheLog, lastSentAt + 7 * beat.length() / 4);
    }

    public void flushIfDue(long wallMs) {
        if (nextFlush() > time.now()) {
            return;
        }

        lastSentAt = time.now();
        while (!unsent.isEmpty()) {
            List<Entry> entries = new ArrayList<>();
            for (int weight = 0; weight < MAX_BATCH_WEIGHT && !unsent.isEmpty(); ) {
                weight += unsent.element().weight;
                entries.add(unsent.remove().entry);
            }
            sentAt.add(time.now());
            outbox.propose(new Batch(epoch, ++lastSeq, wallMs, entries));
        }
    }

    public void applied(Applied applied) {
        lastAppliedSeq++;
        sentAt.poll();
        applied.outcomes().forEach(outcome -> listeners.remove().applied(outcome));
    }

    public void abandon() {
        unsent.clear();
        while (!listeners.isEmpty()) {
            listeners.remove().abandoned();
        }
    }

    private static int weight(Entry entry) {
        if (entry instanceof Entry.Admit admit) {
            return weight(admit.query()) + admit.decision().placement().parts().size();
        }
        if (entry instanceof Entry.Complete complete) {
            return 1 + (int) (Footprint.of(complete.actual()) >> 10);
        }
        if (entry instanceof Entry.RenewGroup renewal) {
            return 1 + (int) (renewal.round().bytes() >> 8);
        }
        return entry instanceof Entry.Reject reject ? weight(reject.query()) : 1;
    }

    /** An admission weighs one more for each part. */
    public static int weight(Query query, long footprint) {
        return 1 + query.inputs().size() + query.labels().size() + (int) (footprint >> 10);
    }

    private static int weight(Query query) {
        return weight(query, Footprint.of(query));
    }
}
