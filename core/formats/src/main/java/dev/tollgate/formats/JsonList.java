package dev.tollgate.formats;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Cuts {@code {"FIELD": [a, b]}} into the bytes of its entries, so that each can be read, and fail, alone. */
public final class JsonList {
    private static final JsonFactory SYNTAX_ONLY = new JsonFactory();

    private JsonList() {}

    /** Stops at the first entry past {@code limit}, so the caller can tell that there were too many. */
    public static List<byte[]> split(byte[] json, String field, int limit) {
        try (JsonParser parser = SYNTAX_ONLY.createParser(withoutSurrogates(json))) {
            if (parser.nextToken() != JsonToken.START_OBJECT
                    || !field.equals(parser.nextFieldName())
                    || parser.nextToken() != JsonToken.START_ARRAY
                    || parser.currentLocation().getByteOffset() < 0) {
                throw wrongForm(field);
            }
            List<byte[]> entries = new ArrayList<>();
            while (entries.size() <= limit && parser.nextToken() != JsonToken.END_ARRAY) {
                entries.add(entry(parser, json));
            }
            if (entries.size() <= limit && (parser.nextToken() != JsonToken.END_OBJECT || parser.nextToken() != null)) {
                throw wrongForm(field);
            }
            return entries;
        } catch (JsonProcessingException fault) {
            throw Faults.of(fault);
        } catch (IOException fault) {
            throw wrongForm(field);
        }
    }

    /** Jackson refuses half a pair even in a field name that it skips. Here such an escape becomes another of its length. */
    private static byte[] withoutSurrogates(byte[] json) {
        byte[] masked = json;
        for (int at = 2; at < json.length; at++) {
            if (json[at - 2] == '\\' && json[at - 1] == 'u' && (json[at] == 'd' || json[at] == 'D')) {
                masked = masked == json ? json.clone() : masked;
                masked[at] = '0';
            }
        }
        return masked;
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
