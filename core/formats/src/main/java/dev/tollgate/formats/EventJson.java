package dev.tollgate.formats;

import static dev.tollgate.formats.JsonWriter.literal;

import dev.tollgate.model.Event;

/**
 * Writes the events that every query causes, so that a reader of the history can keep up with a busy cell. As with {@link
 * RecordJson}, the model defines the form, and {@code JsonWriterTest} holds this to it.
 */
final class EventJson {
    private static final byte[] ADMIT = literal("{'type':'admit','seq':");
    private static final byte[] REJECT = literal("{'type':'reject','seq':");
    private static final byte[] RELEASE = literal("{'type':'release','seq':");
    private static final byte[] TIME = literal(",'time':");
    private static final byte[] ID = literal(",'id':");
    private static final byte[] QUERY = literal(",'query':");
    private static final byte[] DECISION = literal(",'decision':");
    private static final byte[] ALREADY_PAID = literal(",'already_paid_usd':");
    private static final byte[] SHRINKS = literal(",'shrinks':");
    private static final byte[] CARRIED = literal(",'carried':");
    private static final byte[] WAITED = literal(",'waited_s':");
    private static final byte[] CAUSE = literal(",'cause':");
    private static final byte[] ACTUAL = literal(",'actual':");

    private EventJson() {}

    static void write(JsonWriter out, Event event) {
        if (event instanceof Event.Admit admit) {
            QueryJson.write(begin(out, ADMIT, event, admit.id()).raw(QUERY), admit.query());
            RecordJson.write(out.raw(DECISION), admit.decision());
            out.ifSet(ALREADY_PAID, admit.alreadyPaidUsd(), JsonWriter::number);
            out.ifSet(SHRINKS, admit.shrinks(), JsonWriter::flag);
            out.ifSet(CARRIED, admit.carried(), (each, carried) -> each.map(carried, JsonWriter::whole));
            out.ifSet(WAITED, admit.waitedS(), JsonWriter::number);
            out.raw('}');
        } else if (event instanceof Event.Reject reject) {
            begin(out, REJECT, event, reject.id()).ifSet(QUERY, reject.query(), QueryJson::write);
            RecordJson.write(out.raw(DECISION), reject.decision());
            out.raw('}');
        } else if (event instanceof Event.Release release) {
            RecordJson.write(begin(out, RELEASE, event, release.id()).raw(CAUSE), release.cause());
            out.ifSet(ACTUAL, release.actual(), JsonWriter::value);
            out.raw('}');
        } else {
            out.raw(Json.bytes(event));
        }
    }

    private static JsonWriter begin(JsonWriter out, byte[] type, Event event, String id) {
        return out.raw(type)
                .whole(event.seq())
                .raw(TIME)
                .time(event.time())
                .raw(ID)
                .text(id);
    }
}
