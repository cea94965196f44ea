package dev.tollgate.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterAccessTest {
    @Test
    void anEmptyAuthorityVariableIsNone() throws IOException {
        ClusterAccess access = new ClusterAccess(1);
        access.urls = List.of("http://127.0.0.1:7400");
        access.authority = Path.of("");
        assertThat(access.options().authority()).isNull();
    }
}
