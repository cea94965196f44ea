package dev.tollgate.spare.sites;

import dev.tollgate.model.SpareNote;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's {@link SpareNote}s on their way to their homes. Each cell has one numbered message under way, until that is heard. */
public final class NoteQueue {
    /** How the notes travel. */
    public interface Post {
        /** To the home of the first note. {@code settled} is told once, and false asks for a repeat. */
        void send(long number, List<SpareNote> notes, Consumer<Boolean> settled);
    }

    private static final int MOST_IN_A_MESSAGE = 500;

    /**
     * For one cell, so that a lost one crowds out no other. A query's grants are added up, so this is a number of queries, and
     * well above the claims that an agent keeps.
     */
    private static final int MOST_QUEUED = 500_000;

    private record Grantee(String id, @Nullable String site) {}

    private static final class Line {
        final Deque<SpareNote> stops = new ArrayDeque<>();
        final Map<Grantee, SpareNote> grants = new LinkedHashMap<>();
        List<SpareNote> underWay = List.of();
        long number;
        boolean awaited;

        int queued() {
            return stops.size() + grants.size();
        }

        List<SpareNote> takeSome() {
            List<SpareNote> next = new ArrayList<>();
            while (next.size() < MOST_IN_A_MESSAGE && !stops.isEmpty()) {
                next.add(stops.remove());
            }
            for (Iterator<SpareNote> oldest = grants.values().iterator();
                    next.size() < MOST_IN_A_MESSAGE && oldest.hasNext();
                    oldest.remove()) {
                next.add(oldest.next());
            }
            return next;
        }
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
        Grantee grantee = new Grantee(note.id(), note.site());
        SpareNote earlier = note.stop() == null ? line.grants.get(grantee) : null;
        if (earlier != null) {
            long millicoreS = earlier.millicoreS() + note.millicoreS();
            line.grants.put(grantee, new SpareNote(note.id(), note.tenant(), note.site(), millicoreS, null));
        } else if (line.queued() >= MOST_QUEUED) {
            dropped++;
        } else if (note.stop() == null) {
            line.grants.put(grantee, note);
        } else {
            line.stops.addFirst(note);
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
        return byHome.values().stream().allMatch(line -> line.queued() == 0 && line.underWay.isEmpty());
    }

    /** How many notes have found no room. */
    public long dropped() {
        return dropped;
    }

    private void send(Line line) {
        if (line.awaited || (line.underWay.isEmpty() && line.queued() == 0)) {
            return;
        }
        if (line.underWay.isEmpty()) {
            line.underWay = line.takeSome();
            line.number = ++lastNumber;
        }
        line.awaited = true;
        post.send(line.number, line.underWay, settled -> {
            line.awaited = false;
            if (settled) {
                line.underWay = List.of();
                if (line.queued() >= MOST_IN_A_MESSAGE || !line.stops.isEmpty()) {
                    send(line);
                }
            }
        });
    }
}
