package dev.tollgate.replica.raft.elections;

import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.peers.PeerStatus;
import dev.tollgate.replica.raft.peers.StatusPoller;
import dev.tollgate.replica.raft.ratis.LocalLog;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.ratis.protocol.RaftPeerId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader that simply stopped would leave its cell without one until the others had noticed. So it first hands the lead to a
 * follower that keeps up. This only saves time, and uses nothing that a replica of release 0.5.0 lacks.
 */
public final class Departure {
    private static final Logger LOG = LoggerFactory.getLogger(Departure.class);

    /** It still serves while it asks. */
    private static final long ASKING_MS = 1000;

    private static final long TRANSFER_MS = 2000;
    private static final long LOOK_MS = 10;

    private final LocalLog log;
    private final StatusPoller poller;
    private volatile boolean begun;

    public Departure(LocalLog log, StatusPoller poller) {
        this.log = log;
        this.poller = poller;
    }

    /** From then on this replica must neither stand nor look fit to lead. It still votes. */
    public boolean hasBegun() {
        return begun;
    }

    /** Returns once another replica leads, or none can, and within three seconds. */
    public void begin(Members members) throws IOException, InterruptedException {
        begun = true;
        if (!log.leads()) {
            return;
        }
        Map<String, PeerStatus> answers = ask(members.others());
        // Otherwise the successor would lose its majority as this replica stops.
        if (!log.leads() || !log.isMajority(answers.keySet())) {
            return;
        }
        String successor = answers.entrySet().stream()
                .filter(other -> other.getValue().current() && log.voters().contains(other.getKey()))
                .min(Comparator.comparing((Map.Entry<String, PeerStatus> other) ->
                                other.getValue().details().resting())
                        .thenComparing(other -> !other.getKey().equals(members.preferred())))
                .map(Map.Entry::getKey)
                .orElse(null);
        if (successor != null) {
            LOG.info("Handing the lead to {}, since this replica is stopping.", successor);
            log.transferLeadership(successor, TRANSFER_MS);
            // Its node's open requests can then go to the successor.
            await(TRANSFER_MS, () -> {
                RaftPeerId leader = log.division().getInfo().getLeaderId();
                return leader != null && !leader.toString().equals(members.self());
            });
        }
    }

    /** Earlier answers will not do, since a whole cell is often stopped at once. */
    private Map<String, PeerStatus> ask(List<String> others) throws InterruptedException {
        long askedNanos = System.nanoTime();
        await(ASKING_MS, () -> {
            List<String> silent = others.stream()
                    .filter(other -> {
                        StatusPoller.Poll poll = poller.latest(other);
                        return poll == null || !poll.askedAfter(askedNanos);
                    })
                    .toList();
            silent.forEach(poller::poll);
            return silent.isEmpty();
        });
        Map<String, PeerStatus> answers = new LinkedHashMap<>();
        for (String other : others) {
            PeerStatus status = poller.statusSince(other, askedNanos);
            if (status != null) {
                answers.put(other, status);
            }
        }
        return answers;
    }

    private static void await(long mostMs, BooleanSupplier done) throws InterruptedException {
        long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(mostMs);
        while (!done.getAsBoolean() && System.nanoTime() - endNanos < 0) {
            Thread.sleep(LOOK_MS);
        }
    }
}
