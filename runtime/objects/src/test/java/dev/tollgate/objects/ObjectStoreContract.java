package dev.tollgate.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.objects.StoreException.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What every kind of store promises. */
abstract class ObjectStoreContract {
    @TempDir
    Path folder;

    ObjectStore store;

    abstract ObjectStore openEmpty() throws IOException;

    @BeforeEach
    void open() throws IOException {
        store = openEmpty();
    }

    @AfterEach
    void close() {
        store.close();
    }

    static Payload text(String text) {
        return Payload.of(text.getBytes(UTF_8));
    }

    static void assertFails(Kind kind, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        StoreException.class,
                        failure -> assertThat(failure.kind()).as("%s", failure).isEqualTo(kind));
    }

    @Test
    void aFileThatWasPutIsReadWholeAndByRange() throws IOException {
        byte[] bytes = new byte[9_000_000];
        new Random(1).nextBytes(bytes);
        String key = "a/day=1 2+3%3A?#&/b";
        String version = store.putIfAbsent(key, Payload.of(Files.write(folder.resolve("file"), bytes)));

        ObjectInfo head = store.head(key);
        assertThat(head.version()).isEqualTo(version);
        assertThat(store.listAll("")).extracting(ObjectInfo::version).containsExactly(version);
        assertThat(store.read(head)).isEqualTo(bytes);
        assertThat(store.read(key, version, 8_000_000, 999_999))
                .isEqualTo(Arrays.copyOfRange(bytes, 8_000_000, 8_999_999));
        assertFails(Kind.REFUSED, () -> store.read(key, version, 8_999_999, 2));
        assertFails(Kind.REFUSED, () -> store.read(key, version, 9_000_000, 1));
    }

    @Test
    void anEmptyObjectIsKept() throws IOException {
        store.putIfAbsent("empty", text(""));
        assertThat(store.read(store.head("empty"))).isEmpty();
    }

    @Test
    void aVersionThatWasReplacedIsNeitherReadNorReplacedAgain() throws IOException {
        String first = store.putIfAbsent("key", text("one"));
        assertFails(Kind.CHANGED, () -> store.putIfAbsent("key", text("six")));
        String second = store.putIfMatch("key", first, text("two"));

        assertFails(Kind.CHANGED, () -> store.putIfMatch("key", first, text("ten")));
        assertFails(Kind.CHANGED, () -> store.read("key", first, 0, 3));
        assertThat(store.read("key", second, 0, 3)).asString(UTF_8).isEqualTo("two");
    }

    @Test
    void theTrialOfItsConditionsChangesNothing() throws IOException {
        store.putIfAbsent("key", text("one"));
        List<ObjectInfo> before = store.listAll("");

        assertThat(store.honoursConditions("key")).isTrue();
        assertThat(store.listAll("")).isEqualTo(before);
    }

    @Test
    void aDeletedObjectIsMissing() throws IOException {
        String version = store.putIfAbsent("key", text("one"));
        store.delete("key");
        store.delete("key");

        assertFails(Kind.CHANGED, () -> store.putIfMatch("key", version, text("two")));
        assertFails(Kind.MISSING, () -> store.head("key"));
        assertFails(Kind.MISSING, () -> store.read("key", version, 0, 3));
    }

    @Test
    void aFolderIsNoObject() throws IOException {
        store.putIfAbsent("a/b", text("one"));
        assertFails(Kind.MISSING, () -> store.head("a"));
    }

    @Test
    void oneOfManyRacingWritersWins() throws IOException {
        assertOneWins("first ", payload -> store.putIfAbsent("key", payload));
        String version = store.head("key").version();
        assertOneWins("second ", payload -> store.putIfMatch("key", version, payload));
    }

    private interface Write {
        void of(Payload payload) throws StoreException;
    }

    private void assertOneWins(String round, Write write) throws IOException {
        List<CompletableFuture<String>> writers = IntStream.range(0, 8)
                .mapToObj(writer -> CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                write.of(text(round + writer));
                                return round + writer;
                            } catch (StoreException lost) {
                                return lost.kind().name();
                            }
                        },
                        task -> new Thread(task).start()))
                .toList();
        List<String> outcomes = writers.stream().map(CompletableFuture::join).toList();
        assertThat(outcomes)
                .filteredOn(outcome -> !outcome.equals("CHANGED"))
                .containsExactly(new String(store.read(store.head("key")), UTF_8));
    }

    @Test
    void bytesThatDifferFromTheirChecksumAreNotStored() {
        byte[] bytes = new byte[100_000];
        Payload payload = Payload.of(bytes);
        bytes[7] = 1;

        assertFails(Kind.REFUSED, () -> store.putIfAbsent("key", payload));
        assertFails(Kind.MISSING, () -> store.head("key"));
    }

    @Test
    void pagesHoldEachKeyWithThePrefixOnce() throws IOException {
        List<String> keys = List.of("a/1", "a/2/x", "a/2/y", "a/3", "ab");
        for (String key : keys) {
            store.putIfAbsent(key, text(key));
        }
        store.putIfAbsent("b", text("b"));

        List<ObjectInfo> listed = new ArrayList<>();
        String next = null;
        do {
            ObjectStore.Page page = store.list("a", next, 2);
            assertThat(page.objects()).hasSizeLessThanOrEqualTo(2);
            listed.addAll(page.objects());
            next = page.next();
        } while (next != null);
        assertThat(listed).extracting(ObjectInfo::key).containsExactlyInAnyOrderElementsOf(keys);
        assertThat(store.listAll("a/2/")).extracting(ObjectInfo::key).containsExactly("a/2/x", "a/2/y");
        assertThat(store.listAll("none/")).isEmpty();
    }

    @Test
    void aKeyCannotLeaveThePrefix() {
        for (String key : List.of("", "/a", "../a", "a/../../b", "a//b", "a/", "a/.", "..\\a", "a\n")) {
            assertThatIllegalArgumentException().as(key).isThrownBy(() -> store.putIfAbsent(key, text("x")));
        }
        assertThatIllegalArgumentException().isThrownBy(() -> store.listAll("../"));
    }
}
