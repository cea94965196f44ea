package dev.tollgate.replica.raft.recovery;

import static java.util.Objects.requireNonNull;

import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.store.Position;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a replica may do, given that its disk may be old. It is checked in testing/spin/restart.
 *
 * <p>It takes no part until {@link Recovery} has found its floor: a term and a position that cover any vote or
 * acknowledgement that it gave and has forgotten.
 */
public final class RestartRule {
    /** {@code voters} is how many a replica knew whose log ended there. */
    record Floor(long term, Position position, int voters) {}

    private final LocalLog log;
    private final Witnesses witnesses;
    private final BooleanSupplier able;
    private volatile @Nullable Floor floor;
    private volatile boolean caughtUp;

    /** {@code able} is false while anything else keeps the replica from leading. */
    public RestartRule(LocalLog log, Witnesses witnesses, BooleanSupplier able) {
        this.able = able;
        this.log = log;
        this.witnesses = witnesses;
    }

    void learn(Floor found) {
        floor = found;
    }

    public boolean knowsFloor() {
        return floor != null;
    }

    public long floorTerm() {
        Floor known = floor;
        return known == null ? 0 : known.term;
    }

    public Position floorPosition() {
        Floor known = floor;
        return known == null ? Position.NONE : known.position;
    }

    /** Once true it stays so: from there on plain Raft holds. */
    public boolean caughtUp() {
        if (!caughtUp && knowsFloor() && log.term() >= floorTerm() && log.last().reaches(floorPosition())) {
            caughtUp = true;
        }
        return caughtUp;
    }

    /** Once the floor's term is saved, Ratis itself turns an earlier leader away, and so makes it step down. */
    public boolean mayFollow(long leaderTerm) {
        return knowsFloor() && Math.max(leaderTerm, log.term()) >= floorTerm();
    }

    public boolean mayVoteFor(long term, Position candidateLast) {
        return knowsFloor() && term > floorTerm() && candidateLast.reaches(beyondOwnLog());
    }

    public boolean mayStand(long term) {
        return caughtUp()
                && term > floorTerm()
                && able.getAsBoolean()
                && log.running()
                && log.isSteady()
                && knowsItsVoters()
                && !witnesses.contradicted()
                && log.last().reaches(witnesses.ahead());
    }

    /** An earlier release's folder or backup may have missed a growth. Each new term or change names the voters again. */
    private boolean knowsItsVoters() {
        Floor known = requireNonNull(floor);
        return log.voters().size() >= known.voters
                || log.votersIndex() > known.position.index()
                || log.last().term() > known.position.term();
    }

    /** The shortest log that it would vote for, or null if it does not vote yet. */
    @Nullable
    Position votesFor() {
        return knowsFloor() ? Collections.max(List.of(log.last(), beyondOwnLog())) : null;
    }

    /** Ratis looks at the checkpoint only once its log is empty. */
    private Position beyondOwnLog() {
        return Collections.max(
                List.of(caughtUp() ? Position.NONE : floorPosition(), log.checkpointed(), witnesses.ahead()));
    }
}
