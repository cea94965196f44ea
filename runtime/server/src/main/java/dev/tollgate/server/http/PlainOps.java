package dev.tollgate.server.http;

import dev.tollgate.formats.Json;
import dev.tollgate.formats.PlainJson;
import dev.tollgate.formats.PlainQueries;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.Query;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a whole batch in one pass, by {@link PlainJson}. */
final class PlainOps {
    private static final Map<String, Exchange.Op> KINDS = Stream.of(Exchange.Op.values())
            .collect(Collectors.toMap(kind -> Json.STRICT.convertValue(kind, String.class), kind -> kind));

    private PlainOps() {}

    /** Null if anything at all is wrong, or past a limit. */
    static @Nullable List<Op> readIfSound(byte[] body) {
        return PlainJson.read(body, in -> {
            int batch = in.object();
            if (!"ops".equals(in.field(batch))) {
                throw PlainJson.notPlain();
            }
            List<Op> ops = in.list(Limits.BATCH_OPS, each -> each.entry(Limits.QUERY_BYTES, Op.class, PlainOps::op));
            if (in.field(batch) != null) {
                throw PlainJson.notPlain();
            }
            return ops;
        });
    }

    @SuppressWarnings("NullAway") // An op checks for itself what it lacks.
    private static Op op(PlainJson in) {
        Exchange.Op kind = null;
        String id = null;
        Query query = null;
        Actual actual = null;
        String holder = null;
        Double waitedS = null;
        int object = in.object();
        for (String field; (field = in.field(object)) != null; ) {
            switch (field) {
                case "op" -> kind = KINDS.get(in.text());
                case "id" -> id = in.text();
                case "query" -> query = PlainQueries.read(in, null);
                case "actual" -> actual = in.entry(Limits.QUERY_BYTES, Actual.class, PlainOps::actual);
                case "holder" -> holder = in.text();
                case "waited_s" -> waitedS = in.number();
                default -> throw PlainJson.notPlain();
            }
        }
        return new Op(kind, id, query, actual, holder, waitedS);
    }

    /** The rare one that has links' bytes is left to Jackson. */
    private static Actual actual(PlainJson in) {
        Double gb = null;
        Double coreS = null;
        Double fullSpeedS = null;
        int object = in.object();
        for (String field; (field = in.field(object)) != null; ) {
            switch (field) {
                case "gb" -> gb = in.number();
                case "core_s" -> coreS = in.number();
                case "full_speed_s" -> fullSpeedS = in.number();
                default -> throw PlainJson.notPlain();
            }
        }
        return new Actual(gb, coreS, null, fullSpeedS);
    }
}
