package dev.tollgate.audit;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Binary;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Groups more values than fit in memory: equal keys share a bucket, and buckets overflow into temporary files. Any
 * threads may add at once. Reading comes after all adding. */
final class Buckets<T> implements AutoCloseable {
    static final int COUNT = 509;
    private static final int MOST_IN_A_BUCKETS_MEMORY = 250;

    private static final class Bucket<T> {
        final List<Integer> storedChunkSizes = new ArrayList<>();
        final List<T> recent = new ArrayList<>();
    }

    private final IntFunction<T[]> newArray;
    private final List<Bucket<T>> buckets = new ArrayList<>();
    private @Nullable Path folder;

    Buckets(IntFunction<T[]> newArray) {
        this.newArray = newArray;
        for (int index = 0; index < COUNT; index++) {
            buckets.add(new Bucket<>());
        }
    }

    void add(Object key, T value) {
        int index = Math.floorMod(key.hashCode(), COUNT);
        Bucket<T> bucket = buckets.get(index);
        synchronized (bucket) {
            bucket.recent.add(value);
            if (bucket.recent.size() == MOST_IN_A_BUCKETS_MEMORY) {
                overflow(bucket, index);
            }
        }
    }

    /** Gives one bucket's values in the order in which they were added. */
    @SuppressWarnings("unchecked")
    void read(int index, Consumer<T> reader) {
        Bucket<T> bucket = buckets.get(index);
        if (!bucket.storedChunkSizes.isEmpty()) {
            Class<T[]> chunkType = (Class<T[]>) newArray.apply(0).getClass();
            try (InputStream file = Files.newInputStream(fileOf(index))) {
                for (int size : bucket.storedChunkSizes) {
                    Arrays.asList(Binary.decode(file.readNBytes(size), chunkType))
                            .forEach(reader);
                }
            } catch (IOException fault) {
                throw new UncheckedIOException(fault);
            }
        }
        bucket.recent.forEach(reader);
    }

    @Override
    public void close() throws IOException {
        if (folder != null) {
            for (int index = 0; index < COUNT; index++) {
                Files.deleteIfExists(fileOf(index));
            }
            Files.delete(folder);
        }
    }

    private void overflow(Bucket<T> bucket, int index) {
        try {
            makeFolder();
            byte[] chunk = Binary.encode(bucket.recent.toArray(newArray));
            Files.write(fileOf(index), chunk, CREATE, APPEND);
            bucket.storedChunkSizes.add(chunk.length);
            bucket.recent.clear();
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    private synchronized void makeFolder() throws IOException {
        if (folder == null) {
            folder = Files.createTempDirectory("tollgate-audit");
            folder.toFile().deleteOnExit();
            for (int index = 0; index < COUNT; index++) {
                fileOf(index).toFile().deleteOnExit();
            }
        }
    }

    private Path fileOf(int index) {
        return requireNonNull(folder).resolve(Integer.toString(index));
    }
}
