package dev.tollgate.formats;

import static dev.tollgate.formats.JsonWriter.literal;

import dev.tollgate.model.Actual;
import dev.tollgate.model.Speed;

/**
 * Writes what the holder of a query on spare is told twice a second, and what it reports at the end. As with {@link RecordJson},
 * the model defines the form, and {@code JsonWriterTest} holds this to it.
 */
final class HolderJson {
    private static final byte[] ID = literal("{'id':");
    private static final byte[] SPEED = literal(",'speed':");
    private static final byte[] FLOOR = literal(",'floor':");
    private static final byte[] CORES = literal(",'cores':");
    private static final byte[] LIMITED_BY = literal(",'limited_by':");
    private static final byte[] VALID = literal(",'valid_s':");
    private static final byte[] STOP = literal(",'stop':");
    private static final byte[] GB = literal("'gb':");
    private static final byte[] CORE_S = literal("'core_s':");
    private static final byte[] LINK_BYTES = literal("'link_bytes':");
    private static final byte[] FULL_SPEED = literal("'full_speed_s':");

    private HolderJson() {}

    static void write(JsonWriter out, Speed speed) {
        out.raw(ID).text(speed.id()).raw(SPEED).number(speed.speed());
        out.raw(FLOOR).number(speed.floor()).raw(CORES).map(speed.cores(), JsonWriter::number);
        out.ifSet(LIMITED_BY, speed.limitedBy(), JsonWriter::text);
        out.raw(VALID).number(speed.validS());
        out.ifSet(STOP, speed.stop(), JsonWriter::value);
        out.raw('}');
    }

    static void write(JsonWriter out, Actual actual) {
        int start = out.raw('{').size();
        if (actual.gb() != null) {
            out.raw(GB).number(actual.gb());
        }
        if (actual.coreS() != null) {
            out.separate(out.size() - start).raw(CORE_S).number(actual.coreS());
        }
        if (actual.linkBytes() != null) {
            out.separate(out.size() - start).raw(LINK_BYTES).map(actual.linkBytes(), JsonWriter::whole);
        }
        if (actual.fullSpeedS() != null) {
            out.separate(out.size() - start).raw(FULL_SPEED).number(actual.fullSpeedS());
        }
        out.raw('}');
    }
}
