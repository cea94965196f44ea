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

/** Runs the loop of docs/deployment.md, with a folder for the host and nothing for ssh. */
@Timeout(120)
class StepsTest {
    @TempDir
    Path folder;

    @Test
    void takingTheStepsAgainLeavesTheTicketAtItsHost() throws Exception {
        Programs.require(Files.isExecutable(Path.of("/usr/bin/rsync")), "rsync");
        Matcher loop = Pattern.compile("(?s)while read -r step.*?done < steps")
                .matcher(Files.readString(Path.of("../../docs/deployment.md")));
        assertThat(loop.find()).isTrue();
        String local = "set -e; ssh() { :; }\n"
                + loop.group().replace("root@$host:/etc/tollgate/", "etc/").replace("--chown=tollgate:tollgate", "");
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
}
