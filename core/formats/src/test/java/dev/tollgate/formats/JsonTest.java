package dev.tollgate.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JsonTest {
    private static final String QUERY = """
            {"id": "q17@fra", "duration_s": 60, "result_site": "fra", "inputs": [
              {"name": "shipments", "sites": ["fra", "ams"], "gb": 40, "cores": 64, "output_gb": 0.5}]}""";

    private static Query query(String json) {
        return Json.parse(json.getBytes(StandardCharsets.UTF_8), Query.class);
    }

    @Test
    void queriesAreComparedByMeaning() {
        String respelt =
                QUERY.replace("[\"fra\", \"ams\"]", "[\"ams\", \"fra\"]").replace("60,", "6e1, \"value\": 1,");
        assertThat(query(respelt)).isEqualTo(query(QUERY));
        assertThat(query(QUERY.replace("40", "41"))).isNotEqualTo(query(QUERY));
    }

    @Test
    void aFaultNamesItsField() {
        assertThatThrownBy(() -> query(QUERY.replace("40", "-1"))).hasMessageStartingWith("inputs[0].gb: is -1.0");
        assertThatThrownBy(() -> query(QUERY.replace("40", "1e999")))
                .hasMessageStartingWith("inputs[0].gb: is Infinity");
        assertThatThrownBy(() -> query(QUERY.replace("40", "[]")))
                .hasMessageStartingWith("inputs[0].gb: has the wrong form");
        assertThatThrownBy(() -> query(QUERY.replace("output_gb", "outputgb")))
                .hasMessageStartingWith("inputs[0].outputgb: is not a known field");
        assertThatThrownBy(() -> query(QUERY.replace("duration_s", "duration")))
                .hasMessageStartingWith("duration: is not a known field")
                .hasMessageContaining("duration_s");
        assertThatThrownBy(() -> query(QUERY.replace("cores", "cpus")))
                .hasMessageStartingWith("inputs[0].cpus: is not a known field");
        assertThatThrownBy(() -> query(QUERY.replace("\"duration_s\": 60,", "")))
                .hasMessageStartingWith("duration_s: is required");
    }

    @Test
    void recordsAndEventsSurviveBothForms() {
        Placement placement = new Placement(
                List.of(new Placement.Part(0, 1, "fra", List.of("fra"), List.of("fra"))),
                new Placement.Reserved(Map.of("fra", 64_000L), Map.of()),
                0);
        Decision.Admission admission = new Decision.Admission("q17@fra", placement, 0.3, 1);
        Topology topology = new Topology(
                List.of(new Site("fra", "eu", 3, 32), new Site("ams", "eu", 3, 32)),
                List.of(new Link("fra", "ams", 40, 0.02, 8)));
        for (Object value : List.of(
                new QueryRecord(admission, new Lease(Lease.State.HELD, 29.5)),
                new QueryRecord(new Decision.Rejection("q", Reasons.CONGESTED, true, 2.4, List.of(), "Full."), null),
                new Event.Admit(7, Instant.ofEpochMilli(1234), "q17@fra", query(QUERY), admission),
                new Event.Amend(1, Instant.EPOCH, ClusterConfig.found(topology)))) {
            assertThat(Json.parse(Json.bytes(value), value.getClass())).isEqualTo(value);
            assertThat(Binary.decode(Binary.encode(value), value.getClass())).isEqualTo(value);
        }
    }
}
