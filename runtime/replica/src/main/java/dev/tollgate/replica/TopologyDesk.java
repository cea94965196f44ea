package dev.tollgate.replica;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.requests.DraftedVersion;
import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.ClusterConfig;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Nothing is decided while a leader works on a large topology. So this does all that it can of an edit beforehand. */
final class TopologyDesk implements AutoCloseable {
    private final ReadingDesk desk = new ReadingDesk("topologies", 64);
    private final Supplier<@Nullable LedgerView> ledger;
    private final LeaderThread leader;

    TopologyDesk(Supplier<@Nullable LedgerView> ledger, LeaderThread leader) {
        this.ledger = ledger;
        this.leader = leader;
    }

    void request(Request edit, Consumer<Answer> reply) {
        desk.read(() -> leader.request(edit, draft(edit), reply), reply);
    }

    /** Null leaves the work, and any fault in it, to the leader. */
    private @Nullable DraftedVersion draft(Request edit) {
        LedgerView basis = ledger.get();
        if (basis == null || !leader.hasEpoch()) {
            return null;
        }
        try {
            return DraftedVersion.of(edit, basis, TopologyDesk::asLogged);
        } catch (RuntimeException fault) {
            LoggerFactory.getLogger(TopologyDesk.class).warn("An edit of the topology could not be prepared.", fault);
            return null;
        }
    }

    /** Large ones are remembered in both directions, so the threads that propose and apply the entry need do neither. */
    private static ClusterConfig asLogged(ClusterConfig config) {
        ClusterConfig read = Binary.decode(Binary.encode(config), ClusterConfig.class);
        Binary.encode(read);
        return read;
    }

    @Override
    public void close() {
        desk.close();
    }
}
