package dev.tollgate.client;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Speed;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.ObjIntConsumer;

/** Reads the results of one batch, whole or as lines, and hands each on with its place in the batch. */
final class BatchReplies {
    private static final ObjectReader RECORDS = Json.TOLERANT.readerFor(QueryRecord.class);
    private static final ObjectReader SPEEDS = Json.TOLERANT.readerFor(Speed.class);

    private final Class<?> type;
    private final ObjIntConsumer<Reply> replies;
    private final ByteArrayOutputStream unread = new ByteArrayOutputStream(0);

    BatchReplies(Class<?> type, ObjIntConsumer<Reply> replies) {
        this.type = type;
        this.replies = replies;
    }

    /** The piece may begin and end anywhere in a line. */
    void readLines(byte[] piece) throws IOException {
        int end = piece.length;
        while (end > 0 && piece[end - 1] != '\n') {
            end--;
        }
        if (end > 0) {
            unread.write(piece, 0, end);
            byte[] lines = unread.toByteArray();
            unread.reset();
            try (JsonParser json = Json.TOLERANT.createParser(lines)) {
                while (json.nextToken() != null) {
                    readResult(json, 0);
                }
            }
        }
        unread.write(piece, end, piece.length - end);
    }

    void readWhole(byte[] body) throws IOException {
        try (JsonParser json = Json.TOLERANT.createParser(body)) {
            json.nextToken();
            for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
                if (json.nextToken() == JsonToken.START_ARRAY && field.equals("results")) {
                    for (int place = 0; json.nextToken() != JsonToken.END_ARRAY; place++) {
                        readResult(json, place);
                    }
                    return;
                }
                json.skipChildren();
            }
            throw new JsonParseException(json, "There are no results.");
        }
    }

    /** A body is read in one pass if a 200 came before it, as it does from a node. Any other is kept for the end. */
    private void readResult(JsonParser json, int place) throws IOException {
        int index = place;
        int status = Exchange.NO_REPLY;
        double retryAfterS = 0;
        Object body = null;
        TokenBuffer kept = null;
        for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
            json.nextToken();
            switch (field) {
                case "index" -> index = json.getIntValue();
                case "status" -> status = json.getIntValue();
                case "retry_after_s" -> retryAfterS = json.getValueAsDouble();
                case "body" -> {
                    if (status == 200) {
                        body = (type == Speed.class ? SPEEDS : RECORDS).readValue(json);
                    } else {
                        kept = new TokenBuffer(json);
                        kept.copyCurrentStructure(json);
                    }
                }
                default -> json.skipChildren();
            }
        }
        if (body != null) {
            replies.accept(new Reply(status, body, "", 0), index);
        } else if (kept != null) {
            replies.accept(Reply.read(status, kept.asParser(), type, retryAfterS), index);
        } else {
            throw new JsonParseException(json, "A result has no body.");
        }
    }
}
