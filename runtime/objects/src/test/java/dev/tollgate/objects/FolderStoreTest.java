package dev.tollgate.objects;

import dev.tollgate.objects.StoreException.Kind;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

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
}
