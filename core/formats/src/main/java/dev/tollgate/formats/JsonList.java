package dev.tollgate.formats;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Cuts up {@code {"FIELD": [a, b]}}, so that each entry can be read, and fail, alone. */
public final class JsonList {
    private static final JsonFactory SYNTAX_ONLY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNumberLength(Integer.MAX_VALUE)
                    .build())
            .build();

    private static final int LIST_DEPTH = 2;

    /** Far beyond any valid entry. Jackson needs memory for each level. */
    private static final int MOST_DEPTH = 100;

    private JsonList() {}

    /** Stops at the first entry past {@code limit}, so the caller can tell that there were too many. */
    public static List<byte[]> split(byte[] json, String field, int limit) {
        try (JsonParser parser = SYNTAX_ONLY.createParser(outline(json))) {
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

    /** Jackson checks even what it skips. So it gets a copy of the same length, without the entries' texts or deepest parts. */
    private static byte[] outline(byte[] json) {
        byte[] outline = json.clone();
        int depth = 0;
        int at = 0;
        while (at < json.length) {
            int end = json[at] == '"' ? endOfText(json, at) : at + 1;
            depth -= json[at] == '}' || json[at] == ']' ? 1 : 0;
            if (depth > MOST_DEPTH) {
                Arrays.fill(outline, at, end, (byte) ' ');
            } else if (depth >= LIST_DEPTH && end > at + 1) {
                Arrays.fill(outline, at + 1, end, (byte) ' ');
                // An entry that is itself a text must keep its end.
                outline[depth == LIST_DEPTH ? end - 1 : at + 1] = '"';
            }
            depth += json[at] == '{' || json[at] == '[' ? 1 : 0;
            at = end;
        }
        return outline;
    }

    private static int endOfText(byte[] json, int start) {
        int at = start + 1;
        while (at < json.length && json[at] != '"') {
            at += json[at] == '\\' ? 2 : 1;
        }
        return Math.min(at + 1, json.length);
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
