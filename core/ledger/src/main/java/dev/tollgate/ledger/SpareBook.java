package dev.tollgate.ledger;

import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.model.SpareNote;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns nodes' {@link SpareNote}s into events, each once, and keeps the reasons of the latest stops for their records. */
public final class SpareBook {
    /** The index of IDs has no room for a reason, so an older stop is only among the events. */
    public static final int MOST_STOPS = 10_000;

    /** A repeat comes within minutes, and a cluster has at most about a thousand nodes. */
    private static final int MOST_RUNS = 4000;

    /** A stored format. */
    public record Stop(String id, Lease.Preempted why) {
        private long digest() {
            return Digests.of(id.hashCode(), why.reason().hashCode(), why.at().hashCode());
        }
    }

    /** The last notes that were heard from one run of a node. A stored format. */
    public record Heard(long run, long number) {}

    /** A stored format. The oldest are first. */
    public record Stored(List<Heard> heard, List<Stop> stops) {}

    private final EventWriter events;
    private final Map<Long, Long> heard = new LinkedHashMap<>();
    private final Map<String, Stop> stops = new LinkedHashMap<>();
    private final List<Stop> newStops = new ArrayList<>();
    private long sumOfDigests;

    SpareBook(@Nullable Stored stored, EventWriter events) {
        this.events = events;
        if (stored != null) {
            stored.heard.forEach(one -> hear(one.run, one.number));
            stored.stops.forEach(this::keep);
        }
    }

    @Nullable
    Stored stored() {
        return heard.isEmpty() && stops.isEmpty()
                ? null
                : new Stored(
                        heard.entrySet().stream()
                                .map(one -> new Heard(one.getKey(), one.getValue()))
                                .toList(),
                        List.copyOf(stops.values()));
    }

    long digest() {
        return sumOfDigests;
    }

    /** Those of this batch, or for a new leader all that are kept. */
    List<Stop> takeStops(boolean opening) {
        List<Stop> taken = List.copyOf(opening ? stops.values() : newStops);
        newStops.clear();
        return taken;
    }

    Outcome note(Entry.NoteSpare entry, Consumer<SpareNote> charge) {
        if (entry.number() > heard.getOrDefault(entry.run(), 0L)) {
            hear(entry.run(), entry.number());
            for (SpareNote note : entry.notes()) {
                String site = note.site();
                if (site != null && note.millicoreS() > 0) {
                    events.write((seq, time) -> new Event.Spare(seq, time, note.id(), site, note.millicoreS() / 1e3));
                    charge.accept(note);
                }
                if (note.stop() != null) {
                    stopped(note.id(), note.stop());
                }
            }
        }
        return Accounts.DONE;
    }

    /** The first reason stands. */
    void stopped(String id, Lease.Preempted why) {
        if (!stops.containsKey(id)) {
            keep(new Stop(id, why));
            newStops.add(new Stop(id, why));
            events.write((seq, time) -> new Event.Preempt(seq, time, id, why.reason(), why.at()));
        }
    }

    private void keep(Stop stop) {
        stops.put(stop.id, stop);
        sumOfDigests += stop.digest();
        if (stops.size() > MOST_STOPS) {
            Stop oldest = stops.values().iterator().next();
            stops.remove(oldest.id);
            sumOfDigests -= oldest.digest();
        }
    }

    private void hear(long run, long number) {
        forget(run);
        heard.put(run, number);
        sumOfDigests += Digests.of(run, number);
        if (heard.size() > MOST_RUNS) {
            forget(heard.keySet().iterator().next());
        }
    }

    private void forget(long run) {
        Long number = heard.remove(run);
        sumOfDigests -= number == null ? 0 : Digests.of(run, number);
    }
}
