package dev.tollgate.server.spare;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Estate;
import dev.tollgate.model.SpareNote;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.Deadline;
import dev.tollgate.spare.sites.NoteQueue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Carries a node's notes of granted spare and of stops to the queries' homes. */
public final class SpareNotes {
    /** A node that stops gives up once no note has been heard for this long, or after that many such waits. */
    private static final long LAST_NOTES_MS = 1000;

    private static final int MOST_LAST_WAITS = 15;

    private final SpareThread thread;
    private final ClusterRouter cluster;
    private final NoteQueue queue = new NoteQueue(this::send);
    private final long run = ThreadLocalRandom.current().nextLong();
    private final CompletableFuture<Boolean> allTold = new CompletableFuture<>();
    private boolean stopping;
    private volatile long dropped;
    private final AtomicLong heard = new AtomicLong();

    public SpareNotes(SpareThread thread, ClusterRouter cluster) {
        this.thread = thread;
        this.cluster = cluster;
        thread.everyTick(now -> {
            queue.tick(now);
            dropped = queue.dropped();
            if (stopping && queue.isEmpty()) {
                allTold.complete(true);
            }
        });
    }

    /** Any thread may ask. */
    public long dropped() {
        return dropped;
    }

    /** Waits for what has been added so far to be heard, for as long as that makes progress. */
    public void finish() {
        thread.run(now -> stopping = true);
        long before = -1;
        for (int waits = 0; waits < MOST_LAST_WAITS && !allTold.isDone() && heard.get() > before; waits++) {
            before = heard.get();
            allTold.copy()
                    .completeOnTimeout(false, LAST_NOTES_MS, TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    /** On the spare thread. An ID may name a site that this node has yet to hear of. */
    void add(SpareNote note) {
        Estate estate = cluster.estate();
        if (estate.knowsHomeOf(note.id())) {
            queue.add(estate.homeOf(note.id()), note);
        } else {
            var unused =
                    cluster.syncNearest().whenComplete((synced, fault) -> thread.offer(1, now -> addIfKnown(note)));
        }
    }

    private void addIfKnown(SpareNote note) {
        if (cluster.estate().knowsHomeOf(note.id())) {
            add(note);
        }
    }

    private void send(long number, List<SpareNote> notes, Consumer<Boolean> settled) {
        String id = notes.get(0).id();
        cluster.askHome(
                id,
                new Request.NoteSpare(id, run, number, notes),
                Deadline.after(ClusterRouter.VIEW_TIMEOUT_MS),
                answer -> {
                    boolean again = answer instanceof Answer.Unavailable
                            || answer instanceof Answer.Overloaded
                            || answer instanceof Answer.Misdirected;
                    heard.addAndGet(again ? 0 : 1);
                    thread.run(now -> settled.accept(!again));
                });
    }
}
