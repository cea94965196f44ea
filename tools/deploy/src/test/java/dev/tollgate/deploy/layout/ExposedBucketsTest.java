package dev.tollgate.deploy.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.transport.ExposedFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExposedBucketsTest {
    private static final String URL = "s3://lake/tables?endpoint=http://127.0.0.1:1&region=r";

    @TempDir
    Path folder;

    @Test
    void aRelayGetsABucketsUrlAsGivenAndTheWholePathOfItsKeys() throws IOException {
        assertThat(read("path: '" + URL + "', credentials_file: keys").at("a"))
                .containsExactly(
                        new ExposedFolder("d", "a", URL, null, ExposedFolder.ALL_TENANTS, null, folder + "/keys"));
    }

    @Test
    void aBucketNeedsItsEndpointAndItsKeys() {
        assertThatThrownBy(() -> read("path: '" + URL + "'")).hasMessageContaining("credentials_file");
        assertThatThrownBy(() -> read("path: 's3://lake/tables', credentials_file: keys"))
                .hasMessageContaining("?endpoint=");
    }

    private Exposure read(String fields) throws IOException {
        return Exposure.read(Files.writeString(
                folder.resolve("expose.yaml"), "folders: [{name: d, site: a, tenants: ['*'], " + fields + "}]"));
    }
}
