package dev.tollgate.replica.raft.elections;

import dev.tollgate.replica.raft.health.Fitness;
import dev.tollgate.replica.raft.peers.LeaderContact;
import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.peers.PeerStatus;
import dev.tollgate.replica.raft.peers.StatusPoller;
import dev.tollgate.replica.raft.peers.StatusPoller.Poll;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.raft.ratis.RatisSettings;
import dev.tollgate.replica.raft.recovery.RestartRule;
import dev.tollgate.replica.store.Position;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this replica starts an election. A follower that misses its leader polls all the others, which takes the
 * place of a pre-vote: it shows whether the leader still runs, who would vote, and who should stand. This only saves
 * time. The votes themselves are asked and given by Raft's rules and the restart rule.
 */
public final class ElectionTimer {
    private static final Logger LOG = LoggerFactory.getLogger(ElectionTimer.class);

    /** A leader logs a tick five times a second, and sends a heartbeat twice. */
    private static final long SUSPECT_MS = 350;

    /** How long a leader that is merely silent keeps its place. One that has died is replaced at once. */
    private static final long TIMEOUT_MS = 1100;

    /** An older answer says too little about who would vote now. A slow replica's counts until its next is due. */
    private static final long ANSWER_LIFE_MS = 1500;

    /** How long each better-ranked replica is given to stand first, beyond the round trip to it. */
    private static final long TURN_MS = 250;

    /** When a whole cell starts, the others give the preferred replica this long. */
    private static final long HEAD_START_MS = 2500;

    /** A sick replica gives the others their turns first, and still stands if none of them can win. */
    private static final long SICK_WAITS_MS = 6 * TURN_MS;

    /** So does one that is behind in applying its log. It waits longer, since even a sick one would decide sooner. */
    private static final long BEHIND_WAITS_MS = 2 * SICK_WAITS_MS;

    /** A longer gap between two steps means that this process was held up. */
    private static final long STALL_MS = 600;

    /** A leader's chosen successor has no rival to split the vote with, so it can wait for slow disks from the start. */
    private static final int TAKE_OVER_PATIENCE = 8;

    private static final long CALM_STEP_MS = 100;
    private static final long ALERT_STEP_MS = 10;
    private static final long ALERT_MS = 3000;

    private final LocalLog log;
    private final RestartRule rule;
    private final LeaderContact contact;
    private final StatusPoller poller;
    private final Fitness fitness;
    private final BooleanSupplier isBehind;
    private final AtomicInteger votesUnderWay = new AtomicInteger();
    private long steppedNanos = System.nanoTime();
    private long unableNanos = steppedNanos;
    private volatile long dueTerm;
    private volatile long allowedTerm;

    public ElectionTimer(
            LocalLog log,
            RestartRule rule,
            LeaderContact contact,
            StatusPoller poller,
            Fitness fitness,
            BooleanSupplier isBehind) {
        this.log = log;
        this.rule = rule;
        this.contact = contact;
        this.poller = poller;
        this.fitness = fitness;
        this.isBehind = isBehind;
    }

    /** Ratis's own timer starts the elections that {@link LocalLog#standNow} cannot, and asks here first. */
    public boolean grantsPreVote(long term) {
        boolean due = term == dueTerm && votesUnderWay.get() == 0;
        if (due) {
            allowElection(term, 1);
        }
        return due;
    }

    /** Ratis would otherwise go on from term to term for as long as its requests time out. */
    public boolean allowsElection(long term) {
        return term <= allowedTerm;
    }

    /** Runs a leader's order to stand. */
    public <T> T takeOver(CheckedSupplier<T, IOException> order) throws IOException {
        allowElection(log.term() + 1, TAKE_OVER_PATIENCE);
        try {
            return order.get();
        } finally {
            // Ratis's own timer would go by the longer time too.
            if (!log.division().getInfo().isCandidate()) {
                RatisSettings.stopLengtheningElections(log.division());
            }
        }
    }

    private void allowElection(long term, int leastPatience) {
        contact.awaitElection(term);
        int forRoundTrips = (int) (poller.patienceForMostMs(log.voters()) / RatisSettings.ELECTION_MIN_MS);
        int patience = Math.max(leastPatience, Math.max(forRoundTrips, contact.patience()));
        if (patience > 1) {
            RatisSettings.lengthenElections(log.division(), patience);
        }
        allowedTerm = term;
    }

    /** A replica that stood while it stored its vote would end the very election that it is voting in. */
    public <T> T whileVoting(CheckedSupplier<T, IOException> vote) throws IOException {
        votesUnderWay.incrementAndGet();
        try {
            return vote.get();
        } finally {
            votesUnderWay.decrementAndGet();
        }
    }

    /** Returns the milliseconds until the next step. */
    public long step(Members members) throws IOException {
        long now = System.nanoTime();
        if (millis(now - steppedNanos) > STALL_MS) {
            contact.discountSilence();
        }
        steppedNanos = now;
        boolean leads = log.leads();
        if (leads) {
            contact.heardFrom(members.self());
        }
        PeerStatus.Contact own = contact.now();
        if (leads
                || !rule.knowsFloor()
                || !(own.leaderGone() || own.silenceMs() > SUSPECT_MS || contact.interrupted())) {
            unableNanos = now;
            dueTerm = 0;
            return CALM_STEP_MS;
        }
        members.others().forEach(poller::poll);
        consider(members, now);
        return own.silenceMs() < ALERT_MS ? ALERT_STEP_MS : CALM_STEP_MS;
    }

    private void consider(Members members, long now) throws IOException {
        LeaderContact.Sign sign = contact.last();
        Map<String, Poll> polls = recentPolls(members, sign, now);
        Poll ofLeader = sign.leader() == null ? null : polls.get(sign.leader());
        if (members.self().equals(sign.leader()) || (ofLeader != null && showsLeaderGone(ofLeader))) {
            contact.foundGone(sign);
        }
        PeerStatus.Contact own = contact.now();
        long term = log.term();
        boolean leaderless =
                (own.leaderGone() || own.silenceMs() > TIMEOUT_MS * contact.patience() + contact.allowanceMs())
                        && polls.values().stream()
                                .map(Poll::status)
                                .noneMatch(one -> one != null && one.leads() && one.term() >= term);
        Position last = log.last();
        if (!leaderless
                || votesUnderWay.get() > 0
                || adoptLaterTerm(polls, term)
                || !rule.mayStand(term + 1)
                || !wouldWin(members, polls, last, now)) {
            unableNanos = now;
            dueTerm = 0;
        } else if (millis(now - unableNanos) >= turnMs(members, polls, sign) && sign.equals(contact.last())) {
            dueTerm = term + 1;
            if (log.canStandNow()) {
                LOG.info(
                        "Starting the election of term {}, {} ms after the last sign of a leader.",
                        term + 1,
                        own.silenceMs());
                allowElection(term + 1, 1);
                log.standNow();
            }
        }
    }

    private Map<String, Poll> recentPolls(Members members, LeaderContact.Sign sign, long now) {
        Map<String, Poll> polls = new HashMap<>();
        for (String other : members.others()) {
            Poll poll = poller.latest(other);
            if (poll != null
                    && poll.askedAfter(sign.atNanos())
                    && millis(now - poll.answeredNanos()) < Math.max(ANSWER_LIFE_MS, poller.patienceMs(other))) {
                polls.put(other, poll);
            }
        }
        return polls;
    }

    private static boolean showsLeaderGone(Poll poll) {
        PeerStatus status = poll.status();
        return poll.refused() || (status != null && !status.leads());
    }

    /** The replica with the later term may be unable to win, and then nothing else would tell this one of it. */
    private boolean adoptLaterTerm(Map<String, Poll> polls, long term) throws IOException {
        long highest = polls.values().stream()
                .map(Poll::status)
                .mapToLong(status -> status == null || status.isStarting() ? 0 : status.term())
                .max()
                .orElse(0);
        if (highest > term) {
            log.saveTerm(highest);
            contact.awaitElection(highest);
        }
        return highest > term;
    }

    private boolean wouldWin(Members members, Map<String, Poll> polls, Position last, long now) {
        Set<String> backers = polls.keySet().stream()
                .filter(other -> hasLostLeader(polls.get(other), now) && !refuses(polls.get(other), last))
                .collect(Collectors.toSet());
        backers.add(members.self());
        return log.voters().contains(members.self()) && log.isMajority(backers);
    }

    /** It allows for the time since the answer left, which saves a round trip. */
    private static boolean hasLostLeader(@Nullable Poll poll, long now) {
        PeerStatus status = poll == null ? null : poll.status();
        if (poll == null || status == null) {
            return false;
        }
        PeerStatus.Details details = status.details();
        long silenceMs = details.contact().silenceMs();
        long ageMs = millis(now - poll.answeredNanos() + (poll.answeredNanos() - poll.askedNanos()) / 2);
        return details.contact().leaderGone() || (silenceMs > SUSPECT_MS && silenceMs + ageMs > TIMEOUT_MS);
    }

    /** Whether the poll shows that a candidate with such a log would not get that replica's vote. */
    private static boolean refuses(@Nullable Poll poll, Position candidateLast) {
        if (poll == null) {
            return false;
        }
        PeerStatus status = poll.status();
        if (status == null) {
            return true;
        }
        Position least = status.details().readiness().votesFor();
        return least == null || !candidateLast.reaches(least);
    }

    /**
     * Two candidates at once would split the vote, so each better one that might win goes first. One that has applied its log
     * is better than one that has not. Otherwise their ranks decide.
     */
    private long turnMs(Members members, Map<String, Poll> polls, LeaderContact.Sign sign) {
        long turnMs = contact.hasHadLeader() || members.self().equals(members.preferred()) ? 0 : HEAD_START_MS;
        if (fitness.defers(members)) {
            turnMs += SICK_WAITS_MS;
        }
        boolean behind = isBehind.getAsBoolean();
        boolean yields = false;
        for (String other : members.others()) {
            Poll poll = polls.get(other);
            if (other.equals(sign.leader()) || !mightWin(other, members, polls, sign)) {
                continue;
            }
            if (saysOtherwise(poll, behind)) {
                yields |= behind;
            } else if (members.outranks(other, members.self())) {
                turnMs += TURN_MS + (poll == null ? 0 : poll.tookMs());
            }
        }
        return turnMs + (yields ? BEHIND_WAITS_MS : 0);
    }

    /** A replica of an earlier release does not say whether it is behind, and goes by rank alone. */
    private static boolean saysOtherwise(@Nullable Poll poll, boolean behind) {
        PeerStatus status = poll == null ? null : poll.status();
        return status != null
                && Boolean.valueOf(!behind).equals(status.details().behind());
    }

    private boolean mightWin(String rival, Members members, Map<String, Poll> polls, LeaderContact.Sign sign) {
        Poll poll = polls.get(rival);
        if (poll == null) {
            return true;
        }
        PeerStatus status = poll.status();
        if (status == null || !status.details().readiness().mayStand()) {
            return false;
        }
        Set<String> backers = members.others().stream()
                .filter(other -> !other.equals(sign.leader()) && !refuses(polls.get(other), status.last()))
                .collect(Collectors.toSet());
        if (status.last().reaches(log.last())) {
            backers.add(members.self());
        }
        return log.isMajority(backers);
    }

    private static long millis(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(nanos);
    }
}
