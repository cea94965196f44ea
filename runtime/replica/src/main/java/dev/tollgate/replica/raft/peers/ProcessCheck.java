package dev.tollgate.replica.raft.peers;

import dev.tollgate.replica.raft.peers.PeerStatus.Reached;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps two processes from acting as one replica, as when a replaced machine comes back. A replica listens only to the
 * process that it reaches when it dials that name. To it, a change of process is then just a restart.
 * The {@link Roster} covers a replica that still dials the old machine.
 */
public final class ProcessCheck {
    private static final PeerStatus.Callback CONFIRMED = new PeerStatus.Callback(Reached.THE_ASKER, null);

    private record Claim(String name, long incarnation) {}

    private final Map<Claim, Long> firstHeardNanos = new ConcurrentHashMap<>();
    private final StatusPoller poller;

    public ProcessCheck(StatusPoller poller) {
        this.poller = poller;
    }

    /** It never waits: the sender will ask again. */
    public PeerStatus.Callback check(String name, long incarnation) {
        if (poller.reaches(name, incarnation)) {
            return CONFIRMED;
        }
        long sinceNanos = firstHeardNanos.computeIfAbsent(new Claim(name, incarnation), claim -> System.nanoTime());
        poller.poll(name);
        StatusPoller.Poll poll = poller.latest(name);
        if (poll == null || !poll.askedAfter(sinceNanos)) {
            return new PeerStatus.Callback(Reached.NOT_YET, null);
        }
        PeerStatus status = poll.status();
        if (status == null) {
            // The newcomer will now count this replica as told, so the former process must be heard no more.
            poller.forgetProcess(name);
            return new PeerStatus.Callback(Reached.NOBODY, poll.fault());
        }
        return new PeerStatus.Callback(
                status.incarnation() == incarnation ? Reached.NOT_YET : Reached.ANOTHER_PROCESS, null);
    }
}
