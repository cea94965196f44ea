package dev.tollgate.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.Charset;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RawArgumentsTest {
    @Test
    void whatTheLocaleGarbledIsReadAsUtf8OrRefused() {
        assertThat(withNoLocale(UTF_8, "queries", "--tenant", "b\u00e4r"))
                .containsExactly("queries", "--tenant", "b\u00e4r");
        assertThatThrownBy(() -> withNoLocale(ISO_8859_1, "queries", "--tenant", "b\u00e4r"))
                .hasMessageContaining("Argument 3");
        assertThat(withNoLocale(ISO_8859_1, "run", "q.json", "--", "cat", "b\u00e4r"))
                .hasSize(5);
    }

    private static String[] withNoLocale(Charset typedIn, String... words) {
        List<byte[]> bytes =
                Stream.of(words).map(word -> word.getBytes(typedIn)).toList();
        return RawArguments.decoded(
                bytes.stream().map(word -> new String(word, US_ASCII)).toArray(String[]::new), bytes);
    }
}
