package dev.tollgate.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.objects.StoreException.Kind;
import dev.tollgate.testing.SeaweedFs;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3StoreIT extends ObjectStoreContract {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static SeaweedFs server;

    @BeforeAll
    static void start(@TempDir Path data) throws IOException {
        server = SeaweedFs.start(data);
    }

    @AfterAll
    static void stop() {
        if (server != null) {
            server.close();
        }
    }

    private String url() {
        return server.url("tests/" + folder.getFileName());
    }

    @Override
    ObjectStore openEmpty() {
        return ObjectStore.open(url(), server.credentials(), PATIENCE);
    }

    @Test
    void aKilledStoreBreaksAReadAndHasTheObjectAfterARestart() throws IOException {
        byte[] bytes = new byte[64 << 20]; // More than the sockets hold.
        new Random(2).nextBytes(bytes);
        String version = store.putIfAbsent("key", Payload.of(bytes));
        try (InputStream stream = store.stream("key", version, 0, bytes.length)) {
            server.kill();
            assertFails(Kind.UNREACHABLE, stream::readAllBytes);
            assertFails(Kind.UNREACHABLE, () -> store.head("key"));
        } finally {
            server.restart();
        }
        assertThat(store.read("key", version, 0, bytes.length)).isEqualTo(bytes);
    }

    @Test
    void callsToAFrozenStoreEnd() {
        server.pause();
        try (ObjectStore hasty = ObjectStore.open(url(), server.credentials(), Duration.ofMillis(300))) {
            assertFails(Kind.UNREACHABLE, () -> hasty.putIfAbsent("key", Payload.of(new byte[2 << 20])));
            assertFails(Kind.UNREACHABLE, () -> hasty.head("key"));
        } finally {
            server.resume();
        }
    }

    @Test
    void aWrongSecretIsRefusedUntilItsFileIsReplaced() throws IOException {
        String right = Files.readString(server.credentials());
        Path file = Files.writeString(folder.resolve("keys"), right.strip() + "0");
        try (ObjectStore rotated = ObjectStore.open(url(), file, PATIENCE)) {
            assertFails(Kind.REFUSED, () -> rotated.head("key"));
            Files.delete(file);
            assertFails(Kind.REFUSED, () -> rotated.head("key"));
            Files.writeString(file, "\uFEFF" + right.replace("\n", " \r\n"));
            assertFails(Kind.MISSING, () -> rotated.head("key"));
        }
    }

    @Test
    void aBucketThatDoesNotExistIsRefusedAndNotEmpty() {
        String url = url().replace("s3://" + SeaweedFs.BUCKET, "s3://misspelt");
        try (ObjectStore wrong = ObjectStore.open(url, server.credentials(), PATIENCE)) {
            assertFails(Kind.REFUSED, () -> wrong.listAll(""));
            assertFails(Kind.REFUSED, () -> wrong.head("key"));
        }
    }
}
