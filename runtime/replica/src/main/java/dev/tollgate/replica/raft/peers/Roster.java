package dev.tollgate.replica.raft.peers;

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
 * The processes that have started under each replica's name. A process makes two claims, and counts an answer only from
 * a replica that has stored those that it has made. They are checked in testing/spin/restart/roster.pml.
 *
 * <ol>
 *   <li>It <em>takes the name</em>, with a number after all that the others know of. From then on none of them counts an
 *       earlier process of that name, whichever it dials.
 *   <li>It <em>joins</em>, before its first vote or record. Any other folder of that replica may then lack what it
 *       acknowledges, and loses its seal on hearing of this. A process that only waits never joins, so a start without
 *       the data volume leaves that volume sealed.
 * </ol>
 */
public final class Roster {
    /** What a process says of itself in each request. Its number is zero until it has taken its name. */
    public record Claim(Start start, boolean joined) {}

    private final DataFolder data;
    private final Seal seal;
    private final String self;
    private final long incarnation;
    private final Map<String, Start> latest;
    private final Map<String, Start> joined;

    /** The last process that took the name on this folder. */
    private final @Nullable Start ofFolder;

    /** The last one that was known here to have joined. If it ran elsewhere, the seal is gone already. */
    private final @Nullable Start joinedBefore;

    private final boolean downgraded;

    private volatile Starts saved;
    private volatile Claim own;

    public Roster(DataFolder data, Seal seal, String self, long incarnation) throws IOException {
        this.data = data;
        this.seal = seal;
        this.self = self;
        this.incarnation = incarnation;
        own = new Claim(new Start(0, incarnation), false);
        Starts stored = Starts.read(data);
        joinedBefore = stored.joined().get(self);
        ofFolder = stored.ofFolder() != null ? stored.ofFolder() : joinedBefore;
        downgraded = stored.outdated();
        latest = new ConcurrentHashMap<>(stored.byReplica());
        joined = new ConcurrentHashMap<>(stored.joined());
        if (downgraded) {
            // They would bar the processes that now run.
            latest.keySet().retainAll(Set.of(self));
            joined.keySet().retainAll(Set.of(self));
        }
        saved = now();
    }

    /** It has its effect at once, and is told to others once {@link #save} has run. */
    public void note(String name, Claim claim) {
        latest.merge(name, claim.start, Roster::later);
        if (claim.joined) {
            joined.merge(name, claim.start, Roster::later);
        }
    }

    private static Start later(Start one, Start other) {
        return one.compareTo(other) >= 0 ? one : other;
    }

    public void heard(PeerStatus status) {
        Starts theirs = status.roster();
        theirs.byReplica().forEach((replica, start) -> note(replica, new Claim(start, false)));
        theirs.joined().forEach((replica, start) -> note(replica, new Claim(start, true)));
    }

    public long incarnation() {
        return incarnation;
    }

    public boolean isLatest(String name, long process) {
        Start start = latest.get(name);
        return start == null || start.incarnation() == process;
    }

    /** Whether that replica has stored all that this process claims. */
    public boolean isKnownTo(PeerStatus status) {
        Starts theirs = status.roster();
        Claim claim = own;
        return claim.start.equals(theirs.byReplica().get(self))
                && (!claim.joined || claim.start.equals(theirs.joined().get(self)));
    }

    /** Whether this process has a number, and knows of no later one. */
    public boolean holdsName() {
        return hasNumber() && isLatest(self, incarnation);
    }

    public boolean isSuperseded() {
        return hasNumber() && !isLatest(self, incarnation);
    }

    private boolean hasNumber() {
        return own.start.number() > 0;
    }

    public boolean hasJoined() {
        return own.joined;
    }

    /** The date only makes it likely that a start which few have heard of is passed too. */
    public void takeName() throws IOException {
        save();
        Start last = saved.byReplica().get(self);
        long number = Math.max(last == null ? 0 : last.number() + 1, System.currentTimeMillis());
        claim(new Claim(new Start(number, incarnation), false));
    }

    /** Call it with the name taken, once nothing else keeps this process from taking part. */
    public void join() throws IOException {
        claim(new Claim(own.start, true));
    }

    private void claim(Claim claim) throws IOException {
        note(self, claim);
        save();
        own = claim;
    }

    public Claim claim() {
        return own;
    }

    public Starts saved() {
        return saved;
    }

    /** One thread makes all the calls that write. */
    public void save() throws IOException {
        Starts now = now();
        if (now.equals(saved)) {
            return;
        }
        Start lastToJoin = now.joined().get(self);
        if (lastToJoin != null && !ranHere(lastToJoin)) {
            // The replica has taken part on another folder since this one.
            seal.remove();
        }
        now.write(data);
        saved = now;
    }

    /** It reads in the reverse of the order in which {@link #note} writes, so no start is only among the joined. */
    private Starts now() {
        Map<String, Start> joinedNow = Map.copyOf(joined);
        Map<String, Start> latestNow = Map.copyOf(latest);
        Start last = latestNow.get(self);
        if (last != null && last.incarnation() == incarnation) {
            return new Starts(latestNow, joinedNow, last, false);
        }
        return new Starts(latestNow, joinedNow, hasNumber() ? own.start : ofFolder, downgraded);
    }

    private boolean ranHere(Start start) {
        return start.incarnation() == incarnation
                || start.equals(ofFolder)
                || start.equals(joinedBefore)
                || (downgraded && ofFolder != null && start.line() == ofFolder.line());
    }
}
