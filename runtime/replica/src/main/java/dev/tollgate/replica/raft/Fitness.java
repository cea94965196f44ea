package dev.tollgate.replica.raft;

import dev.tollgate.transport.Monotonic;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the lead from a replica that cannot commit, is far slower than the others, or has damaged files. Its heartbeats
 * would otherwise keep the others from electing a sound one. It touches no file, so a hung disk does not hold it up.
 */
final class Fitness {
    private static final Logger LOG = LoggerFactory.getLogger(Fitness.class);
    private static final long LOOK_MS = 250;

    /** Stalls are counted in looks, so that a pause of the whole process makes none. */
    static final int DISK_LOOKS = 12;

    /** One batch can take seconds, as when very many leases expire. */
    static final int LEDGER_LOOKS = 40;

    private static final long ANSWER_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long TRANSFER_MS = 1500;
    private static final long SLOW_TRANSFER_MS = 3000;
    private static final long DISTRUST_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Counts the looks for which an index has stood still short of its goal. */
    static final class Standstill {
        private long lastIndex;
        private int looks;

        int look(long index, long goal) {
            looks = index < goal && index == lastIndex ? looks + 1 : 0;
            lastIndex = index;
            return looks;
        }
    }

    private final LocalLog log;
    private final StatusPoller poller;
    private final Standstill disk = new Standstill();
    private final Standstill ledger = new Standstill();
    private final Pace pace = new Pace();
    private long nextLookMs = Monotonic.millis();
    private long loggedByLastLook;
    private volatile @Nullable String stall;
    private volatile boolean damaged;
    private volatile long distrustedUntilNanos = System.nanoTime();
    private long transferredNanos = System.nanoTime() - ANSWER_NANOS;

    Fitness(LocalLog log, StatusPoller poller) {
        this.log = log;
        this.poller = poller;
    }

    /** Why it can commit nothing, or null. */
    @Nullable
    String stall() {
        return stall;
    }

    boolean isFit() {
        return stall == null && !damaged && System.nanoTime() - distrustedUntilNanos >= 0;
    }

    boolean isBrisk() {
        return pace.isBrisk();
    }

    boolean isResting() {
        return pace.isResting();
    }

    void leaderKeepsFailing() {
        distrustedUntilNanos = System.nanoTime() + DISTRUST_NANOS;
    }

    /** Returns the milliseconds until the next step. */
    long step(Members members, boolean filesAreDamaged) throws IOException {
        damaged = filesAreDamaged;
        boolean diskHangs = disk.look(log.syncedIndex(), log.last().index()) >= DISK_LOOKS;
        boolean ledgerHangs = ledger.look(log.applied().index(), log.committedIndex()) >= LEDGER_LOOKS;
        stall = diskHangs
                ? "its disk has synced nothing for " + DISK_LOOKS * LOOK_MS / 1000 + " s or more"
                : ledgerHangs ? "it has applied nothing for " + LEDGER_LOOKS * LOOK_MS / 1000 + " s or more" : null;
        long nowMs = Monotonic.millis();
        pace.look(nowMs - nextLookMs, log.syncedIndex() < loggedByLastLook, log.leads(), nowMs);
        loggedByLastLook = log.last().index();
        if (log.leads() && System.nanoTime() - transferredNanos > ANSWER_NANOS) {
            if (!isFit()) {
                makeWay(members);
            } else if (pace.leadsSlowly()) {
                handToBrisker(members);
            }
        }
        nextLookMs = Monotonic.millis() + LOOK_MS;
        return LOOK_MS;
    }

    /** Only if a majority could commit without this replica. Where all are slow, another leader would do no better. */
    private void handToBrisker(Members members) throws IOException {
        List<String> brisk = fitOthers(
                members, status -> status.details().brisk() && !status.details().resting());
        if (log.isMajority(Set.copyOf(brisk))) {
            transferredNanos = System.nanoTime();
            String successor = brisk.get(pace.failedHandovers() % brisk.size());
            pace.rest(Monotonic.millis());
            log.transferLeadership(successor, SLOW_TRANSFER_MS);
            LOG.warn("Handing the lead to {}: this replica's disk or processor is far slower.", successor);
        }
    }

    /** Only for replicas that would do better. Where every disk is slow, elections would take what time there is. */
    private void makeWay(Members members) throws IOException {
        List<String> fit = fitOthers(members, status -> true);
        String why = stall;
        if (why != null ? log.isMajority(Set.copyOf(fit)) : !fit.isEmpty()) {
            transferredNanos = System.nanoTime();
            // One that is only damaged may stand, and would be elected again.
            log.transferLeadership(why != null ? null : fit.get(0), TRANSFER_MS);
            LOG.warn(
                    "Giving up the lead: {}.",
                    why != null ? why : damaged ? "one of its files is damaged" : "it keeps failing");
        }
    }

    private List<String> fitOthers(Members members, Predicate<PeerStatus> wanted) {
        members.others().forEach(poller::poll);
        return members.others().stream()
                .filter(log.voters()::contains)
                .filter(other -> {
                    PeerStatus status = poller.statusSince(other, System.nanoTime() - ANSWER_NANOS);
                    return status != null && status.current() && wanted.test(status);
                })
                .toList();
    }
}
