package dev.tollgate.replica.raft.recovery;

import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.peers.PeerStatus;
import dev.tollgate.replica.raft.peers.StatusPoller;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.store.CatchUpOrder;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries out each {@link CatchUpOrder}. Every acknowledged entry is in some log of any majority. So this replica has them
 * all once it has applied as much as a majority had logged after the order was given.
 */
public final class CatchUpCheck {
    private final DataFolder data;
    private final LocalLog log;
    private final StatusPoller poller;

    /** The first answer of each. Under load, the latest is always ahead. */
    private final Map<String, Position> logEnds = new HashMap<>();

    private List<Path> orders = List.of();
    private long orderedNanos;

    public CatchUpCheck(DataFolder data, LocalLog log, StatusPoller poller) {
        this.data = data;
        this.log = log;
        this.poller = poller;
    }

    /** Call it only while the replica takes part in its cell. */
    public void step(Members members) throws IOException {
        if (orders.stream().noneMatch(Files::exists)) {
            orders = CatchUpOrder.pending(data);
            orderedNanos = System.nanoTime();
            logEnds.clear();
        }
        if (!orders.isEmpty() && hasReachedMajority(members)) {
            log.sealSynced();
            for (Path order : orders) {
                Files.deleteIfExists(order);
            }
        }
    }

    private boolean hasReachedMajority(Members members) {
        logEnds.putIfAbsent(members.self(), log.last());
        for (String other : members.others()) {
            poller.poll(other);
            PeerStatus status = poller.statusSince(other, orderedNanos);
            // It includes what a restarted replica may have forgotten.
            Position end = status == null ? null : status.details().readiness().votesFor();
            if (end != null) {
                logEnds.putIfAbsent(other, end);
            }
        }
        Position applied = log.applied();
        Map<String, Position> reached = new HashMap<>(logEnds);
        reached.values().removeIf(end -> !applied.reaches(end));
        return log.isMajority(reached.keySet());
    }
}
