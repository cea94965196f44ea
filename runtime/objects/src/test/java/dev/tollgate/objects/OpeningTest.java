package dev.tollgate.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OpeningTest {
    @ParameterizedTest
    @CsvSource({"lake,''", "lake/,''", "lake/a/b,a/b/", "lake/a/b/,a/b/"})
    void aPrefixEndsAtASlash(String path, String prefix) {
        assertThat(S3Address.parse("s3://" + path + "?region=r&endpoint=http://127.0.0.1:1/"))
                .isEqualTo(new S3Address("lake", prefix, URI.create("http://127.0.0.1:1"), "r"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/lake",
                "s3://lake/a",
                "s3://lake?region=r",
                "s3://lake?endpoint=http://127.0.0.1",
                "s3://lake?endpoint=http://me:hush@127.0.0.1&region=r",
                "s3://lake?endpoint=http://127.0.0.1&region=r&key=hush"
            })
    void aWrongUrlGetsTheRightFormAndIsNotRepeated(String url) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> S3Address.parse(url))
                .withMessageContaining("s3://BUCKET/PREFIX?endpoint=")
                .withMessageNotContaining("hush");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "hush",
                "[default]\naws_secret_access_key = hush",
                "[other]\naws_access_key_id = a\naws_secret_access_key = hush"
            })
    void aWrongCredentialsFileGetsTheRightFormAndIsNotRepeated(String text, @TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("keys"), text);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new CredentialsFile(file))
                .withMessageContaining("[default]")
                .withMessageNotContaining("hush");
    }
}
