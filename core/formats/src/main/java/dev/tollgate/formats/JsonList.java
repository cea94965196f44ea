package dev.tollgate.formats;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes and reads {@code {"FIELD": [a, b]}}, or cuts it up so that each entry can be read, and fail, alone. */
public final class JsonList {
    private static final JsonFactory SYNTAX_ONLY = new JsonFactory();
    private static final ObjectReader WITHIN_A_DOCUMENT =
            Json.STRICT.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private JsonList() {}

    /** All the entries in one pass, which takes two thirds of the time. Null if anything at all is wrong. */
    public static <T> @Nullable List<T> parseIfSound(byte[] json, String field, Class<T> type) {
        try (JsonParser parser = Json.STRICT.createParser(json)) {
            enterList(parser, field);
            List<T> entries = WITHIN_A_DOCUMENT
                    .forType(Json.STRICT.getTypeFactory().constructCollectionType(ArrayList.class, type))
                    .readValue(parser);
            leaveList(parser, field);
            return entries.contains(null) ? null : entries;
        } catch (IOException | InvalidInputException unsound) {
            return null;
        }
    }

    /** Stops at the first entry past {@code limit}, so the caller can tell that there were too many. */
    public static List<byte[]> split(byte[] json, String field, int limit) {
        try (JsonParser parser = SYNTAX_ONLY.createParser(json)) {
            enterList(parser, field);
            List<byte[]> entries = new ArrayList<>();
            while (entries.size() <= limit && parser.nextToken() != JsonToken.END_ARRAY) {
                entries.add(entry(parser, json));
            }
            if (entries.size() <= limit) {
                leaveList(parser, field);
            }
            return entries;
        } catch (JsonProcessingException fault) {
            throw Faults.of(fault);
        } catch (IOException fault) {
            throw wrongForm(field);
        }
    }

    private static void enterList(JsonParser parser, String field) throws IOException {
        if (parser.nextToken() != JsonToken.START_OBJECT
                || !field.equals(parser.nextFieldName())
                || parser.nextToken() != JsonToken.START_ARRAY
                || parser.currentLocation().getByteOffset() < 0) {
            throw wrongForm(field);
        }
    }

    private static void leaveList(JsonParser parser, String field) throws IOException {
        if (parser.nextToken() != JsonToken.END_OBJECT || parser.nextToken() != null) {
            throw wrongForm(field);
        }
    }

    private static byte[] entry(JsonParser parser, byte[] json) throws IOException {
        int start = (int) parser.currentTokenLocation().getByteOffset();
        parser.skipChildren().finishToken();
        return Arrays.copyOfRange(json, start, (int) parser.currentLocation().getByteOffset());
    }

    private static InvalidInputException wrongForm(String field) {
        return new InvalidInputException(
                field, "must be the only field, and a list. Send {\"" + field + "\": [...]} as UTF-8.");
    }
}
