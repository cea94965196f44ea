package dev.tollgate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.transport.Tokens.Grant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokensTest {
    @TempDir
    Path folder;

    @Test
    void theFileHoldsOnlyHashes() throws IOException {
        Path file = folder.resolve("tokens.yaml");
        String secret = Tokens.add(file, "etl", Set.of(Grant.QUERIES), "routing");
        assertThat(Files.readString(file)).contains(Tokens.hash(secret)).doesNotContain(secret);
        assertThatThrownBy(() -> Tokens.add(file, "etl", Set.of(), null)).hasMessageContaining("repeats the name");
        Tokens.revoke(file, "etl");
        assertThat(Tokens.read(file).tokens()).isEmpty();
    }

    @Test
    void noTokenReachesMoreThanWasMeant() {
        Path file = folder.resolve("tokens.json");
        assertThatThrownBy(() -> Tokens.add(file, "a", Set.of(Grant.QUERIES), null))
                .hasMessageStartingWith("tenant:");
        assertThatThrownBy(() -> Tokens.add(file, "a", Set.of(Grant.QUERIES), "a:b"))
                .hasMessageStartingWith("tenant:");
        assertThatThrownBy(() -> Tokens.add(file, "a", Set.of(Grant.QUERIES, Grant.EVENTS), "routing"))
                .hasMessageStartingWith("grants:");
    }

    @Test
    void aTokenPastedIntoTheFileIsNotQuotedInTheError() throws IOException {
        String secret = Tokens.add(folder.resolve("first.json"), "a", Set.of(), null);
        for (String text : List.of("tokens: [{name: a, sha256: %s}]", "tokens: [{%s: 1}]", "tokens: [\"%s", "{%s")) {
            for (String name : List.of("tokens.yaml", "tokens.json")) {
                Path file = Files.writeString(folder.resolve(name), text.formatted(secret));
                assertThatThrownBy(() -> Tokens.read(file))
                        .hasMessageContaining(name)
                        .hasMessageNotContaining(secret.substring(10, 18))
                        .hasMessageNotContaining(secret.substring(secret.length() - 8));
            }
        }
    }

    @Test
    void changesAtTheSameTimeAreAllKept(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("tokens.json");
        ExecutorService commands = Executors.newFixedThreadPool(8);
        for (var added : commands.invokeAll(IntStream.range(0, 40)
                .<Callable<String>>mapToObj(number -> () -> Tokens.add(file, "t" + number, Set.of(), null))
                .toList())) {
            added.get();
        }
        commands.shutdown();
        assertThat(Tokens.read(file).tokens()).hasSize(40);
    }

    @Test
    void aRevocationKeepsWhoMayReadTheFile(@TempDir Path etc) throws IOException {
        Path file = etc.resolve("tokens.json");
        Tokens.add(file, "leaked", Set.of(Grant.ADMIN), null);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw----r--"));
        if (Files.getAttribute(file, "unix:uid").equals(0)) {
            Files.setAttribute(file, "unix:uid", 65534);
        }
        Object before = Files.readAttributes(file, "unix:uid,gid,mode");

        Tokens.revoke(file, "leaked");

        assertThat(Files.readAttributes(file, "unix:uid,gid,mode")).isEqualTo(before);
        assertThat(Tokens.read(file).tokens()).isEmpty();
    }

    @Test
    void aTokenThatIsRevokedThroughALinkLeavesTheFileBehindIt(@TempDir Path linked) throws IOException {
        Path real = linked.resolve("real.json");
        Tokens.add(real, "leaked", Set.of(Tokens.Grant.ADMIN), null);
        Path link = Files.createSymbolicLink(linked.resolve("link.json"), real);

        Tokens.revoke(link, "leaked");

        assertThat(Tokens.read(real).tokens()).isEmpty();
        assertThat(link).isSymbolicLink();
    }
}
