package dev.tollgate.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Json;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementRulesTest {
    private static final String QUERY = """
            {"id": "q", "duration_s": 8, "result_site": "a", "value": 1,
             "inputs": [{"sites": ["a"], "gb": 2, "cores": 4, "output_gb": 1, "name": "t"}]}""";
    private static final String PLACEMENT = """
            {"parts": [{"input": 0, "share": 0.5, "site": "a", "route": ["a"], "result_route": ["a"]},
                       {"input":0, "share":0.5, "site": "b", "route": ["a", "b"], "result_route": ["b", "a"]}],
             "reserved": {"millicores": {"a": 2000, "b": 2000}, "kbps": {"a>b": 1000000, "b>a": 500000}},
             "usd": 0.03}""";

    @Test
    void aRightPlacementHasNoFault() {
        assertThat(faults(QUERY, PLACEMENT)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "value": 1   | "single_site": true     | stay together
            "value": 1   | "compute_sites": ["a"]  | compute_sites
            "value": 1   | "max_usd": 0.02         | max_usd
            "name": "t"  | "splittable": false     | stay together
            "name": "t"  | "group": "j"            | stay together
            "name": "t"  | "allowed_sites": ["a"]  | allowed_sites
            "share":0.5  | "share":0.4             | add up to 1
            "input":0    | "input":1               | no input
            ["a", "b"]   | ["b"]                   | from a copy
            ["a", "b"]   | ["a", "c", "b"]         | does not exist
            ["b", "a"]   | ["b"]                   | result_site
            "b": 2000    | "b": 1999               | less than its parts need
            500000       | 499990                  | less than its parts need
            0.03         | 0.02                    | bill of its parts
            """)
    void eachRuleIsChecked(String right, String wrong, String fault) {
        assertThat(faults(QUERY.replace(right, wrong), PLACEMENT.replace(right, wrong)))
                .anyMatch(found -> found.contains(fault));
    }

    private static List<String> faults(String query, String placement) {
        return PlacementRules.faults(
                new Estate(Fixtures.charter(10)),
                Json.parse(query.getBytes(UTF_8), Query.class),
                Json.parse(placement.getBytes(UTF_8), Placement.class));
    }
}
