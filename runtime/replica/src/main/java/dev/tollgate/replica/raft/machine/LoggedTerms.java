package dev.tollgate.replica.raft.machine;

import static java.util.Objects.requireNonNull;

import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Terms;
import java.io.IOException;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/** The latest terms of this replica's records. A start applies nothing, so until it has, they are read from the log. */
public final class LoggedTerms {
    private record AtStart(Terms terms, Position last) {}

    private final LocalLog log;
    private final Supplier<Terms> applied;
    private @Nullable AtStart atStart;

    public LoggedTerms(LocalLog log, Supplier<Terms> applied) {
        this.log = log;
        this.applied = applied;
    }

    /** The first call must come before the replica follows a leader. */
    public synchronized Terms get() throws IOException {
        if (atStart == null) {
            atStart = new AtStart(read(), log.last());
        }
        return (log.applied().reaches(atStart.last) ? applied.get() : atStart.terms).latest();
    }

    private Terms read() throws IOException {
        RaftLog entries = log.division().getRaftLog();
        Terms terms = applied.get();
        // A checkpoint of an earlier release has no terms.
        long first = terms.spans().isEmpty()
                ? entries.getStartIndex()
                : log.checkpointed().index() + 1;
        for (long index = Math.max(0, first); index < entries.getNextIndex(); index++) {
            Position position = log.at(index);
            if (position != null && terms.stampOf(position.term()) == Terms.NO_STAMP) {
                terms = terms.with(position, stampOf(requireNonNull(entries.get(index))));
            }
        }
        return terms;
    }

    /** Each process proposes under a random ID of its own, which Ratis logs. */
    static long stampOf(LogEntryProto entry) {
        return entry.hasStateMachineLogEntry()
                ? entry.getStateMachineLogEntry()
                                .getClientId()
                                .asReadOnlyByteBuffer()
                                .getLong()
                        | 1
                : Terms.NO_STAMP;
    }
}
