package dev.tollgate.replica.crash;

import dev.tollgate.replica.store.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What a power loss leaves of a folder, by the least that POSIX promises: each file has the bytes of its last sync, and
 * each folder the names of its last sync.
 */
final class Disk {
    /** A start deletes what is in there unread, once it has looked whether there is anything, and for this mark. */
    private static final String SCRATCH = "scratch";

    private static final String MARK = "starts-kept";

    private static final class Inode {
        final boolean folder;
        byte[] bytes = {};
        Map<String, Inode> names = Map.of();

        Inode(boolean folder) {
            this.folder = folder;
        }
    }

    private final Path root;
    private final Map<Object, Inode> inodes = new HashMap<>();
    private final Inode top;

    /** All that is there now counts as synced. So this is also what a kill leaves. */
    Disk(Path root) throws IOException {
        this.root = root;
        top = inode(root);
        syncAll(root);
    }

    private void syncAll(Path path) throws IOException {
        sync(path);
        for (Path entry : Folders.list(path)) {
            syncAll(entry);
        }
    }

    void take(Step step) throws IOException {
        if (step.isSync()) {
            sync(step.path());
        } else if (step.call().equals("delete") || step.call().equals("rename")) {
            release(step.target());
        }
    }

    private void sync(Path path) throws IOException {
        if (Files.isDirectory(path)) {
            Map<String, Inode> names = new TreeMap<>();
            for (Path entry : Folders.list(path)) {
                names.put(entry.getFileName().toString(), inode(entry));
            }
            inode(path).names = names;
        } else if (Files.exists(path)) {
            inode(path).bytes = Files.readAllBytes(path);
        }
    }

    /** The system reuses the number of a file that has lost its last name. */
    private void release(Path path) throws IOException {
        try {
            BasicFileAttributes about = Files.readAttributes(path, BasicFileAttributes.class);
            if (about.isDirectory()
                    ? Folders.list(path).isEmpty()
                    : Files.getAttribute(path, "unix:nlink").equals(1)) {
                inodes.remove(about.fileKey());
            }
        } catch (NoSuchFileException absent) {
            // The step frees nothing.
        }
    }

    private Inode inode(Path path) throws IOException {
        BasicFileAttributes about = Files.readAttributes(path, BasicFileAttributes.class);
        return inodes.computeIfAbsent(about.fileKey(), key -> new Inode(about.isDirectory()));
    }

    /** Equal for equal contents of that file or folder, which lies directly in the root. */
    int digest(Path path) {
        Inode inode = top.names.get(path.getFileName().toString());
        return inode == null ? 0 : digest(inode);
    }

    private static int digest(Inode inode) {
        int sum = Arrays.hashCode(inode.bytes);
        for (Map.Entry<String, Inode> entry : inode.names.entrySet()) {
            Map<String, Inode> within = entry.getValue().names;
            sum = 31 * sum
                    + entry.getKey().hashCode()
                    + (entry.getKey().equals(SCRATCH)
                            ? Objects.hash(within.isEmpty(), within.containsKey(MARK))
                            : digest(entry.getValue()));
        }
        return sum;
    }

    /** Replaces that file or folder, which lies directly in the root, by what is left of it. */
    void restore(Path path) throws IOException {
        Folders.delete(path);
        Inode inode = top.names.get(root.relativize(path).toString());
        if (inode != null) {
            write(inode, path, new HashMap<>());
        }
    }

    private static void write(Inode inode, Path path, Map<Inode, Path> written) throws IOException {
        if (inode.folder) {
            Files.createDirectory(path);
            for (Map.Entry<String, Inode> entry : inode.names.entrySet()) {
                write(entry.getValue(), path.resolve(entry.getKey()), written);
            }
        } else if (written.containsKey(inode)) {
            Files.createLink(path, written.get(inode));
        } else {
            written.put(inode, Files.write(path, inode.bytes));
        }
    }
}
