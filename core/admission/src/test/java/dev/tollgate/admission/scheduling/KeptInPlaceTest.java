package dev.tollgate.admission.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeptInPlaceTest {
    /** An input's allowed sites bind its read and its route too. */
    @Test
    void anInputThatMovedIsAllowedItsWholeRoute() {
        Query query = Query.of("q", 10, List.of(new Input("", List.of("a", "d"), 1, 1, 0, false, null, null)));
        Placement placement = new Placement(
                List.of(new Placement.Part(0, 1, "c", List.of("a", "b", "c"), List.of("c"))),
                new Placement.Reserved(Map.of(), Map.of()),
                0);

        Input tied = KeptInPlace.of(query, placement, query).inputs().get(0);
        assertThat(tied.sites()).containsExactly("a");
        assertThat(tied.allowedSites()).containsExactly("a", "b", "c");
    }
}
