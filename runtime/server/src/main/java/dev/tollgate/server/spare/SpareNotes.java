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
import java.util.function.Consumer;

/** Carries a node's notes of granted spare and of stops to the queries' homes. */
public final class SpareNotes {
    private static final long LAST_NOTES_MS = 1000;

    private final SpareThread thread;
    private final ClusterRouter cluster;
    private final NoteQueue queue = new NoteQueue(this::send);
    private final long run = ThreadLocalRandom.current().nextLong();
    private final CompletableFuture<Boolean> allTold = new CompletableFuture<>();
    private boolean stopping;
    private volatile long dropped;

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

    /** Waits a moment for what has been added so far to be heard. */
    public void finish() {
        thread.run(now -> stopping = true);
        allTold.completeOnTimeout(false, LAST_NOTES_MS, TimeUnit.MILLISECONDS).join();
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
                    thread.run(now -> settled.accept(!again));
                });
    }
}
