package dev.tollgate.deploy.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExposureTest {
    @Test
    void theShareForSpareIsReadAndChecked(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("expose.yaml"), "{folders: [], spare_up_to: 0.4}");
        assertThat(Exposure.read(file).spareUpTo()).isEqualTo(0.4);

        Files.writeString(file, "{folders: [], spare_up_to: 40}");
        assertThatThrownBy(() -> Exposure.read(file)).hasMessageContainingAll("spare_up_to", "from 0 to 1");
    }
}
