package dev.tollgate.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.InvalidInputException;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class BatchSplittingTest {
    static Stream<String> entriesPastTheParsersLimits() {
        return Stream.of(
                "{\"" + "x".repeat(60_000) + "\": 1}",
                "{\"\\ud800x\": 1}",
                "{\"a\": " + "9".repeat(2000) + "}",
                "[".repeat(1100) + "\"]\\\"\"" + "]".repeat(1100),
                "{\"a\":".repeat(1100) + "1" + "}".repeat(1100),
                "{\"\u00ff\u00c0\": \"\u00e9\\\\\"}",
                "\"\u00ff\"");
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("entriesPastTheParsersLimits")
    void oneUnreadableEntryDoesNotFailTheList(String entry) {
        byte[] json = ("{\"ops\": [{\"id\": \"a\\\"}\"}, " + entry + ", {}]}").getBytes(ISO_8859_1);

        assertThat(JsonList.split(json, "ops", 10))
                .map(bytes -> new String(bytes, ISO_8859_1))
                .containsExactly("{\"id\": \"a\\\"}\"}", entry, "{}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"ops\": [{\"a}]}",
                "{\"ops\": [{\"a\\",
                "{\"ops\": [{]}]}",
                "{\"ops\": [{} {}]}",
                "{\"ops\": [{}"
            })
    void aListThatIsNoJsonIsRefusedWhole(String json) {
        assertThatThrownBy(() -> JsonList.split(json.getBytes(ISO_8859_1), "ops", 10))
                .isInstanceOf(InvalidInputException.class);
    }
}
