package dev.tollgate.objects;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.objects.StoreException.Kind;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FolderStoreTest extends ObjectStoreContract {
    @Override
    ObjectStore openEmpty() throws IOException {
        return ObjectStore.open("file://" + Files.createDirectory(folder.resolve("store")), null);
    }

    @Test
    void aFolderThatIsGoneIsUnreachableAndNotEmpty() throws IOException {
        Files.delete(folder.resolve("store"));

        assertFails(Kind.UNREACHABLE, () -> store.head("key"));
        assertFails(Kind.UNREACHABLE, () -> store.listAll(""));
        assertFails(Kind.UNREACHABLE, () -> store.putIfAbsent("key", text("one")));
    }

    @Test
    void aFolderThatGoesAwayDuringAPutIsNotMadeAgain() throws IOException {
        Path root = folder.resolve("store");
        Files.move(root, folder.resolve("away"));

        assertThatThrownBy(() -> FolderStore.createBelow(root, root.resolve("a/b")))
                .isInstanceOf(IOException.class);
        assertThat(root).doesNotExist();
    }

    @Test
    @Timeout(120)
    void aPausedProcessHoldsUpOnlyTheReplacementOfItsOwnKey() throws Exception {
        String held = store.putIfAbsent("held", text("one"));
        Path uploads = folder.resolve("store/.uploads");
        Process paused = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        PausedWriter.class.getName(),
                        uploads.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (ObjectStore hasty = ObjectStore.open(store.toString(), null, Duration.ofMillis(50))) {
            assertThat(paused.inputReader().lines().anyMatch("locked"::equals)).isTrue();

            hasty.putIfMatch("other", hasty.putIfAbsent("other", text("one")), text("two"));
            hasty.delete("other");
            assertFails(Kind.CHANGED, () -> hasty.putIfAbsent("held", text("two")));
            assertFails(Kind.UNREACHABLE, () -> hasty.putIfMatch("held", held, text("two")));
        } finally {
            paused.destroyForcibly().waitFor();
        }
        store.putIfMatch("held", held, text("two"));
    }

    /** It holds the lock of the key "held", and the one for the whole store that release 0.6.0 takes. */
    static final class PausedWriter {
        private PausedWriter() {}

        public static void main(String[] arguments) throws IOException {
            Path uploads = Path.of(arguments[0]);
            try (FileChannel whole = FileChannel.open(uploads.resolve("lock"), CREATE, WRITE)) {
                whole.lock();
                KeyLocks.holding(uploads, "held", Duration.ZERO, () -> {
                    System.out.println("locked");
                    return System.in.read();
                });
            }
        }
    }

    @Test
    void aLinkLeadsToTheSamePlaceAndACopyUnderTheSamePathDoesNot() throws IOException {
        store.putIfAbsent("a/key", text("one"));
        String original = store.placeOf("a/key");
        Path moved = Files.move(folder.resolve("store"), folder.resolve("moved"));
        Files.createSymbolicLink(folder.resolve("store"), moved);
        assertThat(store.placeOf("a/key")).isEqualTo(original);

        Files.delete(folder.resolve("store"));
        Files.createDirectories(folder.resolve("store/a"));
        Files.copy(moved.resolve("a/key"), folder.resolve("store/a/key"), StandardCopyOption.COPY_ATTRIBUTES);
        assertThat(store.placeOf("a/key")).isNotEqualTo(original);
    }
}
