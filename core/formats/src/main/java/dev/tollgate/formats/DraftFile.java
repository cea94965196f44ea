package dev.tollgate.formats;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.UUID;

/** A command's output. An earlier file stays as it is until {@link #publish}, so a failed write loses nothing. */
public final class DraftFile implements Closeable {
    private static final int MAX_LINKS = 40;

    private final Path target;
    /** The target itself if that is a pipe or a device, which cannot be replaced. */
    private final Path draft;

    private final OutputStream out;

    public DraftFile(Path file) throws IOException {
        target = isStream(file) ? file : behindLinks(file);
        draft = isStream(target)
                ? target
                : target.resolveSibling(target.getFileName() + "."
                        + UUID.randomUUID().toString().substring(0, 8) + ".partial");
        if (Files.exists(target) && !Files.isWritable(target)) {
            throw new AccessDeniedException(file.toString());
        }
        out = new BufferedOutputStream(Files.newOutputStream(draft), 1 << 16);
        if (!draft.equals(target)) {
            draft.toFile().deleteOnExit(); // Ctrl-C does not reach close().
            copyAccess();
        }
    }

    public static void write(Path file, String text) throws IOException {
        try (DraftFile draft = new DraftFile(file)) {
            draft.out.write(text.getBytes(StandardCharsets.UTF_8));
            draft.publish();
        }
    }

    public OutputStream out() {
        return out;
    }

    public void publish() throws IOException {
        out.close();
        if (!draft.equals(target)) {
            try (FileChannel written = FileChannel.open(draft, StandardOpenOption.WRITE)) {
                written.force(true);
            }
            Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    @Override
    public void close() throws IOException {
        try {
            out.close();
        } finally {
            if (!draft.equals(target)) {
                Files.deleteIfExists(draft);
            }
        }
    }

    /** {@code /dev/stdout} is a link, which may lead to an ordinary file that the shell has open. */
    private static boolean isStream(Path file) {
        return (Files.exists(file) && !Files.isRegularFile(file))
                || file.startsWith("/proc")
                || file.startsWith("/dev/fd");
    }

    /** The last link's file need not exist yet. */
    private static Path behindLinks(Path file) throws IOException {
        Path behind = file;
        for (int links = 0; !isStream(behind) && Files.isSymbolicLink(behind); links++) {
            if (links == MAX_LINKS) {
                throw new FileSystemException(file.toString(), null, "Too many levels of symbolic links");
            }
            behind = behind.resolveSibling(Files.readSymbolicLink(behind));
        }
        return behind;
    }

    private void copyAccess() throws IOException {
        PosixFileAttributeView access = Files.getFileAttributeView(draft, PosixFileAttributeView.class);
        if (access == null || Files.notExists(target)) {
            return;
        }
        PosixFileAttributes earlier = Files.readAttributes(target, PosixFileAttributes.class);
        try {
            access.setPermissions(earlier.permissions());
            access.setGroup(earlier.group());
            access.setOwner(earlier.owner());
        } catch (FileSystemException notAllowed) {
            // Only root may give a file away, and some file systems have no owners.
        }
    }
}
