package dev.tollgate.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.formats.Json;
import dev.tollgate.formats.JsonList;
import dev.tollgate.formats.PlainJson;
import dev.tollgate.formats.PlainQueries;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.testing.RandomRecords;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Whatever the quick reader takes, Jackson takes too, and reads alike. */
class PlainJsonTest {
    private static final Pattern TOKEN = Pattern.compile("\"(?:[^\"\\\\]|\\\\.)*+\"|[-+.\\w]+|.");
    private static final String[] STRAYS =
            ("null true false tru 0 00 01 -0 -1 +1 1. .5 1.0 1e 1e2 1E+2 1e-400 1e999 1.5e0 7"
                            + " 300.0 4294967303 9007199254740993 0.1234567890123456789 \"1\" \"\" \"true\" \"\\u0069d\" \"id\""
                            + " \"gb\" \"ops\" \"resume\" \"\\ud83d\" \"\\x\" \"\t\" \"\0a\" \"\u00ff\" \" \\ { } [ ] {} [] , : \n \f \0 /**/")
                    .split(" ", -1);

    private final RandomRecords records = new RandomRecords(1);
    private final Random random = new Random(2);

    /** If a query has gained a field, read it in {@link PlainQueries} too. */
    @Test
    void everyFieldOfAQueryIsReadInAnyOrderAndWithItsDefault() {
        int read = 0;
        for (int round = 0; round < 1500; round++) {
            Query query = plainQuery();
            assertThat(quickly(Json.bytes(query))).isEqualTo(query);

            JsonNode some = shuffledAndThinned(Json.STRICT.valueToTree(query));
            byte[] json = (round % 2 == 0 ? some.toString() : some.toPrettyString()).getBytes(UTF_8);
            Query quick = quickly(json);
            assertThat(quick).isEqualTo(byJacksonOrNull(json));
            read += quick == null ? 0 : 1;
        }
        assertThat(read).isBetween(300, 1400);
    }

    @Test
    void everyOpOfASoundBatchIsReadThoughSomeAreNotPlain() {
        for (int round = 0; round < 300; round++) {
            List<Op> ops = Stream.generate(this::op).limit(round % 5).toList();
            assertThat(PlainOps.readIfSound(Json.bytes(Map.of("ops", ops)))).isEqualTo(ops);
        }
    }

    @Test
    void noDamageMakesThemDisagree() {
        int stillSound = 0;
        for (int round = 0; round < 400; round++) {
            byte[] batch = Json.bytes(Map.of("ops", List.of(op(), op())));
            byte[] query = Json.bytes(plainQuery());
            for (int damage = 0; damage < 60; damage++) {
                byte[] damagedBatch = damaged(batch);
                List<Op> ops = PlainOps.readIfSound(damagedBatch);
                if (ops != null) {
                    assertThat(JsonList.split(damagedBatch, "ops", Limits.BATCH_OPS))
                            .map(entry -> Json.parse(entry, Op.class))
                            .isEqualTo(ops);
                }
                byte[] damagedQuery = damaged(query);
                Query quick = quickly(damagedQuery);
                if (quick != null) {
                    assertThat(byJacksonOrNull(damagedQuery))
                            .as(new String(damagedQuery, UTF_8))
                            .isEqualTo(quick);
                    stillSound++;
                }
            }
        }
        assertThat(stillSound).isGreaterThan(500);
    }

    @Test
    void numbersAreRoundedAsJacksonRoundsThem() {
        for (int round = 0; round < 100_000; round++) {
            String number = (random.nextLong() >>> (1 + random.nextInt(63)))
                    + (round % 4 == 0
                            ? ""
                            : "." + "0".repeat(random.nextInt(3)) + (random.nextInt() >>> (1 + random.nextInt(31))))
                    + (round % 7 == 0 ? "e" + (random.nextInt(60) - 30) : "");
            byte[] json = number.getBytes(UTF_8);
            assertThat(PlainJson.read(json, PlainJson::number)).as(number).isEqualTo(Json.parse(json, Double.class));
        }
    }

    @Test
    void aBatchPastALimitIsLeftToBeRefused() {
        String op = "{\"op\":\"get\",\"id\":\"q\"";
        assertThat(PlainOps.readIfSound(batchOf(Collections.nCopies(Limits.BATCH_OPS, op + "}"))))
                .hasSize(Limits.BATCH_OPS);
        assertThat(PlainOps.readIfSound(batchOf(Collections.nCopies(Limits.BATCH_OPS + 1, op + "}"))))
                .isNull();
        String longest = op + " ".repeat(Limits.QUERY_BYTES - op.length() - 1);
        assertThat(PlainOps.readIfSound(batchOf(List.of(longest + "}", longest + "}"))))
                .hasSize(2);
        assertThat(PlainOps.readIfSound(batchOf(List.of(longest + " }")))).isNull();
    }

    private static byte[] batchOf(List<String> ops) {
        return ("{\"ops\":[" + String.join(",", ops) + "]}").getBytes(UTF_8);
    }

    private static @Nullable Query quickly(byte[] json) {
        return PlainJson.read(json, in -> PlainQueries.read(in, null));
    }

    private static @Nullable Query byJacksonOrNull(byte[] json) {
        try {
            return Json.parse(json, Query.class);
        } catch (InvalidInputException refused) {
            return null;
        }
    }

    private Query plainQuery() {
        Query query = records.next(Query.class);
        return query.labels().keySet().stream().allMatch(key -> key.matches("[\\w>]*"))
                ? query
                : query.withLabels(Map.of());
    }

    private Op op() {
        Query query = records.next(Query.class);
        return switch (random.nextInt(4)) {
            case 0 -> new Op(Exchange.Op.COMPLETE, query.id(), null, records.next(Actual.class), "é");
            case 1 -> new Op(Exchange.Op.RENEW, query.id(), null, null, null);
            default -> new Op(Exchange.Op.SUBMIT, query.id(), query, null, null, random.nextBoolean() ? null : 1.5);
        };
    }

    private JsonNode shuffledAndThinned(JsonNode node) {
        node.forEach(this::shuffledAndThinned);
        if (node instanceof ObjectNode object) {
            List<Map.Entry<String, JsonNode>> fields =
                    new ArrayList<>(object.deepCopy().properties());
            Collections.shuffle(fields, random);
            object.removeAll();
            fields.stream()
                    .filter(field -> random.nextInt(12) > 0)
                    .forEach(field -> object.set(field.getKey(), field.getValue()));
        }
        return node;
    }

    private byte[] damaged(byte[] json) {
        List<String> tokens = new ArrayList<>(TOKEN.matcher(new String(json, ISO_8859_1))
                .results()
                .map(MatchResult::group)
                .toList());
        int at = random.nextInt(tokens.size());
        String stray = STRAYS[random.nextInt(STRAYS.length)];
        switch (random.nextInt(6)) {
            case 0 -> tokens.remove(at);
            case 1 -> tokens.add(at + random.nextInt(2), stray);
            case 2 -> tokens.subList(at, tokens.size()).clear();
            // A field and its comma are often four tokens.
            case 3 -> tokens.addAll(at, List.copyOf(tokens.subList(at, Math.min(tokens.size(), at + 4))));
            default -> tokens.set(at, stray);
        }
        return String.join("", tokens).getBytes(ISO_8859_1);
    }
}
