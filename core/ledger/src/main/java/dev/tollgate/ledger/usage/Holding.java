package dev.tollgate.ledger.usage;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the later events of a query need to know of its admission.
 *
 * @param needs the millicores at full speed, if the query may use spare. Its reservation then says little of its use.
 */
public record Holding(
        String tenant, List<Posting.Label> labels, long leaseMs, List<Change> holds, Map<String, Long> needs) {
    /** Spares a query the look-up of its admission. It may forget any. */
    public interface Cache {
        Cache NONE = new Cache() {
            @Override
            public void put(String id, Holding holding) {}

            @Override
            public @Nullable Holding get(String id) {
                return null;
            }
        };

        void put(String id, Holding holding);

        @Nullable
        Holding get(String id);
    }
}
