package dev.tollgate.client;

import static dev.tollgate.formats.JsonWriter.literal;
import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.JsonWriter;
import dev.tollgate.model.Exchange.Op;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** Writes the body of a batch. Jackson gives the same bytes, but a busy client would spend much of its time there. */
final class BatchBody {
    private static final byte[] START = literal("{'ops':[");
    private static final byte[] ID = literal(",'id':");
    private static final byte[] QUERY = literal(",'query':");
    private static final byte[] ACTUAL = literal(",'actual':");
    private static final byte[] HOLDER = literal(",'holder':");
    private static final byte[] WAITED = literal(",'waited_s':");
    private static final Map<Op, byte[]> OPENINGS = new EnumMap<>(Op.class);

    static {
        for (Op op : Op.values()) {
            OPENINGS.put(op, literal("{'op':'" + op.name().toLowerCase(Locale.ROOT) + "'"));
        }
    }

    private final JsonWriter out = new JsonWriter().raw(START);

    void add(Call.Operation operation) {
        if (out.size() > START.length) {
            out.raw(',');
        }
        out.raw(requireNonNull(OPENINGS.get(operation.op())));
        out.ifSet(ID, operation.id(), JsonWriter::text);
        out.ifSet(QUERY, operation.query(), JsonWriter::value);
        out.ifSet(ACTUAL, operation.actual(), JsonWriter::value);
        out.ifSet(HOLDER, operation.holder(), JsonWriter::text);
        out.ifSet(WAITED, operation.waitedS(), JsonWriter::number);
        out.raw('}');
    }

    int size() {
        return out.size();
    }

    byte[] finish() {
        return out.raw(']').raw('}').take();
    }
}
