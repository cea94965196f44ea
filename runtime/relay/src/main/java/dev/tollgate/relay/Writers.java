package dev.tollgate.relay;

import com.sun.jna.LastErrorException;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import dev.tollgate.relay.hop.ReadRefusal;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux whether anything can still write to a file.
 *
 * <p>A file is stamped when a write begins, so its stamps say nothing of a write that is still going on. But every write,
 * whether direct, asynchronous or through a mapping, keeps the file open for writing, and Linux grants a read lease only on
 * a file that is not. That holds through a read-only mount too. See journal/file-versions.md.
 */
final class Writers {
    /**
     * ext2 to ext4, XFS, Btrfs and F2FS, by their magic numbers. On these, Linux knows of every writer, and stamps a file
     * before it changes. NFS and FUSE have writers elsewhere, an overlay forgets a mapping, and a tmpfs does not stamp one.
     */
    private static final Set<Integer> KNOWN_FILE_SYSTEMS = Set.of(0xEF53, 0x58465342, 0x9123683E, 0xF2F52010);

    private static final String CURE = " If the folder's files are never changed in place, give it immutable: true.";

    static final String UNKNOWN_FILE_SYSTEM =
            "is not on Linux's ext4, XFS, Btrfs or F2FS, so the relay cannot tell a write in progress there." + CURE;

    static final String MAY_NOT_ASK =
            "The relay may not ask whether a file is being written. Run it with CAP_LEASE, or as the file's owner."
                    + CURE;
    static final String NO_LIBRARY =
            "The relay cannot load the library by which it asks whether a file is being written, as when its temporary folder is mounted noexec. Set XDG_CACHE_HOME to a folder in which it may write and run files."
                    + CURE;

    /** A check of health looks no further for a file to try. */
    private static final int MOST_ENTRIES_TO_SAMPLE = 1000;

    // These are the same on x86-64 and Arm.
    private static final int O_NONBLOCK = 0x800;
    private static final int O_CLOEXEC = 0x80000;
    private static final int F_SETSIG = 10;
    private static final int F_SETLEASE = 1024;
    private static final int F_RDLCK = 0;
    private static final int F_UNLCK = 2;
    private static final int SIGURG = 23;
    private static final int EAGAIN = 11;
    private static final int EACCES = 13;

    /** More than a {@code struct statfs} takes. Its first field is the magic number. */
    private static final int STATFS_LONGS = 32;

    /** The C library, which is loaded at the first use. */
    interface Libc extends Library {
        Libc INSTANCE = Native.load(Platform.C_LIBRARY_NAME, Libc.class);

        int open(byte[] path, int flags, Object... mode) throws LastErrorException;

        int fcntl(int descriptor, int command, Object... argument) throws LastErrorException;

        int statfs(byte[] path, long[] answer) throws LastErrorException;

        int statx(int folder, byte[] path, int flags, int wanted, byte[] answer) throws LastErrorException;

        int close(int descriptor);

        /** For this thread alone. It returns the former one, and without CAP_SETUID changes nothing. */
        int setfsuid(int user);
    }

    private static final class Loading {
        static final boolean SUCCEEDED = attempt();

        private static boolean attempt() {
            try {
                return Platform.isLinux() && Libc.INSTANCE != null;
            } catch (LinkageError fault) {
                LoggerFactory.getLogger(Writers.class).warn("The C library cannot be called: {}", fault.toString());
                return false;
            }
        }
    }

    private Writers() {}

    static boolean canBeAsked() {
        return Loading.SUCCEEDED;
    }

    /** By one of the folder's files, if it has any. */
    static boolean mayBeAskedUnder(Path folder) {
        try (Stream<Path> entries = Files.walk(folder.toRealPath())) {
            entries.limit(MOST_ENTRIES_TO_SAMPLE)
                    .filter(file -> Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS) && Files.isReadable(file))
                    .findFirst()
                    .ifPresent(Writers::takeAndDropLease);
            return true;
        } catch (LastErrorException fault) {
            return fault.getErrorCode() != EACCES;
        } catch (IOException | UncheckedIOException unlisted) {
            return true; // A relay needs no right to list a folder.
        }
    }

    /** Whether the path lies on a file system whose writers Linux knows. */
    static boolean areKnownAt(Path path) throws IOException {
        if (!canBeAsked()) {
            return false;
        }
        long[] answer = new long[STATFS_LONGS];
        try {
            Libc.INSTANCE.statfs(nameOf(path), answer);
        } catch (LastErrorException fault) {
            throw new IOException("The file system did not answer: " + fault.getMessage(), fault);
        }
        return KNOWN_FILE_SYSTEMS.contains((int) answer[0]);
    }

    /** Whether any process has the file open for writing. Where Linux cannot say, the read is refused. */
    static boolean have(Path file) throws IOException {
        if (!areKnownAt(file)) {
            throw new ReadRefusal(403, "The file " + UNKNOWN_FILE_SYSTEM);
        }
        try {
            takeAndDropLease(file);
            return false;
        } catch (LastErrorException fault) {
            if (fault.getErrorCode() == EAGAIN) {
                return true;
            } else if (fault.getErrorCode() == EACCES) {
                throw new ReadRefusal(403, MAY_NOT_ASK);
            }
            throw new IOException("Linux did not say whether the file is being written: " + fault.getMessage(), fault);
        }
    }

    /** A lease holds up any writer that opens the file, so it is dropped at once. */
    private static void takeAndDropLease(Path file) {
        Libc libc = Libc.INSTANCE;
        int descriptor = libc.open(nameOf(file), O_NONBLOCK | O_CLOEXEC);
        try {
            // Such a writer raises SIGIO here, which would end the process. SIGURG is ignored.
            libc.fcntl(descriptor, F_SETSIG, SIGURG);
            takeAndDropLease(descriptor);
        } catch (LastErrorException fault) {
            if (fault.getErrorCode() != EACCES) {
                throw fault;
            }
            takeAndDropLeaseAsOwner(descriptor, fault);
        } finally {
            libc.close(descriptor);
        }
    }

    /** Kubernetes' baseline policy allows CAP_SETUID, and not CAP_LEASE. The file was opened as the relay's own user. */
    private static void takeAndDropLeaseAsOwner(int descriptor, LastErrorException refusal) {
        int self;
        try {
            self = Libc.INSTANCE.setfsuid(
                    (Integer) Files.getAttribute(Path.of("/proc/self/fd/" + descriptor), "unix:uid"));
        } catch (IOException unknownOwner) {
            refusal.addSuppressed(unknownOwner);
            throw refusal;
        }
        try {
            takeAndDropLease(descriptor);
        } finally {
            Libc.INSTANCE.setfsuid(self);
        }
    }

    private static void takeAndDropLease(int descriptor) {
        Libc.INSTANCE.fcntl(descriptor, F_SETLEASE, F_RDLCK);
        Libc.INSTANCE.fcntl(descriptor, F_SETLEASE, F_UNLCK);
    }

    /** As a C string. Only a path's URI has its very bytes: its text is decoded as the locale says. */
    static byte[] nameOf(Path path) {
        String encoded = path.toUri().getRawPath();
        Buffer name = Buffer.buffer();
        for (int at = 0; at < encoded.length(); ) {
            boolean escaped = encoded.charAt(at) == '%';
            name.appendByte((byte) (escaped ? Integer.parseInt(encoded, at + 1, at + 3, 16) : encoded.charAt(at)));
            at += escaped ? 3 : 1;
        }
        return name.appendByte((byte) 0).getBytes();
    }
}
