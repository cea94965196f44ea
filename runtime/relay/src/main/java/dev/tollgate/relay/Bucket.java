package dev.tollgate.relay;

import static java.util.Objects.requireNonNull;

import dev.tollgate.objects.ObjectInfo;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.objects.S3Address;
import dev.tollgate.objects.StoreException;
import dev.tollgate.relay.hop.Body;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.transport.ExposedFolder;
import dev.tollgate.transport.Monotonic;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.WorkerExecutor;
import io.vertx.core.buffer.Buffer;
import java.io.InputStream;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;

/** An exposed prefix of a bucket. Each store has threads of its own, so one that hangs holds up no other folder. */
final class Bucket implements AutoCloseable {
    /** Readers give up after about 30 s, and should hear why before that. */
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** They only wait, and a store takes tens of milliseconds to its first byte. */
    private static final int THREADS = 128;

    final ExposedFolder folder;
    final S3Address address;

    private final ObjectStore store;
    private final WorkerExecutor threads;
    private final Digests digests;

    Bucket(Vertx vertx, ExposedFolder folder, long digestHeapBytes) {
        this.folder = folder;
        address = S3Address.parse(folder.path());
        store = ObjectStore.open(folder.path(), Path.of(requireNonNull(folder.credentialsFile())), TIMEOUT);
        String host = address.endpoint().getAuthority();
        threads = vertx.createSharedWorkerExecutor("relay-store-" + host, THREADS);
        digests = new Digests(vertx, "relay-digest-" + host, digestHeapBytes);
    }

    /** The version that the store has now. */
    Future<StoredFile> head(String key) {
        return call(() -> new Version(store.head(key)));
    }

    /** Those that the metadata files in that folder describe. It is empty or ends in a slash. */
    Future<Set<IcebergPlaces.Table>> tablesIn(String folder, IcebergPlaces places) {
        return call(() -> {
            Map<Object, IcebergPlaces.Source> files = new HashMap<>();
            for (ObjectInfo object : store.listAll(folder)) {
                if (object.length() > 0 && IcebergPlaces.isMetadata(object.key().substring(folder.length()))) {
                    files.put(
                            List.of(address, object),
                            () -> store.stream(object.key(), object.version(), 0, object.length()));
                }
            }
            return places.in(files);
        });
    }

    /** A sentence, if it cannot be served. Anyone may ask, so only the log names the store. */
    Future<List<String>> faults() {
        return call(() -> store.list("", null, 1)).map(List.<String>of()).otherwise(fault -> {
            LoggerFactory.getLogger(Bucket.class).warn("{}", fault.getMessage());
            return List.of("The store of the folder " + folder.name() + " does not answer, or refuses this relay.");
        });
    }

    @Override
    public void close() {
        store.close();
    }

    private <T> Future<T> call(Callable<T> request) {
        long dueMs = Monotonic.millis() + TIMEOUT.toMillis();
        return threads.executeBlocking(
                () -> {
                    if (Monotonic.millis() >= dueMs) {
                        throw refusal(504, "is too slow for the reads that wait for it.");
                    }
                    try {
                        return request.call();
                    } catch (StoreException failure) {
                        throw refusal(failure, Monotonic.millis() >= dueMs);
                    }
                },
                false);
    }

    private ReadRefusal refusal(StoreException failure, boolean late) {
        return switch (failure.kind()) {
            case MISSING -> refusal(404, "has no such object.");
            case CHANGED -> FileVersion.changed();
            case REFUSED ->
                refusal(403, "refuses the relay. Check its path and credentials_file. " + failure.getMessage());
            case UNREACHABLE -> refusal(late ? 504 : 502, "is down or slow. " + failure.getMessage());
        };
    }

    private ReadRefusal refusal(int status, String why) {
        return new ReadRefusal(status, "The store of the folder " + folder.name() + " at " + folder.site() + " " + why);
    }

    private final class Version implements StoredFile {
        private final ObjectInfo object;

        Version(ObjectInfo object) {
            this.object = object;
        }

        @Override
        public FileStamps stamps() {
            FileTime modified = FileTime.from(object.modified());
            return new FileStamps(
                    object.length(), modified, modified, List.of(address + object.key(), object.version()));
        }

        @Override
        public Future<String> digest() {
            return digests.of(stamps(), () -> {
                try (InputStream bytes = stream(new ByteRange(0, object.length()))) {
                    return Digests.sha256(bytes);
                } catch (StoreException failure) {
                    throw refusal(failure, false);
                }
            });
        }

        @Override
        public Future<Body> open(ByteRange range) {
            return call(() -> new ObjectBody(stream(range), range.length()));
        }

        @Override
        public Future<CopyView> describe(FileVersion version) {
            return Future.succeededFuture(
                    new CopyView(object.length(), object.modified().toEpochMilli(), version.etag(), null));
        }

        private InputStream stream(ByteRange range) throws StoreException {
            return store.stream(object.key(), object.version(), range.from(), range.length());
        }
    }

    private final class ObjectBody implements Body {
        private final InputStream stream;
        private long left;
        private volatile byte[] chunk = new byte[0];

        ObjectBody(InputStream stream, long length) {
            this.stream = stream;
            left = length;
        }

        @Override
        public Future<Buffer> next(int bytes) {
            int length = (int) Math.min(bytes, left);
            left -= length;
            return length == 0
                    ? Future.succeededFuture(Buffer.buffer())
                    : call(() -> {
                        byte[] into = chunk.length < length ? new byte[length] : chunk;
                        chunk = into;
                        return Buffer.buffer(length).appendBytes(into, 0, stream.readNBytes(into, 0, length));
                    });
        }

        @Override
        public void close() {
            threads.executeBlocking(
                    () -> {
                        stream.close();
                        return true;
                    },
                    false);
        }
    }
}
