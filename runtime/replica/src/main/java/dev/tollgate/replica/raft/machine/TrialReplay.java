package dev.tollgate.replica.raft.machine;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replica.raft.ratis.Proposal;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.EncodedBatch;
import dev.tollgate.replica.store.Segment;
import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * Checks the configured founding against a folder that does not hold its own. Under stricter caps or other links, its log
 * would lose admissions as it is applied again. No leader logs an admission that its topology forbids, so one gives that away.
 */
public final class TrialReplay {
    private final Ledger ledger;
    private final Estate founded;
    private final DataFolder data;
    private final Proposal.Joiner pieces = new Proposal.Joiner();
    private @Nullable String lost;

    private TrialReplay(DataFolder data, Snapshot founding) {
        this.data = data;
        ledger = new Ledger(founding, new MemoryHistory());
        founded = new Estate(founding.charter());
    }

    public static void check(DataFolder data, Snapshot founding) throws IOException {
        List<Segment> segments = Segment.in(data.log());
        // A purged log is applied to a checkpoint, which has its own topology.
        if (!segments.isEmpty() && segments.get(0).first() == 0) {
            TrialReplay trial = new TrialReplay(data, founding);
            for (Segment segment : segments) {
                segment.readSound(trial::apply);
            }
            trial.requireNoLoss();
        }
    }

    private void apply(LogEntryProto entry) {
        ByteString bytes = entry.hasStateMachineLogEntry()
                ? pieces.add(entry.getStateMachineLogEntry().getLogData())
                : null;
        if (bytes == null || lost != null) {
            return;
        }
        Batch batch = EncodedBatch.read(bytes.toByteArray()).batch();
        Applied applied = ledger.apply(batch);
        if (applied == null
                || applied.books().estate().charter().version()
                        != founded.charter().version()) {
            return;
        }
        for (int at = 0; at < batch.entries().size(); at++) {
            if (batch.entries().get(at) instanceof Entry.Admit admit
                    && applied.outcomes().get(at) instanceof Outcome.Refused refused
                    && isForbidden(admit.query(), admit.decision().placement())) {
                lost = admit.query().id() + " would be lost, since " + refused.why();
            }
        }
    }

    /** An admission may also have been refused when it was first applied, for want of room. */
    private boolean isForbidden(Query query, Placement placement) {
        TenantLimit rules = founded.rulesOf(query.tenant());
        return !rules.allowsLease(query)
                || !rules.allowsBill(placement)
                || Claims.of(founded, query, placement) == null;
    }

    private void requireNoLoss() {
        if (lost != null) {
            throw new InvalidInputException(
                    "founding",
                    "is not the topology that " + data.root() + " was founded on: the admission of " + lost
                            + ". Restore the founding topology, and then change it with 'topology apply'.");
        }
    }
}
