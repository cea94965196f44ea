package dev.tollgate.analysis.querylog;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Trino's query-completed events: one on each line, or spread over lines, or in an array. */
final class TrinoLog {
    /** Not the product's own mapper: a connector's details may be nested deeper than that allows. */
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private static final Times TIMES = new Times(Stream.of(), Spelling.LEARNED);

    private TrinoLog() {}

    static void read(Path file, TraceImport trace) throws IOException {
        try {
            if (spansLines(file)) {
                readStream(file, trace);
            } else {
                readLines(file, trace);
            }
        } catch (CharacterCodingException fault) {
            throw new InvalidInputException("", file + " is not Unicode text. Unpack it, or save it as UTF-8.");
        }
    }

    private static boolean spansLines(Path file) throws IOException {
        try (BufferedReader lines = open(file)) {
            String line = lines.readLine();
            while (line != null && line.isBlank()) {
                line = lines.readLine();
            }
            return line != null && (line.strip().equals("{") || line.strip().startsWith("["));
        }
    }

    /** A damaged line, such as the last of a log that is still being written, costs only itself. */
    private static void readLines(Path file, TraceImport trace) throws IOException {
        try (BufferedReader lines = open(file)) {
            long number = 0;
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                number++;
                String json = line;
                if (!json.isBlank()) {
                    trace.add(file, number, () -> query(parse(json)));
                }
            }
        }
    }

    private static void readStream(Path file, TraceImport trace) throws IOException {
        try (JsonParser parser = MAPPER.createParser(open(file))) {
            try {
                for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                    if (token != JsonToken.START_ARRAY && token != JsonToken.END_ARRAY) {
                        long line = parser.currentTokenLocation().getLineNr();
                        JsonNode event = MAPPER.readTree(parser);
                        trace.add(file, line, () -> query(event));
                    }
                }
            } catch (JsonProcessingException fault) {
                long line = parser.currentLocation().getLineNr();
                throw new InvalidInputException("", TraceImport.locate(file, line, notJson(fault)));
            }
        }
    }

    private static BufferedReader open(Path file) throws IOException {
        return new BufferedReader(new UnicodeReader(Files.newInputStream(file)));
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
    private static @Nullable LoggedQuery query(JsonNode event) {
        boolean created = event.has("metadata") && event.has("createTime") && !event.has("statistics");
        if (created || (event.has("stageId") && event.has("taskId"))) {
            return null;
        }
        List<LoggedQuery.Scan> scans = new ArrayList<>();
        for (JsonNode input : required(event, "ioMetadata.inputs")) {
            scans.add(scan(input));
        }
        return new LoggedQuery(
                required(event, "metadata.queryId").asText(),
                instant(event, "createTime"),
                Duration.between(instant(event, "executionStartTime"), instant(event, "endTime"))
                                .toMillis()
                        / 1e3,
                seconds(event, "statistics.cpuTime"),
                scans,
                null,
                event.path("statistics").hasNonNull("outputBytes") ? gb(event, "statistics.outputBytes") : 0,
                event.path("context").path("user").asText(Query.DEFAULT_TENANT),
                null,
                1);
    }

    /** Some connectors count rows but no bytes. Their zero is no size. */
    private static LoggedQuery.Scan scan(JsonNode input) {
        String table = String.join(
                ".",
                required(input, "catalogName").asText(),
                required(input, "schema").asText(),
                required(input, "table").asText());
        if (!input.hasNonNull("physicalInputBytes")) {
            return new LoggedQuery.Scan(table, null);
        }
        double gb = gb(input, "physicalInputBytes");
        return new LoggedQuery.Scan(
                table, gb == 0 && input.path("physicalInputRows").asLong() > 0 ? null : gb);
    }

    private static double gb(JsonNode node, String field) {
        JsonNode bytes = required(node, field);
        if (!bytes.isNumber() || bytes.asDouble() < 0) {
            throw new InvalidInputException(field, "is " + bytes + ". Give a number of bytes.");
        }
        return bytes.asDouble() / 1e9;
    }

    private static Instant instant(JsonNode event, String field) {
        JsonNode time = required(event, field);
        return TIMES.instant(
                field, time.isNumber() ? String.format(Locale.ROOT, "%.3f", time.asDouble()) : time.asText());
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

    private static JsonNode required(JsonNode node, String field) {
        JsonNode value = node.at("/" + field.replace('.', '/'));
        if (value.isMissingNode() || value.isNull()) {
            throw new InvalidInputException(field, "is missing. Give Trino's query-completed event as it was sent.");
        }
        return value;
    }
}
