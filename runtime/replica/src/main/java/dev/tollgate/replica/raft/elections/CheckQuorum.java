package dev.tollgate.replica.raft.elections;

import dev.tollgate.replica.raft.peers.StatusPoller;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.raft.ratis.RatisSettings;
import dev.tollgate.transport.Monotonic;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader step down once it no longer hears a majority. Ratis checks that only when it has nothing to log, so a
 * busy leader that can send but not hear would keep its followers from electing another for ever.
 */
public final class CheckQuorum {
    private static final Logger LOG = LoggerFactory.getLogger(CheckQuorum.class);

    /** Longer than any election timeout, so that a slow spell costs no leader that its followers would have kept. */
    static final long SILENCE_MS = 2500;

    private static final long PERIOD_MS = 500;

    private final LocalLog log;
    private final StatusPoller poller;
    private final Solitude solitude = new Solitude();

    public CheckQuorum(LocalLog log, StatusPoller poller) {
        this.log = log;
        this.poller = poller;
    }

    /** Returns the next pause. */
    public long step() throws IOException {
        RaftServer.Division division = log.division();
        // Where even the quickest majority is slow, a fixed limit would depose each leader before its first answers.
        long patienceMs = poller.patienceForMostMs(log.voters());
        RatisSettings.allowSilence(division, patienceMs);
        long limitMs = Math.max(SILENCE_MS, patienceMs);
        if (division.getInfo().isLeader()
                && solitude.hasLasted(
                        division.getInfo().getCurrentTerm(),
                        !hearsMajority(division, limitMs),
                        Monotonic.millis(),
                        limitMs)) {
            LOG.warn("Giving up the lead: most replicas of the cell have been silent for {} ms.", limitMs);
            log.transferLeadership(null, SILENCE_MS);
        }
        return PERIOD_MS;
    }

    /** The followers include a replica that is being added, and does not vote yet. */
    private boolean hearsMajority(RaftServer.Division division, long limitMs) {
        Set<String> heard = new HashSet<>(Set.of(division.getId().toString()));
        for (ServerRpcProto follower :
                division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList()) {
            if (follower.getLastRpcElapsedTimeMs() < limitMs) {
                heard.add(follower.getId().getId().toStringUtf8());
            }
        }
        return log.isMajority(heard);
    }

    /** What a leader's looks at its followers add up to. */
    static final class Solitude {
        private long ledTerm = -1;
        private long ledSinceMs;
        private boolean wasAlone;

        /**
         * It takes two looks, since the first may come right after a pause of this process. Silence counts from the term's
         * start at the earliest: Ratis starts a new leader's followers as silent for an election timeout already.
         */
        boolean hasLasted(long term, boolean alone, long nowMs, long limitMs) {
            if (term != ledTerm) {
                ledTerm = term;
                ledSinceMs = nowMs;
            }
            boolean twice = alone && wasAlone;
            wasAlone = alone && nowMs - ledSinceMs >= limitMs;
            return twice && wasAlone;
        }
    }
}
