package dev.tollgate.replica.raft.machine;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.migration.LedgerMigration;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.raft.ratis.Proposal;
import dev.tollgate.replica.store.EncodedBatch;
import dev.tollgate.replica.store.Position;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** Reads this replica's log past what is applied, for a migration. Each entry is read once, however often it is asked. */
final class LogAhead implements LedgerMigration.Log {
    private final LocalLog log;
    private final Proposal.Joiner pieces = new Proposal.Joiner();
    private long next;

    LogAhead(LocalLog log, Position checkpoint) {
        this.log = log;
        next = checkpoint.index() + 1;
    }

    @Override
    public void readOn(Consumer<Batch> reader) {
        RaftLog entries = log.division().getRaftLog();
        try {
            for (LogEntryProto entry = entries.get(next); entry != null; entry = entries.get(++next)) {
                ByteString bytes = entry.hasStateMachineLogEntry()
                        ? pieces.add(entry.getStateMachineLogEntry().getLogData())
                        : null;
                if (bytes != null) {
                    reader.accept(EncodedBatch.read(bytes.toByteArray()).batch());
                }
            }
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }
}
