package dev.tollgate.cli;

import com.sun.jna.LastErrorException;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.Platform;

/** Has Linux make this process the parent of each descendant whose own parent ends, so that no daemon leaves its tree. */
final class Orphans {
    private static final int PR_SET_CHILD_SUBREAPER = 36;
    private static final int ANY_CHILD = -1;
    private static final int WNOHANG = 1;

    /** The C library. */
    interface Libc extends Library {
        int prctl(int option, Object... arguments) throws LastErrorException;

        int waitpid(int pid, int[] status, int options);
    }

    private final Libc libc = Native.load(Platform.C_LIBRARY_NAME, Libc.class);

    /** Throws a {@link LinkageError} if JNA cannot load its own library, or a {@link LastErrorException}. */
    Orphans() {
        libc.prctl(PR_SET_CHILD_SUBREAPER, 1L, 0L, 0L, 0L);
    }

    /** Those that have ended would otherwise stay as zombies. */
    void reap() {
        int reaped;
        do {
            reaped = libc.waitpid(ANY_CHILD, new int[1], WNOHANG);
        } while (reaped > 0);
    }
}
