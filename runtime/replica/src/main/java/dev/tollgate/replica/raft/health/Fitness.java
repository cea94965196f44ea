package dev.tollgate.replica.raft.health;

import dev.tollgate.replica.raft.machine.Pulse;
import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.peers.PeerStatus;
import dev.tollgate.replica.raft.peers.StatusPoller;
import dev.tollgate.replica.raft.peers.Vitals;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.transport.Monotonic;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the lead from a replica that cannot commit, that has a defect such as a damaged file, or that fails its {@link Checkup}. Its
 * heartbeats would otherwise keep the others from electing a sound one. Replicas of release 0.5.0 tell no {@link Vitals}, so
 * beside one of those, slowness goes by {@link Pace} too. It touches no stored file, so a hung disk does not hold it up.
 */
public final class Fitness {
    private static final Logger LOG = LoggerFactory.getLogger(Fitness.class);
    private static final long LOOK_MS = 250;

    /** Stalls are counted in looks, so that a pause of the whole process makes none. */
    static final int DISK_LOOKS = 12;

    /** One batch can take seconds, as when very many leases expire. */
    static final int LEDGER_LOOKS = 40;

    /**
     * A thread that computes may only be slow, as when it takes up a large cell, and then its successor would be as slow. One
     * that does not even compute is blocked, and gets {@link #DISK_LOOKS}.
     */
    static final int TURN_LOOKS = 120;

    private static final long ANSWER_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long TRANSFER_MS = 1500;
    private static final long SLOW_TRANSFER_MS = 3000;
    private static final long DISTRUST_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Each replica polls the others every five seconds, and at once when it gets worse. */
    private static final long VITALS_LIFE_MS = 12_000;

    /** Seldom enough that the poller does not slow down, which would delay an election. */
    private static final long FOLLOWER_TELLS_EVERY_MS = 1500;

    private record Heard(Vitals vitals, long atMs) {}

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
    private final Standstill leaderCpu = new Standstill();
    private final Standstill indexReads = new Standstill();
    private final Standstill recordReads = new Standstill();
    private final Standstill leaderTurns = new Standstill();
    private final Supplier<@Nullable Pulse> pulse;
    private final Pace pace = new Pace();
    private long nextLookMs = Monotonic.millis();
    private long loggedByLastLook;
    private final Sensors sensors;
    private final Runnable writeEntry;
    private final UnaryOperator<String> regionOfSite;
    private final Checkup checkup = new Checkup(Monotonic.millis());
    private final Map<String, Heard> heard = new ConcurrentHashMap<>();
    private volatile Vitals vitals = checkup.vitals();
    private Vitals told = vitals;
    private long toldAtMs = Monotonic.millis();
    private volatile @Nullable String stall;
    private volatile @Nullable String defect;
    private volatile boolean keepsLead;
    private volatile long distrustedUntilNanos = System.nanoTime();
    private long transferredNanos = System.nanoTime() - ANSWER_NANOS;

    public Fitness(
            LocalLog log,
            StatusPoller poller,
            Sensors sensors,
            Supplier<@Nullable Pulse> pulse,
            Runnable writeEntry,
            UnaryOperator<String> regionOfSite) {
        this.regionOfSite = regionOfSite;
        this.pulse = pulse;
        this.log = log;
        this.poller = poller;
        this.sensors = sensors;
        this.writeEntry = writeEntry;
    }

    /** Why it can commit nothing, or null. */
    public @Nullable String stall() {
        return stall;
    }

    public boolean isFit() {
        return stall == null && defect == null && System.nanoTime() - distrustedUntilNanos >= 0;
    }

    public boolean isBrisk() {
        return pace.isBrisk();
    }

    public boolean isResting() {
        return pace.isResting() || !vitals.wantsLead();
    }

    /** Whether the preferred replica would be short of cores as the leader, or the cell is too busy to move for no gain. */
    public boolean keepsLeadFromPreferred() {
        return keepsLead;
    }

    public void leaderKeepsFailing() {
        distrustedUntilNanos = System.nanoTime() + DISTRUST_NANOS;
    }

    public Vitals vitals() {
        return vitals;
    }

    /** Release 0.5.0 tells none. */
    public void heard(String other, @Nullable Vitals theirs) {
        if (theirs == null) {
            heard.remove(other);
        } else {
            heard.put(other, new Heard(theirs, Monotonic.millis()));
        }
    }

    /** Empty if that replica has told none lately. */
    public Optional<Vitals> vitalsOf(String other) {
        return Optional.ofNullable(heard.get(other))
                .filter(last -> Monotonic.millis() - last.atMs < VITALS_LIFE_MS)
                .map(Heard::vitals);
    }

    /** Whether another replica would make a better leader, and so should stand first. */
    public boolean defers(Members members) {
        return !vitals.wantsLead()
                && vitalsOfEach(members.others()).values().stream().anyMatch(Vitals::wantsLead);
    }

    /** Returns the milliseconds until the next step. A replica with a defect can commit, but should not lead. */
    public long step(Members members, @Nullable String presentDefect) throws IOException {
        defect = presentDefect;
        stall = lookForStall();
        long nowMs = Monotonic.millis();
        pace.look(nowMs - nextLookMs, log.syncedIndex() < loggedByLastLook, log.leads(), nowMs);
        loggedByLastLook = log.last().index();
        review(members);
        if (!log.leads()) {
            checkup.follows();
        } else if (System.nanoTime() - transferredNanos > ANSWER_NANOS) {
            if (!isFit()) {
                makeWay(members);
            } else if (!handOver(members) && pace.leadsSlowly() && anyTellsNoVitals(members)) {
                handToBrisker(members);
            }
        }
        nextLookMs = Monotonic.millis() + LOOK_MS;
        return LOOK_MS;
    }

    private @Nullable String lookForStall() {
        Pulse now = pulse.get();
        boolean diskHangs = disk.look(log.syncedIndex(), log.last().index()) >= DISK_LOOKS;
        boolean ledgerHangs = ledger.look(log.applied().index(), log.committedIndex()) >= LEDGER_LOOKS;
        boolean makesNoTurn = now != null && leaderTurns.look(now.turns(), Long.MAX_VALUE) >= TURN_LOOKS;
        boolean isBlocked = now != null && leaderCpu.look(now.turns() + now.cpuNanos(), Long.MAX_VALUE) >= DISK_LOOKS;
        boolean indexHangs = now != null && hangs(indexReads, now.ofIndex());
        boolean recordHangs = now != null && hangs(recordReads, now.ofRecords());
        if (diskHangs) {
            return "its disk has synced nothing" + lasting(DISK_LOOKS);
        } else if (ledgerHangs) {
            return "it has applied nothing" + lasting(LEDGER_LOOKS);
        } else if (indexHangs || recordHangs) {
            return "a read of its history has hung" + lasting(DISK_LOOKS);
        } else if (isBlocked) {
            return "the thread that leads has been blocked, perhaps by the disk," + lasting(DISK_LOOKS);
        }
        return makesNoTurn ? "the thread that leads has ended no turn" + lasting(TURN_LOOKS) : null;
    }

    private static boolean hangs(Standstill watch, Pulse.Reads reads) {
        return watch.look(reads.ended(), reads.anyIsUnderWay() ? Long.MAX_VALUE : 0) >= DISK_LOOKS;
    }

    private static String lasting(int looks) {
        return " for " + looks * LOOK_MS / 1000 + " s or more";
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

    private void review(Members members) {
        long nowMs = Monotonic.millis();
        Checkup.Reading reading = sensors.read(nowMs);
        Collection<Vitals> others = vitalsOfEach(members.others()).values();
        checkup.review(reading, others, nowMs);
        if (!checkup.vitals().ailments().equals(vitals.ailments())) {
            LOG.warn(
                    "This replica's ailments are now {}: {}, {}. The others: {}. See docs/runbook.md.",
                    checkup.vitals().ailments(),
                    checkup.vitals(),
                    reading.traffic(),
                    vitalsOfEach(members.others()));
        }
        vitals = checkup.vitals();
        keepsLead = vitalsOf(members.preferred())
                .filter(preferred -> checkup.keepsLeadFrom(preferred, members.isInRegionOfPreferred(regionOfSite)))
                .isPresent();
        boolean hasNews = Checkup.isWorthComparing(reading)
                || Starvation.isStrained(reading.supply())
                || !vitals.wantsLead()
                || !told.wantsLead();
        if (hasNews && (log.leads() || nowMs - toldAtMs >= FOLLOWER_TELLS_EVERY_MS)) {
            told = vitals;
            toldAtMs = nowMs;
            members.others().forEach(poller::poll);
        }
        // Only a write shows whether a disk is still slow, and an idle cell makes none.
        if (log.leads() && (checkup.isSuspect() || others.stream().anyMatch(Vitals::slow))) {
            writeEntry.run();
        }
    }

    /** False if this replica is well, or no other would do better now. */
    private boolean handOver(Members members) throws IOException {
        String successor = vitals.ailments().isEmpty()
                ? null
                : checkup.successor(vitalsOfEach(fitOthers(members, status -> true)), log::isMajority)
                        .orElse(null);
        if (successor != null) {
            transferredNanos = System.nanoTime();
            checkup.handedOver();
            log.transferLeadership(successor, SLOW_TRANSFER_MS);
            LOG.warn("Handing the lead to {}, because of {}.", successor, vitals.ailments());
        }
        return successor != null;
    }

    private boolean anyTellsNoVitals(Members members) {
        return members.others().stream()
                .map(poller::latest)
                .map(poll -> poll == null ? null : poll.status())
                .anyMatch(status -> status != null && status.details().vitals() == null);
    }

    private Map<String, Vitals> vitalsOfEach(List<String> others) {
        Map<String, Vitals> known = new LinkedHashMap<>();
        others.forEach(other -> vitalsOf(other).ifPresent(theirs -> known.put(other, theirs)));
        return known;
    }

    /** Only for replicas that would do better. Where every disk is slow, elections would take what time there is. */
    private void makeWay(Members members) throws IOException {
        List<String> fit = fitOthers(members, status -> true);
        String why = stall;
        if (why != null ? log.isMajority(Set.copyOf(fit)) : !fit.isEmpty()) {
            transferredNanos = System.nanoTime();
            // One that only has a defect may stand, and would be elected again.
            log.transferLeadership(why != null ? null : fit.get(0), TRANSFER_MS);
            LOG.warn("Giving up the lead: {}.", why != null ? why : defect != null ? defect : "it keeps failing");
        }
    }

    /** The preferred one is first, since the lead would go on to it anyway. */
    private List<String> fitOthers(Members members, Predicate<PeerStatus> wanted) {
        members.others().forEach(poller::poll);
        return members.others().stream()
                .filter(log.voters()::contains)
                .filter(other -> {
                    PeerStatus status = poller.statusSince(other, System.nanoTime() - ANSWER_NANOS);
                    return status != null && status.current() && wanted.test(status);
                })
                .sorted(Comparator.comparing(other -> !other.equals(members.preferred())))
                .toList();
    }
}
