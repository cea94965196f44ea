package dev.tollgate.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.InputFormat;
import com.networknt.schema.JsonSchema;
import com.networknt.schema.JsonSchemaFactory;
import com.networknt.schema.SpecVersion;
import dev.tollgate.formats.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** An OpenAPI file as a judge of replies. A field that it does not describe counts as a fault. */
final class Contract {
    static final Contract OPENAPI = new Contract(served());

    private final JsonNode document;
    private final Map<JsonNode, JsonSchema> schemas = new ConcurrentHashMap<>();

    Contract(JsonNode document) {
        this.document = document;
        document.findParents("properties").forEach(Contract::close);
    }

    static JsonNode served() {
        try {
            return Json.STRICT.readTree(Contract.class.getResourceAsStream("/web/openapi.json"));
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    void check(String method, String path, Calls.Reply reply) {
        JsonNode operation = operation(method, path);
        if (operation.isMissingNode()) {
            assertThat(reply.status()).as("an undocumented %s %s", method, path).isIn(404, 405);
            return;
        }
        JsonNode listed = operation.at("/responses/" + reply.status());
        JsonNode response =
                listed.has("$ref") ? document.at(listed.get("$ref").asText().substring(1)) : listed;
        assertThat(response.isObject())
                .as("%s %s lists %s", method, path, reply)
                .isTrue();
        response.path("headers")
                .fieldNames()
                .forEachRemaining(name -> assertThat(reply.header(name)).isNotEmpty());
        if (response.has("content")) {
            String type = reply.header("Content-Type").split(";", -1)[0];
            assertThat(response.get("content").has(type)).as(type).isTrue();
            if (type.endsWith("json")) {
                JsonSchema schema = schemas.computeIfAbsent(
                        response.get("content").get(type).get("schema"), this::compile);
                reply.text()
                        .lines()
                        .forEach(line -> assertThat(schema.validate(line, InputFormat.JSON))
                                .isEmpty());
            }
        }
    }

    private JsonNode operation(String method, String path) {
        return document.get("paths")
                .propertyStream()
                .filter(entry -> path.matches(entry.getKey().replaceAll("\\{.*?}", "[^/]+")))
                .map(entry -> entry.getValue().path(method.toLowerCase(Locale.ROOT)))
                .findFirst()
                .orElse(MissingNode.getInstance());
    }

    private JsonSchema compile(JsonNode schema) {
        ObjectNode rooted = schema.deepCopy();
        rooted.set("components", document.get("components"));
        return JsonSchemaFactory.getInstance(SpecVersion.VersionFlag.V202012).getSchema(rooted);
    }

    private static void close(JsonNode schema) {
        ((ObjectNode) schema).put("additionalProperties", false);
        schema.get("properties").findParents("properties").forEach(Contract::close);
    }
}
