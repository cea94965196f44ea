package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Json;
import dev.tollgate.model.CapacityView.ResourceView;
import dev.tollgate.model.QueryRecord;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WordingTest {
    @ParameterizedTest
    @CsvSource({
        "fra, '2,000 cores'",
        "fra>ams, 2 Gbit/s",
        "cores:a>b, '2,000 cores'",
        "guaranteed:fra:a>b, '2,000 cores'",
        "bandwidth:etl, 2 Gbit/s",
        "usd-day:a>b, $2"
    })
    void aTenantsNameDoesNotChangeTheUnit(String resource, String expected) {
        assertThat(Wording.amount(resource, 2_000_000)).isEqualTo(expected);
    }

    @Test
    void aSiteWhoseHealthyCoresAreAllTakenIsFull() {
        assertThat(Wording.fill(new ResourceView("fra", 100, 25, 25, 0, 0, "eu", true)))
                .isEqualTo("100%");
    }

    @Test
    void aLeaseNamesWhatIsDown() throws IOException {
        String record = """
                {"id": "q", "decision": "admit", "cost": 0, "threshold": 1, "may_run": true,
                 "placement": {"parts": [], "usd": 0, "reserved": {"millicores": {}, "kbps": {}}},
                 "lease": {"state": "held", "remaining_s": 9, "down": ["fra", "fra>ams"]}}""";
        assertThat(Wording.headline(Json.STRICT.readValue(record, QueryRecord.class)))
                .endsWith("The lease is held for 9 s more. DOWN: fra, fra>ams.");
    }
}
