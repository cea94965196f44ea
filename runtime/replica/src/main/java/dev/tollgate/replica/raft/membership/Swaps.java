package dev.tollgate.replica.raft.membership;

import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.peers.PeerStatus;
import dev.tollgate.replica.raft.peers.StatusPoller;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.store.Lineup;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Voters;
import dev.tollgate.transport.Monotonic;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, at the leader of a cell with standbys, how its voters change. It is checked in testing/spin/standbys.
 *
 * <pre>
 * WHOLE --a voter has long been dead, and a standby fits: remove the voter--> SHORT --announce a lineup--> NOMINATED
 *   ^                                                                           ^----the nominee dies-------+ |
 *   +----------most voters have stored the lineup: Ratis feeds the nominee, and adds it once it has caught up-+
 * </pre>
 *
 * The removal comes first. Six voters need four answers, so with two dead, a cell that added first would stop if the
 * newcomer failed. The state is all in the log, so a new leader goes on from where the last one was.
 */
public final class Swaps {
    private static final Logger LOG = LoggerFactory.getLogger(Swaps.class);

    private final LocalLog log;
    private final StatusPoller poller;
    private final LineupKeeper lineups;
    private final BooleanSupplier allowed;
    private final Silences silences = new Silences(Monotonic.millis());

    /** {@code allowed} is false while a replica of a release without standbys may still run. */
    public Swaps(LocalLog log, StatusPoller poller, LineupKeeper lineups, BooleanSupplier allowed) {
        this.log = log;
        this.poller = poller;
        this.lineups = lineups;
        this.allowed = allowed;
    }

    public void watch(Members members, boolean hasLeader) {
        silences.look(members.others(), other -> running(other).isPresent(), hasLeader, Monotonic.millis());
    }

    /**
     * The voters to change to now, or null. Call it only while this replica has no change under way. Unless {@code mayChange},
     * it only announces the lineup, which a restarted replica may be waiting for.
     */
    @Nullable
    List<String> next(Members members, boolean mayChange) throws IOException {
        long term = log.term();
        Voters named = log.namedVoters();
        List<String> voters = named.current().stream().sorted().toList();
        // Read after the voters, so that these are the ones that this leader has committed in that term.
        boolean settled = named.previous().isEmpty()
                && log.committedIndex() >= named.index()
                && log.division().getInfo().isLeaderReady()
                && log.votersIndex() == named.index()
                && log.term() == term;
        if (!settled || !members.all().containsAll(voters)) {
            return null;
        }
        boolean isShort = voters.size() < members.planned().size();
        String nominee = isShort && allowed.getAsBoolean() ? nominee(members, voters) : null;
        Lineup lineup = lineups.announce(term, voters, nominee);
        if (!mayChange || !allowed.getAsBoolean() || !votersAgree(members, lineup, new Position(term, named.index()))) {
            return null;
        }
        if (nominee != null) {
            return hasStored(nominee, lineup) ? List.copyOf(lineup.names()) : null;
        }
        return isShort ? null : withoutOneDead(members, voters);
    }

    /** The one that has begun to copy the history stays the nominee for as long as it answers. */
    private @Nullable String nominee(Members members, List<String> voters) {
        Lineup last = lineups.latest();
        String chosen = last == null ? null : last.nominee();
        return chosen != null && !voters.contains(chosen) && standsBy(chosen, members)
                ? chosen
                : standbyFor(members, voters).orElse(null);
    }

    private @Nullable List<String> withoutOneDead(Members members, List<String> voters) {
        String dead = voters.stream()
                .filter(voter -> silences.of(voter).compareTo(members.replaceAfter()) >= 0)
                .filter(voter -> canReplace(members, voters, voter))
                .max(Comparator.comparing(silences::of))
                .orElse(null);
        if (dead == null) {
            return null;
        }
        LOG.warn(
                "{} has been dead for {} s. A standby takes its place.",
                dead,
                silences.of(dead).toSeconds());
        return without(voters, dead);
    }

    public boolean canReplace(Members members, List<String> voters, String voter) {
        return standbyFor(members, without(voters, voter)).isPresent();
    }

    private Optional<String> standbyFor(Members members, List<String> voters) {
        List<String> standbys = members.others().stream()
                .filter(other -> !voters.contains(other) && standsBy(other, members))
                .toList();
        return members.spread().choose(voters, living(members, voters), standbys);
    }

    private boolean standsBy(String other, Members members) {
        return running(other)
                .filter(status -> status.neverVoted() && status.details().listed() == members.size())
                .map(status -> status.details().vitals())
                .filter(vitals -> !vitals.full())
                .isPresent();
    }

    /**
     * A majority with the lineup is enough for safety. But Ratis gives no vote to a candidate that the voter's log does not
     * name, so every voter that runs must also have the last change, and know every address.
     */
    private boolean votersAgree(Members members, Lineup lineup, Position lastChange) {
        List<String> living = living(members, lineup.voters());
        return 2 * living.size() > lineup.voters().size()
                && lineup.equals(lineups.latest())
                && without(living, members.self()).stream()
                        .allMatch(voter -> hasStored(voter, lineup)
                                && running(voter)
                                        .filter(status -> status.last().reaches(lastChange)
                                                && status.details().listed() == members.size())
                                        .isPresent());
    }

    private boolean hasStored(String other, Lineup lineup) {
        return running(other).filter(status -> lineup.equals(status.lineup())).isPresent();
    }

    private List<String> living(Members members, List<String> voters) {
        return voters.stream()
                .filter(voter -> voter.equals(members.self()) || running(voter).isPresent())
                .toList();
    }

    /** Its answer to the latest poll. One that never gets past its start is as good as dead. */
    private Optional<PeerStatus> running(String other) {
        return Optional.ofNullable(poller.latest(other))
                .map(StatusPoller.Poll::status)
                .filter(status -> !status.isStarting());
    }

    private static List<String> without(List<String> voters, String one) {
        return voters.stream().filter(voter -> !voter.equals(one)).toList();
    }
}
