package dev.tollgate.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.GroupRenewal;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Speed;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * What came of one attempt at a call.
 *
 * @param body null unless the status says that the call's own type was sent
 * @param detail why there is no body
 */
record Reply(int status, @Nullable Object body, String detail, double retryAfterS) {
    static final String FOREIGN = "the reply is not Tollgate's";

    static Reply none(String why) {
        return new Reply(Exchange.NO_REPLY, null, why, 0);
    }

    static Reply read(int status, JsonParser json, Class<?> type, double retryAfterS) {
        boolean typed = status == 200 || (status == 409 && (type == QueryRecord.class || type == Speed.class));
        try (json) {
            if (typed) {
                Class<?> sent = status == 200 ? type : QueryRecord.class;
                Object body = Json.TOLERANT.readValue(json, sent);
                return body == null ? none("the reply is empty") : new Reply(status, body, "", 0);
            }
            JsonNode problem = Json.TOLERANT.readValue(json, JsonNode.class);
            return new Reply(status, null, problem.path("detail").asText("HTTP " + status), retryAfterS);
        } catch (IOException notJson) {
            return typed ? none(Reply.FOREIGN) : new Reply(status, null, "HTTP " + status, retryAfterS);
        }
    }

    @Nullable
    QueryRecord record() {
        return body instanceof QueryRecord record ? record : null;
    }

    /** Another ID's record or speed, as from a faulty proxy, counts as no reply. The ID is empty if any will do. */
    Reply about(String id) {
        if (body instanceof GroupRenewal renewal) {
            return renewal.group().endsWith(id) ? this : none("the reply is about another group");
        }
        QueryRecord record = record();
        String named = body instanceof Speed speed ? speed.id() : record == null ? id : record.id();
        return id.isEmpty() || id.equals(named) ? this : none("the reply is about another ID");
    }

    /** Throws a {@link TollgateException} unless the status is 200. */
    <T> T body(Class<T> type) {
        if (status != 200) {
            throw refusal();
        }
        return type.cast(requireNonNull(body));
    }

    /** The record, even that of a lease that has ended. */
    QueryRecord anyRecord() {
        QueryRecord record = record();
        return record != null ? record : body(QueryRecord.class);
    }

    /** Whether it says nothing about the outcome, so that the call must be sent again. */
    boolean inconclusive() {
        return status == Exchange.NO_REPLY || status == 408 || status == 429 || status >= 500;
    }

    TollgateException refusal() {
        String why = status == 409 && body != null ? "The ID belongs to a different query. Use a new ID." : detail;
        return new TollgateException(status, why, record());
    }
}
