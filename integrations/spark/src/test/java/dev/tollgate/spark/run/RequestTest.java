package dev.tollgate.spark.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RequestTest {
    /** A join of 2 cores, whose second input is best read at fra. */
    private final Request join = new Request(
            List.of(
                    new Input("a", List.of("sin"), 1, 2, 0, false, "join", null),
                    new Input("b", List.of("fra"), 9, 0, 0, false, "join", null)),
            Set.of(1),
            Set.of("fra", "sin", "iad"),
            Map.of("fra", 3.0, "iad", 1.0),
            10,
            0,
            null);

    @Test
    void coresThatAreBoundToASiteCountAsRoomThere() {
        assertThat(room(join.atItsData())).containsExactly("[fra] 1.0", "[iad] 1.0");
    }

    @Test
    void coresThatMayBeMovedDoNot() {
        assertThat(room(join.anywhere("fra"))).containsExactly("[fra] 3.0");
    }

    private static List<String> room(Request request) {
        return request.inputsAndRoom().stream()
                .skip(request.inputs().size())
                .map(input -> input.allowedSites() + " " + input.cores())
                .toList();
    }
}
