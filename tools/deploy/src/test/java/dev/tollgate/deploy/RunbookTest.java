package dev.tollgate.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's functions, with stand-ins for curl and ssh. */
class RunbookTest {
    private static final String SCRIPT = """
            . "$0"
            fenced=$1 down=$2 AWAIT_S=0
            ssh() { :; }
            curl() {
              case ${*: -1} in
                https://$down:1/*) return 7 ;;
                */v1/topology) echo "{\\"fenced_cells\\": [$fenced]}" ;;
                */v1/quote) cat >/dev/null ;;
              esac
            }
            roll eu
            """;

    @TempDir
    Path folder;

    @Test
    void rollRestartsTheAgentsOfAFencedCellAndNoneOfItsReplicas() throws Exception {
        assertThat(roll("\"eu\"", "eu-replica")).containsExactly("eu-agent has restarted.");
        assertThat(roll("\"europe\"", "us-agent"))
                .containsExactly("eu-agent has restarted.", "eu-replica has restarted.");
        assertThat(roll("", "eu-replica")).endsWith("Stopped at eu-agent.");
    }

    @Test
    void rollRestartsTheAgentsOfAFencedCellWhoseReplicasHaveLeftTheKit() throws Exception {
        assertThat(run(SCRIPT.replace("roll eu", "roll us"), "\"us\"", "")).containsExactly("us-agent has restarted.");
        assertThat(run(SCRIPT.replace("roll eu", "roll typo"), "", ""))
                .containsExactly("kit/cluster.json has no cell typo.");
    }

    @Test
    void onGivesSshAnIpv6AddressWithoutBrackets() throws Exception {
        assertThat(run(". \"$0\"; ssh() { echo \"$2\"; }; on six true; on us-agent true", "", ""))
                .containsExactly("root@2001:db8::1", "root@us-agent");
    }

    private List<String> roll(String fenced, String down) throws Exception {
        return run(SCRIPT, fenced, down);
    }

    private List<String> run(String script, String fenced, String down) throws Exception {
        Path kit = Files.createDirectories(folder.resolve("kit"));
        Files.writeString(kit.resolve("operator.token"), "token");
        Files.writeString(kit.resolve("cluster.json"), """
                {"nodes": [{"name": "us-agent", "role": "agent", "cell": "us", "url": "https://us-agent:1"},
                           {"name": "six", "role": "relay", "cell": "us", "url": "https://[2001:db8::1]:1"},
                           {"name": "eu-agent", "role": "agent", "cell": "eu", "url": "https://eu-agent:1"},
                           {"name": "eu-replica", "role": "replica", "cell": "eu", "url": "https://eu-replica:1"}]}
                """);
        String runbook = Path.of("../../deploy/runbook.sh").toAbsolutePath().toString();
        Process bash = new ProcessBuilder("bash", "-c", script, runbook, fenced, down)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        return new String(bash.getInputStream().readAllBytes(), UTF_8).lines().toList();
    }
}
