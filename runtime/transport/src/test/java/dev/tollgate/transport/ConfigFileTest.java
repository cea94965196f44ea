package dev.tollgate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.formats.Json;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(30)
class ConfigFileTest {
    private static final String GOOD =
            """
            name: eu-1
            role: replica
            site: fra
            cell: all
            data_dir: data
            listen: {http: "127.0.0.1:7001", mesh: "localhost:7002", raft: "[::1]:7003"}
            peers:
              - {name: eu-2, role: replica, site: fra, cell: all, mesh: "127.1.2.3:7005", raft: "127.0.0.1:7006"}
            founding:\s""" + Json.text(ClusterConfig.found(new Topology(List.of(new Site("fra", "eu", 1, 8)), List.of())));

    @TempDir
    Path folder;

    private Path file(String text) throws IOException {
        return Files.writeString(folder.resolve("node.yaml"), text);
    }

    @Test
    void pathsStartFromTheFilesFolder() throws IOException {
        assertThat(ConfigFile.read(file(GOOD)).dataDir())
                .isEqualTo(folder.resolve("data").toString());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            127.0.0.1:7001 | 0.0.0.0:7001          | listen.http: is 0.0.0.0:7001, which is not on loopback
            localhost:7002 | localhost.example:7002 | listen.mesh: is localhost.example:7002, which is not on loopback
            127.1.2.3:7005 | 192.0.2.1:7005        | peers[0].mesh: is 192.0.2.1:7005, which is not on loopback
            127.0.0.1:7006 | 192.0.2.1:7006        | peers[0].raft: is 192.0.2.1:7006, which is not on loopback
            127.0.0.1:7001 | 127.0.0.1             | listen.http: is '127.0.0.1'. Give host:port
            data_dir: data | ''                    | data_dir: is required
            data_dir       | datadir               | datadir: is not a known field
            role: replica  | role: boss            | role: has the wrong form. Give one of
            cell: all      | cell: us              | cell: is 'us'. Use one of the founding cells
            "resources"    | "resource"            | founding.resource: is not a known field
            """)
    void aBadFileNamesItsField(String good, String bad, String message) throws IOException {
        Path file = file(GOOD.replace(good, bad));
        assertThatThrownBy(() -> ConfigFile.read(file))
                .hasMessageStartingWith(message)
                .hasMessageContaining("node.yaml");
    }

    @Test
    void peersFollowTheFileAndOtherChangesAreRefused() throws Exception {
        try (Watched<NodeConfig> config = ConfigFile.watch(file(GOOD))) {
            file(GOOD.replace("name: eu-1", "name: eu-99"));
            while (!config.stale()) {
                Thread.sleep(20);
            }
            assertThat(config.get().name()).isEqualTo("eu-1");
            file(GOOD.replace("7005", "7105"));
            while (config.stale()) {
                Thread.sleep(20);
            }
            assertThat(config.get().peers().get(0).mesh()).isEqualTo("127.1.2.3:7105");
        }
    }
}
