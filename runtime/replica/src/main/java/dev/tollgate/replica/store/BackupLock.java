package dev.tollgate.replica.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Lets one backup of a folder run at a time. A backup that is killed leaves its links and its partial copy, so the lock's
 * file names that copy, and the next backup deletes both.
 */
final class BackupLock implements Closeable {
    private static final String LINKS = "backup-";
    private static final Pattern DRAFT = Pattern.compile("/[^\\x00]*\\.partial-[0-9a-f-]{36}");

    /** Where the backup links the replica's files. */
    final Path links;

    /** Where it copies them to. */
    final Path draft;

    private final DataFolder source;
    private final FileChannel file;

    /** Waits for any other backup of the folder. */
    BackupLock(DataFolder source, Path target) throws IOException {
        this.source = source;

        links = source.scratch().resolve(LINKS + UUID.randomUUID());
        draft = draftOf(target);
        Path path = source.backupLockFile();
        boolean isNew = !Files.exists(path);
        file = FileChannel.open(path, CREATE, READ, WRITE, LinkOption.NOFOLLOW_LINKS);
        try {
            if (isNew) {
                // Root may take one backup, and the replica's user the next. The folder keeps others out.
                Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-rw-rw-"));
            }
            file.lock();
            deleteLeftovers();
            file.truncate(0).write(ByteBuffer.wrap(draft.toString().getBytes(UTF_8)));
            file.force(false);
        } catch (IOException | RuntimeException fault) {
            file.close();
            throw fault;
        }
    }

    static Path draftOf(Path target) {
        return target.resolveSibling(target.getFileName() + ".partial-" + UUID.randomUUID());
    }

    private void deleteLeftovers() throws IOException {
        List<Path> leftovers = new ArrayList<>(Folders.list(source.scratch()));
        leftovers.removeIf(entry -> !holdsLinks(entry));
        // Through this channel, since closing any other would release the lock.
        String lastDraft = new String(Channels.newInputStream(file).readAllBytes(), UTF_8);
        if (DRAFT.matcher(lastDraft).matches()) {
            leftovers.add(Path.of(lastDraft));
        }
        leftovers.forEach(BackupLock::deleteLeftover);
    }

    static boolean holdsLinks(Path inScratch) {
        return inScratch.getFileName().toString().startsWith(LINKS);
    }

    /** It may be another user's, and is in nobody's way. */
    static void deleteLeftover(Path leftover) {
        try {
            Folders.delete(leftover);
        } catch (IOException fault) {
            LoggerFactory.getLogger(BackupLock.class)
                    .warn("An earlier backup left {}, which is for you to delete: {}", leftover, fault.toString());
        }
    }

    @Override
    public void close() throws IOException {
        try (file) {
            Folders.delete(links);
            Folders.delete(draft);
        }
    }
}
