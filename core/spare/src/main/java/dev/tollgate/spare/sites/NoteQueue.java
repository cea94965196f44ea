package dev.tollgate.spare.sites;

import dev.tollgate.model.SpareNote;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A node's {@link SpareNote}s on their way to their homes. Each cell has one numbered message under way, until that is heard. */
public final class NoteQueue {
    /** How the notes travel. */
    public interface Post {
        /** To the home of the first note. {@code settled} is told once, and false asks for a repeat. */
        void send(long number, List<SpareNote> notes, Consumer<Boolean> settled);
    }

    private static final int MOST_IN_A_MESSAGE = 500;

    /** For one cell, so that a lost one crowds out no other. */
    private static final int MOST_QUEUED = 20_000;

    private static final class Line {
        final Deque<SpareNote> queued = new ArrayDeque<>();
        List<SpareNote> underWay = List.of();
        long number;
        boolean awaited;
    }

    private final Post post;
    private final Map<Integer, Line> byHome = new TreeMap<>();
    private long lastNumber;
    private long dropped;
    private long nextRoundAt = SpareTimes.LONG_AGO;

    public NoteQueue(Post post) {
        this.post = post;
    }

    /** A stop goes at once, so that it is in the record by the time that the holder has cancelled. */
    public void add(int home, SpareNote note) {
        Line line = byHome.computeIfAbsent(home, absent -> new Line());
        if (line.queued.size() >= MOST_QUEUED) {
            dropped++;
        } else if (note.stop() == null) {
            line.queued.add(note);
        } else {
            line.queued.addFirst(note);
            send(line);
        }
    }

    public void tick(long now) {
        if (now >= nextRoundAt) {
            nextRoundAt = now + SpareTimes.ROUND;
            byHome.values().forEach(this::send);
        }
    }

    public boolean isEmpty() {
        return byHome.values().stream().allMatch(line -> line.queued.isEmpty() && line.underWay.isEmpty());
    }

    /** How many notes have found no room. */
    public long dropped() {
        return dropped;
    }

    private void send(Line line) {
        if (line.awaited || (line.underWay.isEmpty() && line.queued.isEmpty())) {
            return;
        }
        if (line.underWay.isEmpty()) {
            List<SpareNote> next = new ArrayList<>();
            while (next.size() < MOST_IN_A_MESSAGE && !line.queued.isEmpty()) {
                next.add(line.queued.remove());
            }
            line.underWay = next;
            line.number = ++lastNumber;
        }
        line.awaited = true;
        post.send(line.number, line.underWay, settled -> {
            line.awaited = false;
            if (settled) {
                line.underWay = List.of();
                if (line.queued.size() >= MOST_IN_A_MESSAGE
                        || (!line.queued.isEmpty() && line.queued.element().stop() != null)) {
                    send(line);
                }
            }
        });
    }
}
