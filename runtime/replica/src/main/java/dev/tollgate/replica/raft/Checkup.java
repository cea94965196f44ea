package dev.tollgate.replica.raft;

import dev.tollgate.replica.raft.PeerStatus.Vitals;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.Starvation;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures this replica's disk and processor for its {@link Fitness}, and hands the lead over if it is slow. */
final class Checkup {
    private static final Logger LOG = LoggerFactory.getLogger(Checkup.class);
    private static final long ANSWER_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(Fitness.CONFIRM_MS);

    /** A handover that fails has stopped the cell for a moment. */
    private static final long RETRY_MS = 10_000;

    private final LocalLog log;
    private final StatusPoller poller;
    private final SyncDelay syncDelay = new SyncDelay();
    private final Fitness fitness = new Fitness(Monotonic.millis());
    private long handedOverAtMs = -RETRY_MS;

    Checkup(LocalLog log, StatusPoller poller) {
        this.log = log;
        this.poller = poller;
    }

    /** Returns the milliseconds until the next step. */
    long watchDisk() {
        return syncDelay.step(log.last().index(), log.syncedIndex());
    }

    /** The others hear of any lateness, so that on a loaded host none takes this replica for better off than it is. */
    Vitals vitals() {
        return new Vitals(syncDelay.millis() + Starvation.latenessMs(), fitness.isUnfit(), poller.roundTripsMs());
    }

    boolean needsFreshPolls() {
        return Fitness.matters(delayMs());
    }

    boolean isSlow() {
        return fitness.isSlow();
    }

    boolean isUnfit() {
        return fitness.isUnfit();
    }

    void step(Members members) throws IOException {
        long nowMs = Monotonic.millis();
        List<String> voters = log.voters();
        Map<String, Vitals> others = recentVitals(voters);
        boolean wasSlow = fitness.isSlow();
        fitness.review(delayMs(), others.values(), voters.size(), nowMs);
        if (fitness.isSlow() && !wasSlow) {
            LOG.warn(
                    "This replica is far slower than the rest of its cell: entries wait {} ms for its disk, and it"
                            + " waits {} ms at a time for a processor. See docs/runbook.md.",
                    syncDelay.millis(),
                    Starvation.stallMs());
        }
        if (fitness.isSlow() && log.leads() && nowMs - handedOverAtMs >= RETRY_MS) {
            String heir = Fitness.heir(members.others(), others, voters.size()).orElse(null);
            if (heir != null) {
                LOG.warn("Handing the lead to {}, which is quicker.", heir);
                handedOverAtMs = nowMs;
                fitness.gaveUpTheLead(nowMs);
                log.transferLeadership(heir, LeaderTransfer.TIMEOUT_MS);
            }
        }
    }

    private long delayMs() {
        return syncDelay.millis() + Starvation.stallMs();
    }

    /** Of those that keep up with the log. */
    private Map<String, Vitals> recentVitals(List<String> voters) {
        Map<String, Vitals> found = new HashMap<>();
        for (String voter : voters) {
            PeerStatus status = poller.statusSince(voter, System.nanoTime() - ANSWER_LIFE_NANOS);
            Vitals vitals = status == null || !status.current() ? null : status.vitals();
            if (vitals != null) {
                found.put(voter, vitals);
            }
        }
        return found;
    }
}
