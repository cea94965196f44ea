package dev.tollgate.replica.store;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.replica.Samples;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Writes and reads small histories for tests. */
final class Histories {
    static final HistoryOwner OWNER = new HistoryOwner("cluster", "eu", 7);
    static final Snapshot FOUNDING = Snapshot.founding(Samples.charter(3), 0);

    private static final Query QUERY = Samples.query("q");
    private static final Placement PLACEMENT = Samples.admission("q").placement();

    private Histories() {}

    static DataFolder folder(Path root) throws IOException {
        DataFolder data = new DataFolder(root, Identity.of(FOUNDING.charter(), "eu"));
        data.claim().close();
        return data;
    }

    /** Event N admits qN. */
    static Event.Admit admit(long seq) {
        String id = "q" + seq;
        return new Event.Admit(seq, Instant.EPOCH, id, QUERY.withId(id), new Decision.Admission(id, PLACEMENT, 0, 1));
    }

    /** Each in a batch of its own. */
    static void admit(DiskHistory history, long firstSeq, long lastSeq) {
        for (long seq = firstSeq; seq <= lastSeq; seq++) {
            history.append(admit(seq));
            history.endBatch();
        }
    }

    static List<Event> all(DiskHistory history) {
        List<Event> all = new ArrayList<>();
        while (all.addAll(history.events(all.size(), 10_000))) {}
        return all;
    }

    static Checkpoint save(DiskHistory history, DataFolder data, long lastSeq) {
        return history.checkpoint(new Checkpoints(data), new Position(1, lastSeq), ledgerAt(lastSeq))
                .join();
    }

    static Snapshot ledgerAt(long lastSeq) {
        ObjectNode ledger = Binary.decode(Binary.encode(FOUNDING), ObjectNode.class);
        ((ObjectNode) ledger.get("tally")).put("events", lastSeq);
        return Binary.decode(Binary.encode(ledger), Snapshot.class);
    }
}
