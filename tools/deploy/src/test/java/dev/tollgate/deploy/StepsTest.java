package dev.tollgate.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.testing.Programs;
import dev.tollgate.transport.FoundingTicket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the loop of docs/deployment.md, with a folder for the host and nothing for ssh. */
@Timeout(120)
class StepsTest {
    @TempDir
    Path folder;

    @Test
    void takingTheStepsAgainLeavesTheTicketAtItsHost() throws Exception {
        Programs.require(Files.isExecutable(Path.of("/usr/bin/rsync")), "rsync");
        String local = "set -e; ssh() { :; }\n"
                + loop().replace("root@[$host]:/etc/tollgate/", "etc/").replace("--chown=tollgate:tollgate", "");
        Files.createDirectories(folder.resolve("kit"));
        Files.createFile(folder.resolve("kit/r.json"));
        Files.createFile(FoundingTicket.of(folder.resolve("kit"), "r"));
        Files.writeString(folder.resolve("steps"), "copy h kit\nfound h kit/r.found\nstart h r\n");
        for (int time = 0; time < 2; time++) {
            Process shell = new ProcessBuilder("bash", "-c", local)
                    .directory(folder.toFile())
                    .redirectErrorStream(true)
                    .start();
            String said = new String(shell.getInputStream().readAllBytes(), UTF_8);
            assertThat(shell.waitFor()).as(said).isZero();
            assertThat(folder.resolve("etc/r.found")).exists();
            assertThat(folder.resolve("kit/r.found")).doesNotExist();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"2001:db8::1", "192.0.2.1", "n1.example.test"})
    void rsyncAsksSshForTheBareHost(String host) throws Exception {
        Programs.require(Files.isExecutable(Path.of("/usr/bin/rsync")), "rsync");
        Files.createDirectories(folder.resolve("kit"));
        Files.createFile(folder.resolve("kit/r.found"));
        Files.writeString(folder.resolve("steps"), "copy " + host + " kit\nfound " + host + " kit/r.found\n");
        // rsync calls it with: -l USER HOST COMMAND...
        Files.writeString(folder.resolve("ssh"), "echo \"$3\" >> asked");
        new ProcessBuilder("bash", "-c", loop().replace("rsync ", "rsync -e 'sh ./ssh' "))
                .directory(folder.toFile())
                .start()
                .waitFor();
        assertThat(Files.readAllLines(folder.resolve("asked"))).containsExactly(host, host);
    }

    @Test
    void aReplicaThatDoesNotGetReadyKeepsTheNextFromStopping() throws Exception {
        Files.writeString(folder.resolve("runbook.sh"), "await() { [ $1 != second ]; }");
        Files.writeString(folder.resolve("steps"), "await h first\nstop h second\nawait h second\nstop h third\n");
        String local = "ssh() { echo \"${*: -1}\" >> asked; }\n" + loop().replace("/opt/tollgate/deploy/", "./");

        new ProcessBuilder("bash", "-c", local)
                .directory(folder.toFile())
                .start()
                .waitFor();

        assertThat(Files.readAllLines(folder.resolve("asked"))).containsExactly("tollgate@second");
    }

    private static String loop() throws Exception {
        Matcher loop = Pattern.compile("(?s)while read -r step.*?done < steps")
                .matcher(Files.readString(Path.of("../../docs/deployment.md")));
        assertThat(loop.find()).isTrue();
        return loop.group();
    }
}
