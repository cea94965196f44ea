package dev.tollgate.replica.raft.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableMap;

import dev.tollgate.replica.raft.machine.LoggedTerms;
import dev.tollgate.replica.raft.membership.LineupKeeper;
import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.peers.PeerStatus;
import dev.tollgate.replica.raft.peers.PeerStatus.Details;
import dev.tollgate.replica.raft.peers.Roster;
import dev.tollgate.replica.raft.peers.StatusPoller;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.raft.recovery.RestartRule.Floor;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Founding;
import dev.tollgate.replica.store.Lineup;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Seal;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the restart rule's floor after a start, in either of two ways. Both are checked in testing/spin/restart.
 *
 * <ul>
 *   <li>A majority of the voters, without this replica, takes an entry that a leader wrote after this start. No candidate
 *       that holds a forgotten vote can then win, since its log lacks that entry.
 *   <li>Every other replica answers twice, from the same process.
 * </ul>
 *
 * <p>In a cell with standbys, both go by the latest {@link Lineup} that any replica tells of. That is checked in
 * testing/spin/standbys.
 *
 * <p>The second way needs most folders to be sound, and a folder counts as sound only by its {@link Seal}. Either
 * way, records whose {@link Provenance} is in doubt count for nothing.
 */
public final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    private static final long OVERRIDE_WAIT_NANOS = TimeUnit.SECONDS.toNanos(7);
    private static final String OVERRIDE = " To go on without them, run: tollgate replica override";

    /** Who must answer if no leader does, and how many may vote. */
    private record Awaited(Set<String> others, boolean witnesses, int voters, boolean byLineup) {}

    /** An entry that a leader had yet to write after this start, and its voters then. */
    private record NewEntry(Position position, Set<String> voters) {
        boolean isOutdatedBy(PeerStatus leader) {
            return leader.term() > position.term()
                    || (leader.term() == position.term()
                            && !voters.equals(Set.copyOf(leader.details().voters())));
        }
    }

    private final long startedNanos = System.nanoTime();
    private final LocalLog log;
    private final RestartRule rule;
    private final Witnesses witnesses;
    private final StatusPoller poller;
    private final Roster roster;
    private final LineupKeeper lineups;
    private final Founding founding;
    private final DataFolder data;
    private final Seal seal;
    private final LoggedTerms terms;

    /** A process has a second one once it has set its records aside. */
    private final Set<Long> ownIncarnations = new HashSet<>();

    private Map<String, PeerStatus> firstRound = Map.of();
    private long firstRoundNanos;
    private @Nullable NewEntry newEntry;
    private volatile boolean founder;
    private volatile boolean lossAccepted;
    private volatile boolean stranger;
    private volatile boolean owesOverride;
    private volatile boolean awaitsSeal = true;
    private volatile long overriddenInTerm = -1;
    private volatile Map<String, Long> goesOnWith = Map.of();
    private volatile String obstacle = "it has just started";

    public Recovery(
            LocalLog log,
            RestartRule rule,
            Witnesses witnesses,
            StatusPoller poller,
            Roster roster,
            LineupKeeper lineups,
            Founding founding,
            DataFolder data,
            Seal seal,
            LoggedTerms terms) {
        this.seal = seal;
        this.terms = terms;
        this.log = log;
        this.rule = rule;
        this.witnesses = witnesses;
        this.poller = poller;
        this.roster = roster;
        this.lineups = lineups;
        this.founding = founding;
        this.data = data;
        founder = Files.exists(data.founderMark());
        ownIncarnations.add(roster.incarnation());
    }

    /** Why the replica has not caught up. */
    public String obstacle() {
        return obstacle;
    }

    public PeerStatus.Readiness readiness() {
        boolean acceptsLoss = log.last().term() < overriddenInTerm && rule.floorTerm() >= overriddenInTerm;
        return new PeerStatus.Readiness(
                rule.votesFor(),
                rule.mayStand(log.term() + 1),
                !seal.holds(),
                acceptsLoss,
                acceptsLoss ? goesOnWith : null,
                seal.isTorn());
    }

    /** Whether a restart would still take its folder for a copy. */
    public boolean awaitsSeal() {
        return awaitsSeal;
    }

    /** Whether it can go on only without its records. */
    public boolean isStranger() {
        return stranger;
    }

    /** Goes on from where this replica was before it set its records aside. */
    public void takeOver(Recovery before) {
        owesOverride = before.owesOverride;
        ownIncarnations.addAll(before.ownIncarnations);
    }

    /** Whether it has taken the operator's order, and has yet to carry it out. */
    public boolean owesOverride() {
        return owesOverride;
    }

    public void step(Members members) throws IOException {
        if (!rule.knowsFloor() && !stranger) {
            members.others().forEach(poller::poll);
            Map<String, PeerStatus> heard = heardSince(members, startedNanos);
            Lineup lineup = latestLineup(members, heard);
            Awaited awaited = awaited(members, lineup, heard);
            explainSilence(awaited);
            heard.keySet().retainAll(awaited.others);
            Floor floor = knowsEveryVoter(members, awaited, heard) && takeName(members, awaited, heard)
                    ? findFloor(members, awaited, counted(heard))
                    : null;
            if (floor != null && !stranger) {
                if (roster.hasJoined()) {
                    lineups.adopt(lineup);
                    learn(floor);
                } else if (canBeFed(floor, heard.values())) {
                    // The floor is found again, from answers that have stored this.
                    roster.join();
                }
            }
        }
        if ((!seal.holds() || seal.isTorn()) && roster.holdsName() && rule.caughtUp() && hasSyncedFloor()) {
            log.sealSynced();
            seal.affix();
        }
        awaitsSeal = !seal.holds() || seal.isTorn();
        if (founder && !log.applied().equals(Position.NONE)) {
            data.remove(data.founderMark());
            founder = false;
        }
    }

    /** A folder of another history may tell of any voters. A leader's lineup is stored, since it may not answer again. */
    private @Nullable Lineup latestLineup(Members members, Map<String, PeerStatus> heard) throws IOException {
        List<Lineup> told = new ArrayList<>();
        Provenance provenance = provenance(members, heard, false);
        for (PeerStatus status : withoutStrangers(heard, provenance).values()) {
            Optional.ofNullable(status.lineup()).ifPresent(told::add);
            if (status.leads()) {
                lineups.adopt(status.lineup());
            }
        }
        if (!provenance.isStranger(members.self())) {
            Optional.ofNullable(lineups.latest()).ifPresent(told::add);
        }
        return told.stream().max(Lineup.ORDER).orElse(null);
    }

    /**
     * An override at another replica holds for the processes that answered it, and for no later one: the replica
     * may have acknowledged records in between. It is not needed beside a leader.
     */
    private Awaited awaited(Members members, @Nullable Lineup lineup, Map<String, PeerStatus> heard) {
        Set<String> everyone = new TreeSet<>(lineup == null ? members.planned() : lineup.names());
        int voters = everyone.size();
        everyone.remove(members.self());
        if (lineup == null) {
            everyone.removeAll(absentNewcomers(members, heard.values()));
        }
        if (heard.values().stream().anyMatch(PeerStatus::leads)) {
            return new Awaited(everyone, true, voters, lineup != null);
        }
        for (Map.Entry<String, PeerStatus> one : heard.entrySet()) {
            Map<String, Long> answered = one.getValue().details().readiness().goesOnWith();
            if (answered != null && ownIncarnations.contains(answered.get(members.self()))) {
                Set<String> others = new HashSet<>(answered.keySet());
                others.add(one.getKey());
                others.remove(members.self());
                return new Awaited(
                        heard.keySet().containsAll(everyone) ? everyone : others, false, voters, lineup != null);
            }
        }
        return new Awaited(everyone, true, voters, lineup != null);
    }

    /**
     * Those that a growth has listed, but that do not answer and have never taken part. A newcomer joins only once every
     * other replica has stored that it does. So one that no voter knows of holds no vote or record.
     */
    private Set<String> absentNewcomers(Members members, Collection<PeerStatus> heard) {
        // An empty log takes all that are listed for voters.
        Set<String> voters = new HashSet<>(log.last().equals(Position.NONE) ? List.of() : log.voters());
        Set<String> joined = new HashSet<>(roster.saved().joined().keySet());
        for (PeerStatus status : heard) {
            joined.addAll(status.roster().joined().keySet());
            if (!status.last().equals(Position.NONE)) {
                voters.addAll(status.details().voters());
            }
        }
        if (!voters.contains(members.self())) {
            return Set.of();
        }
        return members.others().stream()
                .filter(other -> !voters.contains(other) && !joined.contains(other) && hasFailedToAnswer(other))
                .collect(Collectors.toSet());
    }

    private boolean hasFailedToAnswer(String other) {
        StatusPoller.Poll poll = poller.latest(other);
        return poll != null && poll.status() == null;
    }

    /** If no replica has what a witness saw, no leader will come, and the right folders may yet be put back. */
    private boolean canBeFed(Floor floor, Collection<PeerStatus> heard) {
        Position seen = witnesses.ahead();
        String objection = witnesses.objection();
        if (objection == null
                || floor.position().reaches(seen)
                || Witnesses.overriddenBetween(seen.term(), floor.term())
                || heard.stream().anyMatch(PeerStatus::leads)) {
            return true;
        }
        obstacle = objection;
        return false;
    }

    private boolean hasSyncedFloor() {
        return log.syncedIndex()
                >= Math.min(rule.floorPosition().index(), log.last().index());
    }

    /** Whether the folder is sound again, with nothing given up on the way. */
    public boolean hasRecoveredAll() {
        return rule.caughtUp() && seal.holds() && !lossAccepted;
    }

    /** Not before it has heard enough for a floor, so that a replaced machine that starts again displaces nobody. */
    private boolean takeName(Members members, Awaited awaited, Map<String, PeerStatus> heard) throws IOException {
        boolean enough = heard.size() == awaited.others.size()
                || (awaited.byLineup
                        ? 2 * heard.size() > awaited.voters
                                && heard.values().stream().anyMatch(PeerStatus::leads)
                        : heard.values().stream()
                                .anyMatch(one -> leadsThisVoter(one, members)
                                        && isMajority(
                                                heard.keySet(), one.details().voters())));
        if (enough && !roster.holdsName()) {
            roster.takeName();
        }
        return roster.holdsName();
    }

    /** The answers of the latest processes, given once they had stored this one's start. */
    private Map<String, PeerStatus> counted(Map<String, PeerStatus> heard) {
        Map<String, PeerStatus> counted = new HashMap<>(heard);
        heard.forEach((name, status) -> {
            if (!roster.isLatest(name, status.incarnation())) {
                counted.remove(name);
                if (!status.isStarting()) {
                    obstacle = "its address for " + name + " leads to a process that has been replaced. Copy the new"
                            + " configuration here, or restart " + name;
                }
            } else if (!roster.isKnownTo(status)) {
                counted.remove(name);
            }
        });
        return counted;
    }

    /** Goes on with whichever others answer. */
    public void override(Members members) throws IOException {
        long since = System.nanoTime();
        while (System.nanoTime() - since < OVERRIDE_WAIT_NANOS
                && members.others().stream()
                        .map(poller::latest)
                        .anyMatch(poll -> poll == null || !poll.askedAfter(since))) {
            members.others().forEach(poller::poll);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
        Map<String, PeerStatus> heard = new HashMap<>();
        for (String other : members.others()) {
            PeerStatus status = poller.statusSince(other, since);
            if (status != null) {
                heard.put(other, status);
            }
        }
        LOG.warn("On the operator's order, trusting {} alone. Records held only elsewhere are lost.", heard.keySet());
        lossAccepted = true;
        roster.takeName();
        Provenance provenance = provenance(members, heard, true);
        stranger = provenance.isStranger(members.self());
        owesOverride = stranger;
        if (!stranger) {
            roster.join();
            Floor floor = highest(withoutStrangers(heard, provenance).values());
            goesOnWith = heard.entrySet().stream()
                    .collect(toUnmodifiableMap(
                            Map.Entry::getKey, one -> one.getValue().incarnation()));
            overriddenInTerm = witnesses.termAfterLoss(floor.term());
            learn(new Floor(overriddenInTerm, floor.position(), floor.voters()));
        }
    }

    private @Nullable Floor findFloor(Members members, Awaited awaited, Map<String, PeerStatus> heard)
            throws IOException {
        boolean overridden = heard.values().stream()
                .anyMatch(one -> one.details().readiness().acceptsLoss());
        Provenance provenance = provenance(members, heard, overridden);
        String ahead = overridden ? null : provenance.inexplicable(awaited.voters);
        if (ahead != null) {
            obstacle = "the folder of " + ahead + " has records of a term that most replicas have never heard of. If it"
                    + " is a wrong backup, or was missing at an override, empty it. If the other folders are old, it"
                    + " may hold acknowledged records." + OVERRIDE;
            return null;
        }
        Map<String, PeerStatus> ours = withoutStrangers(heard, provenance);
        Floor floor = fromLeader(members, awaited, ours);
        if (floor == null && hasHeardEveryone(members, awaited, heard, overridden)) {
            floor = highest(ours.values());
        }
        stranger = floor != null && provenance.isStranger(members.self());
        return floor;
    }

    private Provenance provenance(Members members, Map<String, PeerStatus> heard, boolean overridden)
            throws IOException {
        List<Provenance.Folder> folders = new ArrayList<>();
        folders.add(new Provenance.Folder(
                members.self(), isSealed(), !rule.knowsFloor(), log.term(), log.last(), terms.get()));
        heard.forEach((name, status) -> folders.add(Provenance.Folder.of(name, status)));
        return new Provenance(folders, overridden);
    }

    private boolean isSealed() {
        return log.term() > 0 && seal.holds();
    }

    private static Map<String, PeerStatus> withoutStrangers(Map<String, PeerStatus> heard, Provenance provenance) {
        Map<String, PeerStatus> ours = new HashMap<>(heard);
        ours.keySet().removeIf(provenance::isStranger);
        return ours;
    }

    private @Nullable Floor fromLeader(Members members, Awaited awaited, Map<String, PeerStatus> heard) {
        for (PeerStatus status : heard.values()) {
            if ((awaited.byLineup ? leadsItsLineup(status, members) : leadsThisVoter(status, members))
                    && status.last().term() == status.term()
                    && (newEntry == null || newEntry.isOutdatedBy(status))) {
                newEntry = new NewEntry(
                        new Position(status.term(), status.last().index() + 1),
                        Set.copyOf(status.details().voters()));
            }
        }
        if (newEntry == null) {
            return null;
        }
        Position entry = newEntry.position;
        Map<String, PeerStatus> holders = new HashMap<>(heard);
        holders.values()
                .removeIf(status ->
                        status.term() != entry.term() || !status.last().reaches(entry));
        return isMajority(holders.keySet(), newEntry.voters)
                ? new Floor(Math.max(entry.term(), log.term()), entry, newEntry.voters.size())
                : null;
    }

    /** While a growth waits, the leader has fewer voters than the files list. */
    private static boolean leadsThisVoter(PeerStatus status, Members members) {
        Details details = status.details();
        return details.leads()
                && !details.votersAreChanging()
                && details.voters().contains(members.self());
    }

    /** While a swap is under way, its log may name other voters than the ones that it has announced. */
    private static boolean leadsItsLineup(PeerStatus status, Members members) {
        Details details = status.details();
        Lineup lineup = status.lineup();
        return details.leads()
                && !details.votersAreChanging()
                && Set.copyOf(lineup == null ? members.planned() : lineup.voters())
                        .equals(Set.copyOf(details.voters()));
    }

    private static boolean isMajority(Set<String> replicas, Collection<String> voters) {
        return 2 * voters.stream().filter(replicas::contains).count() > voters.size();
    }

    /** Two rounds must meet the same processes. Otherwise a record could move between disks and be missed on each. */
    private boolean hasHeardEveryone(
            Members members, Awaited awaited, Map<String, PeerStatus> heard, boolean overridden) {
        if (heard.size() < awaited.others.size()) {
            return false;
        }
        if (!firstRound.keySet().equals(heard.keySet())
                || heard.keySet().stream()
                        .anyMatch(name -> requireNonNull(firstRound.get(name)).incarnation()
                                != requireNonNull(heard.get(name)).incarnation())) {
            firstRound = heard;
            firstRoundNanos = System.nanoTime();
        }
        Map<String, PeerStatus> second = counted(heardSince(members, firstRoundNanos));
        second.keySet().retainAll(awaited.others);
        if (!second.equals(heard)) {
            return false;
        }
        if (overridden) {
            lossAccepted = true;
        }
        String loss = overridden ? null : evidentLoss(second);
        if (loss != null) {
            obstacle = loss;
            return false;
        }
        return !awaited.witnesses || hasHeardWitnesses(second.values());
    }

    private boolean hasHeardWitnesses(Collection<PeerStatus> heard) {
        boolean allStarting = heard.stream().allMatch(PeerStatus::isStarting);
        // Beside a lost folder, one more that has gone back in time is enough to lose a record.
        boolean oneLost = heard.stream().noneMatch(PeerStatus::leads)
                && !(isSealed() && heard.stream().allMatch(PeerStatus::isSealed));
        boolean needsEnough =
                (allStarting || oneLost) && !(founder && log.last().equals(Position.NONE));
        Hearing hearing = witnesses.hearing();
        if (needsEnough && hearing == Hearing.ASKED) {
            obstacle = "the cell is starting, and no node has answered that would know if its disks had gone back in"
                    + " time. If this lasts for a minute, start the agents of the cell's sites, or mend the network."
                    + OVERRIDE;
        }
        return hearing == Hearing.ENOUGH || (hearing == Hearing.ASKED && !needsEnough);
    }

    /** The cases in which most disks may have lost their records. */
    private @Nullable String evidentLoss(Map<String, PeerStatus> heard) {
        PeerStatus furthest = heard.values().stream()
                .filter(one -> !log.last().reaches(one.last()))
                .max(Comparator.comparing(PeerStatus::last))
                .orElse(null);
        if (furthest == null && log.last().equals(Position.NONE)) {
            return founder
                    ? null
                    : "every replica of the cell has an empty folder, and this one has no founding ticket. If the cell"
                            + " has run before, its records are lost." + OVERRIDE;
        }
        List<String> voters =
                furthest == null ? log.voters() : furthest.details().voters();
        // A log needs a leader, and a leader a majority of votes. So if a majority has no term, it has lost its disks.
        long lost = voters.stream()
                .map(heard::get)
                .filter(one -> one == null ? !isSealed() : !one.isSealed())
                .count();
        // A power loss may tear every log. Beside a lost folder, what looks torn may be damage in the only copy.
        long torn = voters.stream()
                .map(heard::get)
                .filter(one ->
                        one == null ? seal.isTorn() : one.details().readiness().torn())
                .count();
        return lost > 0 && 2 * (lost + torn) > voters.size()
                ? "most replicas of the cell have empty disks, backups, copies or damaged folders, so acknowledged"
                        + " records may be missing."
                        + OVERRIDE
                : null;
    }

    /** A file that lists three of five replicas would let this one miss what the other two hold. */
    private boolean knowsEveryVoter(Members members, Awaited awaited, Map<String, PeerStatus> heard) {
        TreeSet<String> unlisted = new TreeSet<>(log.voters());
        unlisted.addAll(awaited.others);
        for (PeerStatus status : heard.values()) {
            unlisted.addAll(status.details().voters());
        }
        members.all().forEach(unlisted::remove);
        if (!unlisted.isEmpty()) {
            obstacle = "the cell has grown, and 'peers' in this replica's configuration lacks " + unlisted;
        }
        return unlisted.isEmpty();
    }

    /** The answers of those that listen to no other process under this replica's name. */
    private Map<String, PeerStatus> heardSince(Members members, long nanos) {
        Map<String, PeerStatus> heard = new HashMap<>();
        for (String other : members.others()) {
            PeerStatus status = poller.statusSince(other, nanos);
            if (status != null && status.details().callback().reached().isNoOther()) {
                heard.put(other, status);
            }
        }
        return heard;
    }

    private void explainSilence(Awaited awaited) {
        for (String other : awaited.others) {
            StatusPoller.Poll poll = poller.latest(other);
            if (poll != null && poll.askedAfter(startedNanos) && poll.status() == null) {
                obstacle = "it must hear from every other replica"
                        + (awaited.voters > 3 ? ", or from a leader and two more" : "") + ", and " + other
                        + " fails with: " + poll.fault();
            }
        }
    }

    /** Its own term counts too: it may have voted in it. */
    private Floor highest(Collection<PeerStatus> heard) {
        PeerStatus furthest = heard.stream()
                .filter(one -> !one.last().equals(Position.NONE))
                .max(Comparator.comparing(PeerStatus::last).thenComparing(PeerStatus::voterCount))
                .orElse(null);
        return new Floor(
                Math.max(
                        log.term(),
                        heard.stream().mapToLong(PeerStatus::term).max().orElse(0)),
                furthest == null ? Position.NONE : furthest.last(),
                furthest == null ? 0 : furthest.voterCount());
    }

    private void learn(Floor floor) throws IOException {
        founding.store();
        log.saveTerm(floor.term());
        data.syncLogFolder();
        rule.learn(floor);
        obstacle = "its log has yet to reach " + floor.position();
    }
}
