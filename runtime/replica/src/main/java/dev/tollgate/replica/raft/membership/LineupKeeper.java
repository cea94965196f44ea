package dev.tollgate.replica.raft.membership;

import dev.tollgate.replica.raft.peers.Duty;
import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.peers.PeerStatus;
import dev.tollgate.replica.raft.peers.StatusPoller;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Lineup;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.StoredLineup;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the latest {@link Lineup} on this replica's disk, and says what it means here. One thread makes all the calls that write. */
public final class LineupKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(LineupKeeper.class);

    private final DataFolder data;
    private final LocalLog log;
    private final String self;
    private volatile @Nullable StoredLineup stored;

    public LineupKeeper(DataFolder data, LocalLog log, String self) throws IOException {
        this.data = data;
        this.log = log;
        this.self = self;
        stored = StoredLineup.read(data);
    }

    public @Nullable StoredLineup stored() {
        return stored;
    }

    public @Nullable Lineup latest() {
        StoredLineup now = stored;
        return now == null ? null : now.lineup();
    }

    public Duty duty(Members members) {
        StoredLineup now = stored;
        if (now == null) {
            return members.planned().contains(self) ? Duty.VOTER : Duty.STANDBY;
        }
        return now.lineup().voters().contains(self) ? Duty.VOTER : now.neverVoted() ? Duty.STANDBY : Duty.REPLACED;
    }

    /** Whether no leader feeds this replica, or is about to. */
    public boolean isIdle(Members members) {
        Lineup lineup = latest();
        return lineup == null
                ? members.standbys().contains(self)
                : !lineup.voters().contains(self) && !self.equals(lineup.nominee());
    }

    /** Takes up the lineup of any replica that answers as the leader. */
    public void follow(Members members, StatusPoller poller, boolean caughtUp) throws IOException {
        for (String other : members.others()) {
            StatusPoller.Poll poll = poller.latest(other);
            PeerStatus status = poll == null ? null : poll.status();
            if (status != null && status.leads()) {
                adopt(status.lineup());
            }
        }
        // A nominee votes a moment before the next lineup says so, and may die in that moment.
        StoredLineup now = stored;
        if (now != null
                && now.neverVoted()
                && self.equals(now.lineup().nominee())
                && caughtUp
                && !log.votersAreChanging()
                && log.voters().contains(self)) {
            store(new StoredLineup(now.lineup(), false));
        }
    }

    /** Only the leader of that term may call it. It does nothing if its last lineup says the same. */
    Lineup announce(long term, List<String> voters, @Nullable String nominee) throws IOException {
        Lineup last = latest();
        long number = last != null && last.term() == term ? last.number() : 0;
        Lineup same = new Lineup(term, number, voters, nominee);
        Lineup next = same.equals(last) ? same : new Lineup(term, number + 1, voters, nominee);
        adopt(next);
        return next;
    }

    /** It does nothing unless that one is later than the stored one. */
    public void adopt(@Nullable Lineup lineup) throws IOException {
        StoredLineup before = stored;
        if (lineup == null || (before != null && Lineup.ORDER.compare(lineup, before.lineup()) <= 0)) {
            return;
        }
        boolean fresh = (before != null && before.neverVoted()) || log.last().equals(Position.NONE);
        store(new StoredLineup(lineup, fresh && !lineup.voters().contains(self)));
        if (before == null || !before.lineup().voters().equals(lineup.voters())) {
            LOG.info("The cell's voters are {}.", lineup.voters());
        }
    }

    private void store(StoredLineup next) throws IOException {
        next.write(data);
        stored = next;
    }
}
