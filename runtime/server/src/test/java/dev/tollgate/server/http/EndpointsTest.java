package dev.tollgate.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class EndpointsTest {
    @Test
    void theOpenApiFileListsExactlyWhatIsServedAndWhatIsOpen() throws IOException {
        JsonNode paths = Json.STRICT
                .readTree(getClass().getResourceAsStream("/web/openapi.json"))
                .get("paths");
        List<String> listed = new ArrayList<>();
        paths.forEachEntry((path, methods) -> methods.forEachEntry((method, operation) ->
                listed.add(method.toUpperCase(Locale.ROOT) + " " + path + " " + operation.has("security"))));
        assertThat(new HttpFront(null, null, null, null, null, new Metrics(null)).endpoints())
                .map(each -> each.method() + " " + each.path() + " " + (each.access() == Authenticator.Access.OPEN))
                .containsExactlyInAnyOrderElementsOf(listed);
    }
}
