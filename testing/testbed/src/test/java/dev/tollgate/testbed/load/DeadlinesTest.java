package dev.tollgate.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Json;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.testbed.load.Deadlines.Ending;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadlinesTest {
    private static final String TOPOLOGY = """
            {"sites": [{"name": "a", "region": "r", "servers": 1, "cores_per_server": 8}], "links": [],
             "tenants": [{"name": "patient", "default_deadline": 3}]}""";
    private static final Query TEN_SECONDS =
            Query.of("q", 10, List.of(new Input("", List.of("a"), 1, 2, 0, true, null, null)));

    private final Deadlines deadlines =
            new Deadlines(Json.parse(TOPOLOGY.getBytes(StandardCharsets.UTF_8), Topology.class));

    /** The deadline is 20 s. */
    @ParameterizedTest
    @CsvSource({
        "FINISHED, 10, 21.0, on_time,     0",
        "FINISHED, 10, 21.1, late,        100",
        "FINISHED, 30, 31.0, on_time,     0",
        "FINISHED, 30, 31.1, late,        100",
        "STOPPED,  10, 21.0, not_yet_due, 0",
        "STOPPED,  10, 21.1, late,        100",
        "REFUSED,  10, 0,    refused,     100",
        "GAVE_UP,  10, 12,   gave_up,     100",
        "FAILED,   10, 1,    failed,      100"
    })
    void eachEndingHasItsOutcome(Ending ending, double runsS, double tookS, String outcome, double missedPercent) {
        deadlines.judge(new TraceLine(0, runsS, TEN_SECONDS.withFinishWithinS(20.0)), ending, 0, tookS);
        assertThat(deadlines.report().outcomes()).isEqualTo(Map.of(outcome, 1L));
        assertThat(deadlines.report().missedPercent()).isEqualTo(missedPercent);
    }

    @Test
    void missesGoByValueAndWorkByCoreSecondsAmongTheQueriesWithDeadlines() {
        deadlines.judge(new TraceLine(0, 10, TEN_SECONDS), Ending.REFUSED, 0, 0);
        assertThat(deadlines.report()).isNull();
        Query patient = TEN_SECONDS.withTenant("patient");
        deadlines.judge(new TraceLine(0, 25, patient.withValue(4)), Ending.FINISHED, 0.5, 31);
        deadlines.judge(new TraceLine(0, 5, patient.withValue(1)), Ending.FINISHED, 0.5, 32);
        deadlines.judge(new TraceLine(0, 10, patient.withValue(2)), Ending.REFUSED, 0, 0);
        deadlines.judge(new TraceLine(0, 10, patient.withValue(3)), Ending.STOPPED, 0, 5);
        assertThat(deadlines.report())
                .isEqualTo(new DeadlineReport(
                        4, Map.of("on_time", 1L, "late", 1L, "refused", 1L, "not_yet_due", 1L), 30, 10, 30, 50, 20));
    }
}
