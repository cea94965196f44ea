package dev.tollgate.replica.raft.agreement;

import dev.tollgate.replica.raft.agreement.Findings.Verdict;
import dev.tollgate.replica.raft.machine.ConsensusListener;
import dev.tollgate.replica.raft.machine.DigestTrail;
import dev.tollgate.replica.raft.machine.LedgerMachine;
import dev.tollgate.replica.raft.peers.LedgerReport;
import dev.tollgate.replica.raft.peers.LedgerReport.Mark;
import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.peers.PeerStatus;
import dev.tollgate.replica.raft.peers.StatusPoller;
import dev.tollgate.replica.raft.ratis.LocalLog;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raft makes the logs equal, but a bug can still make the ledgers differ. So replicas compare digests in their polls. A new
 * leader answers only once its {@link Findings} allow it, and a follower that it overrules copies the leader's ledger.
 */
public final class LedgerCheck {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerCheck.class);

    /** Short, since each election waits for a step. */
    private static final long STEP_MS = 20;

    private static final long TRANSFER_MS = 3000;

    /** The archive takes only events that have been compared, so this adds to its lag. */
    private static final long COMPARE_FOR_ARCHIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final LocalLog log;
    private final LedgerMachine machine;
    private final StatusPoller poller;
    private final ConsensusListener listener;
    private final Map<String, PeerStatus> hurriedAfter = new HashMap<>();
    private Findings findings = new Findings(Verdict.NONE.term(), "");
    private volatile Verdict verdict = Verdict.NONE;
    private volatile @Nullable String servingLeader;
    private volatile boolean differsFromLeader;
    private boolean hasMatchedLeader;
    private long nextTransferNanos = System.nanoTime();
    private long comparedNanos = nextTransferNanos;

    public LedgerCheck(LocalLog log, LedgerMachine machine, StatusPoller poller, ConsensusListener listener) {
        this.log = log;
        this.machine = machine;
        this.poller = poller;
        this.listener = listener;
    }

    /** The latest on this replica's lead in that term. */
    public Verdict verdictIn(long term) {
        Verdict latest = verdict;
        return latest.term() == term ? latest : Verdict.NONE;
    }

    public LedgerReport report() {
        Verdict own = log.leads() ? verdictIn(log.term()) : Verdict.NONE;
        // In this order, so that an overruled ledger's mark never goes out without that word.
        Long needed = machine.overruledAt();
        return new LedgerReport(
                machine.trail().latest(), own.serves(), own.overruled(), needed, machine.overruledForEvents());
    }

    /** The other replica whose ledger is the cell's, if one is known. */
    public @Nullable String servingLeader() {
        return servingLeader;
    }

    /** Why this replica's ledger may not be used, or null. */
    public @Nullable String obstacle() {
        if (machine.overruledAt() != null) {
            return "its ledger has parted from its cell's, and it "
                    + (servingLeader == null ? "waits for a leader to copy from" : "is copying the leader's");
        } else if (log.leads()) {
            return verdictIn(log.term()).disputed()
                    ? "the cell's ledgers differ, and too few of the replicas that answer share this one's"
                    : null;
        }
        return differsFromLeader ? "its ledger differs from the leader's" : null;
    }

    /** Returns the milliseconds until the next step. */
    public long step(Members members) throws IOException {
        long term = log.term();
        RaftPeerId leader = log.division().getInfo().getLeaderId();
        if (leader != null && members.others().contains(leader.toString())) {
            follow(leader.toString(), members.self(), term);
        } else {
            servingLeader = null;
            differsFromLeader = false;
            if (log.division().getInfo().isLeaderReady() && log.term() == term) {
                lead(members.voting(log.voters()), term);
            }
        }
        return STEP_MS;
    }

    private void lead(Members members, long term) throws IOException {
        if (findings.term != term) {
            findings = new Findings(term, members.self());
        }
        DigestTrail trail = machine.trail();
        Set<String> voters = Set.copyOf(log.voters());
        members.others().forEach(other -> examine(other, term));
        Verdict before = verdict;
        boolean outvoted = machine.overruledAt() != null;
        Verdict now = outvoted ? new Verdict(term, false, List.of(), null, true) : findings.judge(voters);
        if (now.serves()) {
            trail.agreeUpTo(findings.agreedSeq(voters, trail.latest()));
            compareForArchive(members, trail);
        } else if (now.disputed()) {
            trail.doubt();
        } else {
            members.others().forEach(this::hurry);
        }
        verdict = now;
        if (!now.equals(before)) {
            listener.leadChanged();
        }
        (now.serves() ? now.overruled() : members.others()).forEach(poller::poll);
        if ((outvoted || now.heir() != null) && System.nanoTime() - nextTransferNanos >= 0) {
            nextTransferNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TRANSFER_MS);
            if (!outvoted) {
                LOG.error("This replica's ledger differs from that of {}, which takes the lead.", now.heir());
            }
            log.transferLeadership(now.heir(), TRANSFER_MS);
        }
    }

    /** A follower's ledger can be compared only once it has applied this term's first entry. It is told once for each answer. */
    private void hurry(String follower) {
        PeerStatus status = latestStatus(follower);
        if (status != null && !status.equals(hurriedAfter.put(follower, status))) {
            log.tellOfCommits(follower);
        }
    }

    private void compareForArchive(Members members, DigestTrail trail) {
        if (machine.hasArchive()
                && trail.agreedSeq() < trail.latest().provenSeq()
                && System.nanoTime() - comparedNanos >= COMPARE_FOR_ARCHIVE_NANOS) {
            comparedNanos = System.nanoTime();
            members.others().forEach(poller::poll);
        }
    }

    private void examine(String other, long term) {
        PeerStatus status = latestStatus(other);
        LedgerReport report = status == null ? null : status.details().ledger();
        if (report == null) {
            findings.isSilent(other);
        } else {
            Long needed = report.needsCheckpoint();
            Mark own = counterpartOf(report.mark(), term);
            if (own != null) {
                boolean soundTwin =
                        report.forEvents() && own.digest() == report.mark().digest();
                findings.compared(other, own, report.mark(), needed != null && !soundTwin);
            }
            if (needed != null
                    && needed > log.checkpointed().index()
                    && needed <= log.applied().index()) {
                machine.checkpointNow();
            }
        }
    }

    private void follow(String leader, String self, long term) {
        PeerStatus status = latestStatus(leader);
        LedgerReport report = status == null ? null : status.details().ledger();
        boolean serves = status != null && status.term() == term && report != null && report.serves();
        servingLeader = serves ? leader : null;
        DigestTrail trail = machine.trail();
        Mark own = report != null && serves ? counterpartOf(report.mark(), term) : null;
        if (report != null && own != null) {
            differsFromLeader = own.digest() != report.mark().digest();
            hasMatchedLeader = !differsFromLeader;
            if (differsFromLeader) {
                trail.doubt();
            } else {
                trail.agreeUpTo(own.provenSeq());
            }
            if (differsFromLeader && report.overruled().contains(self) && machine.overrule(trail, false)) {
                LOG.error(
                        "This replica's ledger has parted from its cell's: it has {}, and {} has {}. It does not lead until it has copied the leader's.",
                        own,
                        leader,
                        report.mark());
            }
        }
        if (!serves) {
            differsFromLeader = false;
        }
        if (!hasMatchedLeader || machine.overruledAt() != null) {
            poller.poll(leader);
        }
    }

    /** Null unless the two can be compared. A ledger that has yet to apply all the earlier terms may still part. */
    private @Nullable Mark counterpartOf(Mark theirs, long term) {
        DigestTrail trail = machine.trail();
        Mark latest = trail.latest();
        if (latest.digest() == theirs.digest()) {
            return latest;
        }
        return theirs.position().term() == term ? trail.at(theirs.position()) : null;
    }

    private @Nullable PeerStatus latestStatus(String name) {
        StatusPoller.Poll poll = poller.latest(name);
        return poll == null ? null : poll.status();
    }
}
