package dev.tollgate.replica.raft;

import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Seal;
import dev.tollgate.replica.store.Starts;
import dev.tollgate.replica.store.Starts.Start;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest process to have started under each replica's name. A starting replica numbers itself after all that the
 * others know of, and counts an answer only from one that has stored that number. From then on none of them counts an
 * earlier process of that name, whichever it dials. A folder that an earlier process left is known by the same means.
 */
final class Roster {
    private final DataFolder data;
    private final Seal seal;
    private final String self;
    private final long incarnation;
    private final Map<String, Start> known;

    /** The last process that used this folder. */
    private final @Nullable Start ofFolder;

    private final boolean downgraded;

    private volatile Map<String, Start> saved;
    private volatile @Nullable Start own;

    Roster(DataFolder data, Seal seal, String self, long incarnation) throws IOException {
        this.data = data;
        this.self = self;
        this.incarnation = incarnation;
        Starts stored = Starts.read(data);
        ofFolder = stored.byReplica().get(self);
        downgraded = stored.outdated();
        known = new ConcurrentHashMap<>(stored.byReplica());
        if (downgraded) {
            // They would bar the processes that now run.
            known.keySet().retainAll(Set.of(self));
        }
        saved = Map.copyOf(known);
        this.seal = seal;
    }

    /** It has its effect at once, and is told to others once {@link #save} has run. */
    void note(String name, Start start) {
        known.merge(name, start, (one, other) -> one.compareTo(other) >= 0 ? one : other);
    }

    /** A process of an earlier release has no number. If it is seen to start, as in a downgrade, it is given one. */
    void heard(String name, PeerStatus status) {
        Map<String, Start> starts = status.details().starts();
        if (starts != null) {
            starts.forEach(this::note);
        } else if (status.isStarting()) {
            known.computeIfPresent(
                    name,
                    (same, last) -> last.incarnation() == status.incarnation()
                            ? last
                            : new Start(last.number() + 1, status.incarnation(), last.line()));
        }
    }

    long incarnation() {
        return incarnation;
    }

    boolean isLatest(String name, long process) {
        Start latest = known.get(name);
        return latest == null || latest.incarnation() == process;
    }

    /** Whether that replica has stored the start of this process. One of an earlier release stores none. */
    boolean isKnownTo(PeerStatus status) {
        Map<String, Start> starts = status.details().starts();
        Start start = own;
        return start != null && (starts == null || start.equals(starts.get(self)));
    }

    /** Whether this process has a number, and knows of no later one. */
    boolean holdsName() {
        return own != null && isLatest(self, incarnation);
    }

    boolean isSuperseded() {
        return own != null && !isLatest(self, incarnation);
    }

    /** The date only makes it likely that a start which few have heard of is passed too. */
    void takeName() throws IOException {
        save();
        Start last = saved.get(self);
        Start start =
                new Start(Math.max(last == null ? 0 : last.number() + 1, System.currentTimeMillis()), incarnation);
        note(self, start);
        save();
        own = start;
    }

    /** Zero until it has one. */
    long number() {
        Start start = own;
        return start == null ? 0 : start.number();
    }

    Map<String, Start> saved() {
        return saved;
    }

    /** One thread makes all the calls that write. */
    void save() throws IOException {
        Map<String, Start> now = Map.copyOf(known);
        if (now.equals(saved)) {
            return;
        }
        Start latest = now.get(self);
        if (latest != null && !ranHere(latest)) {
            // The replica has run on another folder since this one.
            seal.remove();
        }
        new Starts(now, downgraded && (latest == null || latest.incarnation() != incarnation)).write(data);
        saved = now;
    }

    private boolean ranHere(Start start) {
        return start.incarnation() == incarnation
                || start.equals(ofFolder)
                || (downgraded && ofFolder != null && start.line() == ofFolder.line());
    }
}
