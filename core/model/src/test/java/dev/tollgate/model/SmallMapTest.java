package dev.tollgate.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A query checks a small map in place, and must judge it as it judges any other. */
class SmallMapTest {
    private final Input input = Input.of(List.of("fra"), 1, 1);
    private final Query query = Query.of("q", 1, List.of(input));

    @Test
    void labelsAreSortedOnceAndCannotBeChanged() {
        Query labelled = query.withLabels(SmallMap.of(List.of("b", "c", "a"), List.of("2", "3", "1")));

        assertThat(labelled.labels().keySet()).containsExactly("a", "b", "c");
        assertThat(labelled).isEqualTo(query.withLabels(Map.of("a", "1", "b", "2", "c", "3")));
        assertThat(labelled.withValue(2).labels()).isSameAs(labelled.labels());
        assertThatThrownBy(() -> labelled.labels().remove("a")).isInstanceOf(UnsupportedOperationException.class);
        assertThat(Footprint.of(labelled) - Footprint.of(query))
                .isEqualTo(3 * (Footprint.OBJECT_BYTES + 2 * Footprint.of("a")));
    }

    @Test
    void aFaultStillNamesItsField() {
        assertThatThrownBy(() -> query.withLabels(SmallMap.of(List.of("a"), List.of("x".repeat(Query.MAX_TEXT + 1)))))
                .hasMessageContaining("labels.a");
        assertThatThrownBy(() -> input.withResources(SmallMap.of(List.of("gpus"), List.of(-1.0))))
                .hasMessageContaining("resources.gpus");
        assertThatThrownBy(() -> input.withResources(SmallMap.of(List.of("g/pus"), List.of(1.0))))
                .hasMessageContaining("g/pus");
    }

    @Test
    void resourcesAreSortedAndLoseTheirZeros() {
        assertThat(input.withResources(SmallMap.of(List.of("b", "a"), List.of(2.0, 1.0)))
                        .resources())
                .containsExactly(Map.entry("a", 1.0), Map.entry("b", 2.0));
        assertThat(input.withResources(SmallMap.of(List.of("a", "b"), List.of(0.0, 1.0)))
                        .resources())
                .isEqualTo(Map.of("b", 1.0));
    }

    @Test
    void aNameIsWhatTheManualsPatternAllows() {
        Pattern allowed = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
        for (char letter = 0; letter < 1000; letter++) {
            for (String name : List.of("", "" + letter, "a" + letter, "a".repeat(63) + letter)) {
                assertThat(isName(name))
                        .as(name)
                        .isEqualTo(allowed.matcher(name).matches());
            }
        }
    }

    private static boolean isName(String name) {
        try {
            return Require.name("name", name).equals(name);
        } catch (InvalidInputException refused) {
            return false;
        }
    }
}
