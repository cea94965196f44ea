package dev.tollgate.standalone;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.jar.JarFile;
import java.util.zip.ZipEntry;
import org.junit.jupiter.api.Test;

class ShadingIT {
    @Test
    void everyClassAndServiceInTheJarHasANameOfTollgatesOwn() throws IOException {
        String name = "target/tollgate-client-standalone-" + System.getProperty("tollgate.version") + ".jar";
        try (JarFile jar = new JarFile(name)) {
            assertThat(jar.stream().map(ZipEntry::getName))
                    .contains("dev/tollgate/client/TollgateClient.class")
                    .filteredOn(entry -> entry.matches(".*\\.class|META-INF/services/.+"))
                    .allMatch(entry -> entry.matches("dev/tollgate/.*|META-INF/services/dev\\.tollgate\\..*"));
        }
    }
}
