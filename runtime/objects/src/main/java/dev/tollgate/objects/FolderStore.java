package dev.tollgate.objects;

import static java.util.Objects.requireNonNull;

import dev.tollgate.objects.StoreException.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * A folder as a store, which several processes may share. An object is written aside and then given its name, so no file
 * changes in place. A process may be paused at any step, so a new object and a deletion take no lock.
 *
 * <p>The folder must exist: one that is missing may be a disk that is not mounted, and must not look empty.
 */
final class FolderStore implements ObjectStore {
    private static final String UPLOADS = ".uploads";

    interface Action<T> {
        T run() throws IOException;
    }

    private interface Publishing {
        /** Empty if the put's condition has failed. */
        Optional<ObjectInfo> publish(Path upload) throws IOException;
    }

    private final Path root;
    private final Duration timeout;

    FolderStore(Path root, Duration timeout) {
        this.root = root;
        this.timeout = timeout;
    }

    @Override
    public String putIfAbsent(String key, Payload payload) throws StoreException {
        return put(key, payload, upload -> link(key, upload));
    }

    @Override
    public String putIfMatch(String key, String version, Payload payload) throws StoreException {
        return put(key, payload, upload -> rename(key, Optional.of(version), upload));
    }

    private String put(String key, Payload payload, Publishing publishing) throws StoreException {
        return call(key, () -> {
            Path file = file(key);
            Path upload = uploads().resolve(UUID.randomUUID().toString());
            try (InputStream bytes = payload.source.open()) {
                Files.copy(bytes, upload);
                if (!Md5Utils.md5AsBase64(upload.toFile()).equals(payload.md5)) {
                    throw new StoreException(Kind.REFUSED, file + " does not match its checksum");
                }
                // Inodes are used again, and the kernel's stamps are too coarse to tell quick writes apart.
                Files.setLastModifiedTime(upload, FileTime.from(Instant.now()));
                force(upload);
                createBelow(root, requireNonNull(file.getParent()));
                Optional<ObjectInfo> stored = publishing.publish(upload);
                // A writer that has lost relies on the winner's object, and the winner may be paused before its syncs.
                for (Path folder = file.getParent();
                        folder != null && folder.startsWith(root);
                        folder = folder.getParent()) {
                    force(folder);
                }
                return stored.orElseThrow(() -> changed(key)).version();
            } finally {
                Files.deleteIfExists(upload);
            }
        });
    }

    /** The file system refuses a link to a name that is taken, even if this host's cache of a share lacks that name. */
    private Optional<ObjectInfo> link(String key, Path upload) throws IOException {
        try {
            Files.createLink(file(key), upload);
        } catch (FileAlreadyExistsException taken) {
            // NFS also says this if it has sent a call twice, and the first made the link.
            if (!find(key).equals(stat(key, upload))) {
                return Optional.empty();
            }
        } catch (FileSystemException | UnsupportedOperationException failure) {
            if (canBeLinked(upload)) {
                throw failure;
            }
            return rename(key, Optional.empty(), upload);
        }
        return stat(key, upload);
    }

    /** Some shares have no hard links, as many of those over SMB. */
    private static boolean canBeLinked(Path upload) throws IOException {
        Path trial = upload.resolveSibling(upload.getFileName() + ".link");
        try {
            Files.createLink(trial, upload);
        } catch (FileSystemException | UnsupportedOperationException refused) {
            return false;
        }
        Files.delete(trial);
        return true;
    }

    private Optional<ObjectInfo> rename(String key, Optional<String> expected, Path upload) throws IOException {
        return KeyLocks.holding(uploads(), key, timeout, () -> {
            if (!find(key).map(ObjectInfo::version).equals(expected)) {
                return Optional.empty();
            }
            Files.move(upload, file(key), StandardCopyOption.ATOMIC_MOVE);
            return Optional.of(head(key));
        });
    }

    /** A copy has other inodes, also where it has the original's path. */
    @Override
    public String placeOf(String key) throws StoreException {
        return call(
                key,
                () -> "inodes " + Files.getAttribute(file(key).getParent(), "unix:ino") + " and "
                        + Files.getAttribute(file(key), "unix:ino"));
    }

    @Override
    public ObjectInfo head(String key) throws StoreException {
        return call(key, () -> find(key).orElseThrow(() -> missing(key)));
    }

    private Optional<ObjectInfo> find(String key) throws IOException {
        return stat(key, file(key));
    }

    private static Optional<ObjectInfo> stat(String key, Path file) throws IOException {
        try {
            Map<String, Object> stat = Files.readAttributes(file, "unix:ino,size,lastModifiedTime,isRegularFile");
            if (Boolean.TRUE.equals(stat.get("isRegularFile"))
                    && stat.get("size") instanceof Long size
                    && stat.get("lastModifiedTime") instanceof FileTime time) {
                String version = stat.get("ino") + "-" + size + "-" + time.to(TimeUnit.NANOSECONDS);
                return Optional.of(new ObjectInfo(key, size, version, time.toInstant()));
            }
            return Optional.empty();
        } catch (NoSuchFileException none) {
            return Optional.empty();
        }
    }

    @Override
    public InputStream stream(String key, String version, long offset, long length) throws StoreException {
        return call(key, () -> {
            FileChannel channel;
            try {
                channel = FileChannel.open(file(key));
            } catch (NoSuchFileException none) {
                throw missing(key);
            }
            try {
                // A version never comes back, so one that is there after the opening is the one that was opened.
                if (!head(key).version().equals(version)) {
                    throw changed(key);
                }
                if (offset < 0 || length < 0 || length > channel.size() - offset) {
                    throw new StoreException(Kind.REFUSED, file(key) + " has no " + length + " bytes at " + offset);
                }
                return new ExactStream(
                        Channels.newInputStream(channel.position(offset)),
                        length,
                        channel,
                        file(key).toString());
            } catch (IOException failure) {
                channel.close();
                throw failure;
            }
        });
    }

    @Override
    public Page list(String prefix, @Nullable String page, int limit) throws StoreException {
        return call(Keys.checkedPrefix(prefix), () -> {
            List<ObjectInfo> objects = new ArrayList<>();
            for (String key : keys(prefix).tailSet(page == null ? "" : page, false)) {
                if (objects.size() == limit) {
                    return new Page(objects, objects.get(limit - 1).key());
                }
                find(key).ifPresent(objects::add);
            }
            return new Page(objects, null);
        });
    }

    private NavigableSet<String> keys(String prefix) throws IOException {
        NavigableSet<String> keys = new TreeSet<>();
        Path real = root.toRealPath();
        Files.walkFileTree(real.resolve(prefix.substring(0, prefix.lastIndexOf('/') + 1)), new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                Path key = real.relativize(file);
                if (!key.startsWith(UPLOADS) && key.toString().startsWith(prefix)) {
                    keys.add(key.toString());
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                if (failure instanceof NoSuchFileException) {
                    return FileVisitResult.CONTINUE;
                }
                throw failure;
            }
        });
        return keys;
    }

    @Override
    public void delete(String key) throws StoreException {
        call(key, () -> find(key).isPresent() && Files.deleteIfExists(file(key)));
    }

    @Override
    public void close() {}

    @Override
    public String toString() {
        return "file://" + root;
    }

    private <T> T call(String key, Action<T> action) throws StoreException {
        if (!Files.isDirectory(root)) {
            throw new StoreException(Kind.UNREACHABLE, root + " is not a folder. Create it, or mount its disk.");
        }
        try {
            return action.run();
        } catch (StoreException failure) {
            throw failure;
        } catch (IOException failure) {
            Kind kind = failure instanceof AccessDeniedException ? Kind.REFUSED : Kind.UNREACHABLE;
            throw new StoreException(kind, root + "/" + key + ": " + failure, failure);
        }
    }

    private Path uploads() throws IOException {
        return createBelow(root, root.resolve(UPLOADS));
    }

    /** The root may go away during a put. If that made it again, it would pass for an empty store. */
    static Path createBelow(Path root, Path folder) throws IOException {
        if (!folder.equals(root) && !Files.isDirectory(folder)) {
            createBelow(root, requireNonNull(folder.getParent()));
            try {
                Files.createDirectory(folder);
            } catch (FileAlreadyExistsException byAnotherWriter) {
                if (!Files.isDirectory(folder)) {
                    throw byAnotherWriter;
                }
            }
        }
        return folder;
    }

    private Path file(String key) {
        if (Path.of(Keys.checked(key)).startsWith(UPLOADS)) {
            throw new IllegalArgumentException("a key may not begin with " + UPLOADS);
        }
        return root.resolve(key);
    }

    private StoreException missing(String key) {
        return new StoreException(Kind.MISSING, file(key) + " does not exist");
    }

    private StoreException changed(String key) {
        return new StoreException(Kind.CHANGED, file(key) + " is not at the expected version");
    }

    private static void force(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
