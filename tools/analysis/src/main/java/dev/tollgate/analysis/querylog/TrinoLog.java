package dev.tollgate.analysis.querylog;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.InvalidInputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Trino's query-completed events: one on each line, or spread over lines, or in an array, and bare or as Kafka has them. */
final class TrinoLog {
    /** Not the product's own mapper: a connector's details may be nested deeper than that allows. */
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private static final Times TIMES = new Times(Spelling.LEARNED);

    private static final String KAFKA_WRAPPER = "eventPayload";

    private static final int LOOKAHEAD_CHARS = 8192;

    private TrinoLog() {}

    static void read(Path file, Catalog catalog, TraceImport trace) throws IOException {
        try (BufferedReader text = open(file)) {
            if (spansLines(text)) {
                readStream(file, text, catalog, trace);
            } else {
                readLines(file, text, catalog, trace);
            }
        } catch (CharacterCodingException fault) {
            throw new InvalidInputException("", file + " is not Unicode text. Unpack it, or save it as UTF-8.");
        }
    }

    /** It only looks ahead, since a pipe cannot be opened again. */
    private static boolean spansLines(BufferedReader text) throws IOException {
        text.mark(LOOKAHEAD_CHARS + 1);
        char[] start = new char[LOOKAHEAD_CHARS];
        int length = 0;
        for (int more = 0; more >= 0 && length < start.length; ) {
            more = text.read(start, length, start.length - length);
            length += Math.max(0, more);
        }
        text.reset();
        String first = new String(start, 0, length)
                .strip()
                .lines()
                .findFirst()
                .orElse("")
                .strip();
        return first.equals("{") || first.startsWith("[");
    }

    /** A damaged line, such as the last of a log that is still being written, costs only itself. */
    private static void readLines(Path file, BufferedReader lines, Catalog catalog, TraceImport trace)
            throws IOException {
        long number = 0;
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            number++;
            String json = line;
            if (!json.isBlank()) {
                trace.add(file, number, () -> query(parse(json), catalog));
            }
        }
    }

    private static void readStream(Path file, BufferedReader text, Catalog catalog, TraceImport trace)
            throws IOException {
        try (JsonParser parser = MAPPER.createParser(text)) {
            try {
                for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                    if (token != JsonToken.START_ARRAY && token != JsonToken.END_ARRAY) {
                        long line = parser.currentTokenLocation().getLineNr();
                        JsonNode event = MAPPER.readTree(parser);
                        trace.add(file, line, () -> query(event, catalog));
                    }
                }
            } catch (JsonProcessingException fault) {
                long line = parser.currentLocation().getLineNr();
                throw new InvalidInputException("", TraceImport.locate(file, line, notJson(fault)));
            }
        }
    }

    private static BufferedReader open(Path file) throws IOException {
        return TextFiles.open(file, null);
    }

    private static JsonNode parse(String line) {
        try {
            return MAPPER.reader()
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readTree(line);
        } catch (JsonProcessingException fault) {
            throw notJson(fault);
        }
    }

    private static InvalidInputException notJson(JsonProcessingException fault) {
        return new InvalidInputException("", "is not a whole JSON event: " + fault.getOriginalMessage());
    }

    /** Null for the listener's other events, which tell of a query's creation or of one split. */
    private static @Nullable LoggedQuery query(JsonNode message, Catalog catalog) {
        JsonNode event = message.has(KAFKA_WRAPPER) ? message.get(KAFKA_WRAPPER) : message;
        boolean creation = event.has("metadata") && event.has("createTime") && !event.has("statistics");
        if (creation || (event.has("stageId") && event.has("taskId"))) {
            return null;
        }
        Instant created = instant(event, "createTime");
        return new LoggedQuery(
                required(event, "metadata.queryId").asText(),
                created,
                Duration.between(instant(event, "executionStartTime"), instant(event, "endTime"))
                                .toMillis()
                        / 1e3,
                seconds(event, "statistics.cpuTime"),
                new TrinoScans(event, catalog, LocalDate.ofInstant(created, ZoneOffset.UTC)).all(),
                null,
                event.path("statistics").hasNonNull("outputBytes") ? gb(event, "statistics.outputBytes") : 0,
                null,
                event.at("/context/user").textValue(),
                null,
                1,
                event.at("/statistics/peakUserMemoryBytes").isNumber()
                        ? event.at("/statistics/peakUserMemoryBytes").asDouble() / 1e9
                        : null);
    }

    static double gb(JsonNode node, String field) {
        JsonNode bytes = required(node, field);
        if (!bytes.isNumber() || bytes.asDouble() < 0) {
            throw new InvalidInputException(field, "is " + bytes + ". Give a number of bytes.");
        }
        return bytes.asDouble() / 1e9;
    }

    private static Instant instant(JsonNode event, String field) {
        JsonNode time = required(event, field);
        return TIMES.instant(
                field,
                time.isNumber() && time.asDouble() < 1e10
                        ? String.format(Locale.ROOT, "%.3f", time.asDouble())
                        : time.asText());
    }

    private static double seconds(JsonNode event, String field) {
        JsonNode duration = required(event, field);
        try {
            return duration.isNumber()
                    ? duration.asDouble()
                    : Duration.parse(duration.asText()).toMillis() / 1e3;
        } catch (DateTimeException | ArithmeticException fault) {
            throw new InvalidInputException(field, "is " + duration + ". Give seconds, or a form such as PT1.5S.");
        }
    }

    static JsonNode required(JsonNode node, String field) {
        JsonNode value = node.at("/" + field.replace('.', '/'));
        if (value.isMissingNode() || value.isNull()) {
            throw new InvalidInputException(field, "is missing. Give Trino's query-completed event as it was sent.");
        }
        return value;
    }
}
