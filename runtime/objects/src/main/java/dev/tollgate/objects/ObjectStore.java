package dev.tollgate.objects;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The objects under one prefix of a bucket, or in one folder. A key is a path such as {@code a/b.seg}, with no empty,
 * {@code .} or {@code ..} part.
 *
 * <p>Calls block, and any thread may make them. No write is tried twice, since the second try of a conditional write
 * would take the first for another writer's. Other calls to a bucket are tried again within their timeout.
 */
public interface ObjectStore extends AutoCloseable {
    Duration TIMEOUT = Duration.ofSeconds(30);

    /** A part of a listing. {@code next} asks for the page after it, and is null on the last. */
    record Page(List<ObjectInfo> objects, @Nullable String next) {}

    static ObjectStore open(String url, @Nullable Path credentials) {
        return open(url, credentials, TIMEOUT);
    }

    /**
     * Sends nothing, so it works while the store is down.
     *
     * @param url {@code s3://BUCKET/PREFIX?endpoint=URL&region=REGION} or {@code file:///FOLDER}
     * @param credentials for S3, a file in the format of {@code ~/.aws/credentials}, which may be replaced at any time
     * @param timeout for an answer, and for each silence within one. An upload gets a second more for each MiB.
     * @throws IllegalArgumentException if the URL or the credentials file is wrong
     */
    static ObjectStore open(String url, @Nullable Path credentials, Duration timeout) {
        if (url.startsWith("file:///")) {
            return new FolderStore(Path.of(url.substring("file://".length())), timeout);
        }
        S3Address address = S3Address.parse(url);
        if (credentials == null) {
            throw new IllegalArgumentException(address + " needs a credentials file");
        }
        return new S3Store(address, new CredentialsFile(credentials), timeout);
    }

    /** Returns the version once the object is stored whole. Fails as {@code CHANGED} if the key is taken. */
    String putIfAbsent(String key, Payload payload) throws StoreException;

    /** Replaces that version, and returns the new one. Fails as {@code CHANGED} if there is another, or none. */
    String putIfMatch(String key, String version, Payload payload) throws StoreException;

    /**
     * Some stores accept the condition of {@link #putIfAbsent}, and replace the object all the same. This offers an object
     * its own bytes, so it must be one that no other writer changes.
     */
    default boolean honoursConditions(String key) throws StoreException {
        Payload same = Payload.of(read(head(key)));
        try {
            putIfAbsent(key, same);
            return false;
        } catch (StoreException fault) {
            if (fault.kind() != StoreException.Kind.CHANGED) {
                throw fault;
            }
            return true;
        }
    }

    ObjectInfo head(String key) throws StoreException;

    /** Text that tells this store from a copy of it. The key must be of an object that exists, and is never replaced. */
    String placeOf(String key) throws StoreException;

    /**
     * Exactly {@code length} bytes of that version. The stream throws a {@link StoreException} instead of ending early.
     * A range past the object's end is {@code REFUSED}.
     */
    InputStream stream(String key, String version, long offset, long length) throws StoreException;

    default byte[] read(String key, String version, long offset, int length) throws StoreException {
        try (InputStream stream = stream(key, version, offset, length)) {
            byte[] bytes = new byte[length];
            stream.readNBytes(bytes, 0, length);
            return bytes;
        } catch (StoreException failure) {
            throw failure;
        } catch (IOException failure) {
            throw new StoreException(StoreException.Kind.UNREACHABLE, key + ": " + failure, failure);
        }
    }

    default byte[] read(ObjectInfo object) throws StoreException {
        return read(object.key(), object.version(), 0, Math.toIntExact(object.length()));
    }

    /** Up to {@code limit} objects whose keys begin with the prefix. They have no order, and any page may be empty. */
    Page list(String prefix, @Nullable String page, int limit) throws StoreException;

    /** In the order of their keys. */
    default List<ObjectInfo> listAll(String prefix) throws StoreException {
        List<ObjectInfo> all = new ArrayList<>();
        String next = null;
        do {
            Page page = list(prefix, next, 1000);
            all.addAll(page.objects());
            next = page.next();
        } while (next != null);
        all.sort(Comparator.comparing(ObjectInfo::key));
        return all;
    }

    /** Succeeds also if there is no such object. */
    void delete(String key) throws StoreException;

    @Override
    void close();
}
