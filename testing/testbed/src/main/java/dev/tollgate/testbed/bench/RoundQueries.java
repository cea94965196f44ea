package dev.tollgate.testbed.bench;

import dev.tollgate.formats.Json;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import io.vertx.core.buffer.Buffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** One client's endless supply of numbered queries. Their JSON is made beforehand, so that sending costs little. */
record RoundQueries(List<Template> templates, int firstTemplate, String idPrefix) {
    private static final String BEFORE_ID = "{\"id\":\"";

    /** A query, and its JSON from the {@code @} of its ID on. */
    record Template(Query query, String idSuffix, byte[] rest) {
        static Template of(Query query) {
            String suffix = "@" + QueryId.siteOf(query.id());
            String rest = Json.text(query.withId("x" + suffix)).substring(BEFORE_ID.length() + 1);
            return new Template(query, suffix, rest.getBytes(StandardCharsets.UTF_8));
        }
    }

    String id(int number) {
        return idPrefix + number + template(number).idSuffix;
    }

    Query query(int number) {
        return template(number).query.withId(id(number));
    }

    Buffer appendJson(int number, Buffer body) {
        return body.appendString(BEFORE_ID + idPrefix + number).appendBytes(template(number).rest);
    }

    private Template template(int number) {
        return templates.get((firstTemplate + number) % templates.size());
    }
}
