package dev.tollgate.audit;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.Lease;
import dev.tollgate.model.QueryRecord;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What the audit keeps about an ID from one event or exchange. Queries and decisions are kept as digests. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(Fact.Decided.class),
    @JsonSubTypes.Type(Fact.Released.class),
    @JsonSubTypes.Type(Fact.Seen.class)
})
sealed interface Fact {
    long ABSENT = 0;
    ObjectWriter CANONICAL = Json.STRICT.writer().with(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS);

    String id();

    /** Two different polynomials make 64 bits, which is ample against faults that are not malice. */
    static long digest(@Nullable Object value) {
        if (value == null) {
            return ABSENT;
        }
        try {
            byte[] bytes = CANONICAL.writeValueAsBytes(value);
            CRC32 high = new CRC32();
            CRC32C low = new CRC32C();
            high.update(bytes);
            low.update(bytes);
            return high.getValue() << 32 | low.getValue();
        } catch (JsonProcessingException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    /**
     * An admission has a grant.
     *
     * @param queryWithoutTenant both digests again, if a secured node may have taken the tenant from the ID
     */
    record Decided(
            String id,
            String cell,
            long seq,
            long query,
            long queryWithoutHolder,
            List<Long> queryWithoutTenant,
            long decision,
            @Nullable Grant grant)
            implements Fact {}

    /**
     * What an admission gave its holder.
     *
     * @param levels the names of its tenant's entry and of that one's ancestors
     * @param submitter the holder that the query's label names
     * @param pooledSites those of its sites that had guarantees
     * @param used its sites and links, listed only if there are outages to check them against
     */
    record Grant(
            List<String> levels,
            @Nullable String submitter,
            @Nullable String replaces,
            double leaseS,
            @Nullable Double maxRunS,
            Map<String, Long> holds,
            List<String> pooledSites,
            List<String> used) {}

    /** {@code awaitsHolder} is true if the cell's feature level kept a named holder's room through another's ending. */
    record Released(String id, long seq, Lease.State cause, boolean awaitsHolder) implements Fact {}

    /** An exchange. The times are widened by what is unknown about its clock. */
    record Seen(
            String id,
            String clock,
            Exchange.Op op,
            long sentUs,
            long answeredUs,
            int status,
            long query,
            long decision,
            Lease.@Nullable State state,
            long remainingUs,
            boolean mayRun,
            Lease.@Nullable Resumed resumed,
            @Nullable String sentHolder,
            long slackUs,
            boolean madeUp)
            implements Fact {
        static Seen of(String clock, long slackUs, Exchange exchange) {
            QueryRecord record = exchange.record();
            Lease lease = record == null ? null : record.lease();
            return new Seen(
                    exchange.id(),
                    clock,
                    exchange.op(),
                    exchange.sentUs() - slackUs,
                    exchange.answeredUs() + slackUs,
                    exchange.status(),
                    digest(exchange.query()),
                    digest(record == null ? null : record.decision()),
                    lease == null ? null : lease.state(),
                    lease == null ? 0 : (long) (lease.remainingS() * 1e6),
                    exchange.mayRun(),
                    lease == null ? null : lease.resumed(),
                    exchange.holder(),
                    slackUs,
                    false);
        }

        /**
         * A replaced query ends for its holder once that hears of the replacement's admission, and no sooner. So to the
         * old ID, an answer that shows the new one is like a completion that is sent as it arrives. A request that got
         * no such answer shows nothing.
         */
        Seen toReplaced(String old) {
            long heardUs = state == null ? Long.MAX_VALUE : answeredUs - 2 * slackUs;
            return new Seen(
                    old,
                    clock,
                    Exchange.Op.COMPLETE,
                    heardUs,
                    heardUs,
                    0,
                    ABSENT,
                    ABSENT,
                    null,
                    0,
                    false,
                    null,
                    null,
                    0,
                    true);
        }

        /** Null for the query's first holder. */
        @Nullable
        String holder() {
            return resumed == null ? null : resumed.holder();
        }

        /** Whether it is an ending under a name, or one that {@link #toReplaced} has made up. */
        boolean endsAsAHolder() {
            return asksToEnd() && (sentHolder != null || madeUp);
        }

        boolean showsEnded() {
            return state != null && !showsHeld();
        }

        boolean hasRecord() {
            return decision != ABSENT;
        }

        boolean showsHeld() {
            return state == Lease.State.HELD;
        }

        boolean showsUndecided() {
            return op != Exchange.Op.SUBMIT && (status == 404 || (status == 202 && op == Exchange.Op.GET));
        }

        boolean asksToEnd() {
            return op == Exchange.Op.COMPLETE || op == Exchange.Op.CANCEL;
        }

        /** An ending that names a holder ends a resumed lease only if that is the last one, and its wait is over. */
        boolean speaksForAll() {
            return sentHolder == null
                    || resumed == null
                    || (sentHolder.equals(resumed.holder()) && resumed.waitS() == 0);
        }

        long promisedUntilUs() {
            return sentUs + remainingUs;
        }
    }
}
