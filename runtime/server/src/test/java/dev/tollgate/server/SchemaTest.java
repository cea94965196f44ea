package dev.tollgate.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.formats.Json;
import dev.tollgate.model.ActivityView;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Event;
import dev.tollgate.model.Problem;
import dev.tollgate.model.QueryList;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.TopologyView;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** {@link Contract} sees only the fields that some test's reply happens to have. This goes by the classes. */
class SchemaTest {
    private static final Map<String, Class<?>> BODIES = Map.of(
            "Record", QueryRecord.class,
            "Capacity", CapacityView.class,
            "Events/properties/events/items", Event.class,
            "TopologyView", TopologyView.class,
            "QueryList", QueryList.class,
            "Activity", ActivityView.class);

    private final JsonNode document = Contract.served();

    @Test
    void theOpenApiFileHasEveryFieldOfEveryBody() {
        assertThat(undescribed()).isEmpty();
    }

    @Test
    void aFieldThatItLacksIsCaught() {
        ((ObjectNode) document.at("/components/schemas/Actual/properties")).remove("gb");
        assertThat(undescribed()).contains("Actual.gb");
    }

    @Test
    void itNamesEveryReasonAndEveryKindOfProblem() throws IllegalAccessException {
        Map<Class<?>, String> lists = Map.of(Reasons.class, "Record/properties/reason", Problem.class, "Kind");
        for (Map.Entry<Class<?>, String> list : lists.entrySet()) {
            JsonNode examples = document.at("/components/schemas/" + list.getValue() + "/examples");
            for (Field field : list.getKey().getFields()) {
                if (Modifier.isStatic(field.getModifiers()) && field.get(null) instanceof String name) {
                    assertThat(examples.valueStream().map(JsonNode::asText)).contains(name);
                }
            }
        }
    }

    private Set<String> undescribed() {
        Set<String> missing = new TreeSet<>();
        BODIES.forEach((schema, type) ->
                compare(Json.STRICT.constructType(type), document.at("/components/schemas/" + schema), missing));
        return missing;
    }

    private void compare(JavaType type, JsonNode given, Set<String> missing) {
        JsonNode schema =
                given.has("$ref") ? document.at(given.get("$ref").asText().substring(1)) : given;
        Class<?> raw = type.getRawClass();
        if (type.isContainerType()) {
            compare(
                    type.getContentType(),
                    schema.path(type.isMapLikeType() ? "additionalProperties" : "items"),
                    missing);
        } else if (raw.isInterface() && raw.isSealed()) {
            for (Class<?> kind : raw.getPermittedSubclasses()) {
                compare(Json.STRICT.constructType(kind), schema, missing);
            }
        } else if (raw.isRecord()) {
            BeanDescription bean = Json.STRICT.getSerializationConfig().introspect(type);
            if (bean.findJsonValueAccessor() != null) {
                compare(bean.findJsonValueAccessor().getType(), schema, missing);
                return;
            }
            for (BeanPropertyDefinition property : bean.findProperties()) {
                JsonNode described = schema.path("properties").path(property.getName());
                if (property.getAccessor().hasAnnotation(JsonUnwrapped.class)) {
                    compare(property.getPrimaryType(), schema, missing);
                } else if (described.isMissingNode()) {
                    missing.add(raw.getSimpleName() + "." + property.getName());
                } else {
                    compare(property.getPrimaryType(), described, missing);
                }
            }
        }
    }
}
