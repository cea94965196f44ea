package dev.tollgate.replica.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tollgate.replica.store.SealText.State;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The evidence that a folder holds all that its replica has acknowledged. A replica seals its folder once it has caught
 * up. The seal then says two things:
 *
 * <ul>
 *   <li>How far the log was synced. That is written before each acknowledgement, so a shorter log has lost records.
 *   <li>That it is the latest seal. It names the change time of a <em>pin</em>, a file that is changed once the seal has
 *       moved on to the other pin. No program can set a change time, so no copy of the files holds, wherever it is put.
 *       After a clean stop, the {@link StopMark} shows the same.
 * </ul>
 */
public final class Seal implements Closeable {
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
    private static final long UNKNOWN_BOOT = 0;
    private static final int LOOKS = 20;

    private final DataFolder data;
    private final RandomAccessFile file;
    private final long boot = boot();
    private final boolean missedWrites;

    /** Held through syncs, which must not hold up {@link #noteSynced}. */
    private final Object renewal = new Object();

    private volatile SealText text;
    private long renewedAtIndex;

    private Seal(DataFolder data, Path path, SealText found) throws IOException {
        this.data = data;
        file = new RandomAccessFile(path.toFile(), "rw");
        text = found;
        missedWrites = boot == UNKNOWN_BOOT || boot != found.boot();
        try {
            file.setLength(SealText.BYTES);
            renew(path, found.state());
            StopMark.remove(data);
        } catch (IOException fault) {
            file.close();
            throw fault;
        }
    }

    /** Call it once the folder is claimed, and before anything else changes it. */
    public static Seal open(DataFolder data) throws IOException {
        if (Files.exists(data.sealFile())) {
            return new Seal(data, data.sealFile(), checked(data));
        }
        // Earlier releases kept no seal, and took any used folder without a mark for sound. So it is, once.
        boolean earlier =
                Files.exists(data.log()) && !Files.exists(data.foundingFile()) && !Files.exists(data.backupMark());
        Path draft = data.sealFile().resolveSibling("seal.draft");
        Seal seal = new Seal(data, draft, SealText.NONE.in(earlier ? State.WHOLE : State.NONE));
        Folders.publish(draft, data.sealFile());
        return seal;
    }

    private static SealText checked(DataFolder data) throws IOException {
        SealText found = original(data);
        if (found == null) {
            // A copy may be of another cell, whose processes must not displace this one's.
            data.remove(data.startsFile());
            return SealText.NONE;
        }
        return fitsLog(data, found) ? found : found.in(State.NONE);
    }

    /** Null if the seal is damaged, or a copy. */
    private static @Nullable SealText original(DataFolder data) throws IOException {
        SealText found = SealText.parse(Files.readAllBytes(data.sealFile()));
        return found != null
                        && (found.pinned() == pinned(data, data.sealFile(), found.pin())
                                || StopMark.vouchesFor(data, found))
                ? found
                : null;
    }

    private static boolean fitsLog(DataFolder data, SealText text) throws IOException {
        return text.folders() == folders(data) && !Files.exists(data.backupMark());
    }

    /** How far the log is synced, or empty unless the seal is whole. It changes nothing, so any process may call it. */
    static OptionalLong peek(DataFolder data) throws IOException {
        // The replica may be writing the seal, or moving it to the other pin.
        for (int look = 0; look < LOOKS && Files.exists(data.sealFile()); look++) {
            SealText found = original(data);
            if (found != null && found.state() == State.WHOLE && fitsLog(data, found)) {
                return OptionalLong.of(found.syncedIndex());
            }
        }
        return OptionalLong.empty();
    }

    public boolean holds() {
        return text.state() != State.NONE;
    }

    /** Whether it holds only if the log's last write was torn by a power loss, and was not damaged since. */
    public boolean isTorn() {
        return text.state() == State.TORN;
    }

    /** The log reaches at least this far. */
    public long syncedIndex() {
        return text.syncedIndex();
    }

    public void affix() throws IOException {
        renew(data.sealFile(), State.WHOLE);
        data.remove(data.backupMark());
    }

    public void remove() throws IOException {
        renew(data.sealFile(), State.NONE);
    }

    /** The log has a bad record beyond {@link #syncedIndex}, which only a power loss leaves behind the truth. */
    void foundTornTail() throws IOException {
        if (holds() && missedWrites) {
            renew(data.sealFile(), State.TORN);
        }
    }

    /** A higher index is synced at the next renewal. A lower one is at once, since the log is about to be cut. */
    public synchronized void noteSynced(long index) throws IOException {
        long before = text.syncedIndex();
        if (index != before) {
            write(text.reaching(index));
        }
        if (index < before) {
            file.getFD().sync();
        }
    }

    /** Outdates every copy that has been made so far, if the log has moved on. */
    public void renew() throws IOException {
        synchronized (renewal) {
            if (text.syncedIndex() != renewedAtIndex) {
                renew(data.sealFile(), text.state());
            }
        }
    }

    /** The pin that the synced seal names is never changed, so a crash at any point leaves a seal that holds. */
    private void renew(Path path, State state) throws IOException {
        synchronized (renewal) {
            if (!file.getFD().valid()) {
                throw new IOException("the seal is closed");
            }
            int former = text.pin();
            int pin = 1 - former;
            boolean isNew = !Files.exists(data.sealPin(pin));
            change(pin, true);
            if (isNew) {
                Folders.sync(data.root());
            }
            long pinned = pinned(data, path, pin);
            long folders = folders(data);
            synchronized (this) {
                renewedAtIndex = text.syncedIndex();
                write(new SealText(state, pin, pinned, folders, boot, renewedAtIndex));
            }
            file.getFD().sync();
            if (Files.exists(data.sealPin(former))) {
                change(former, false);
            }
        }
    }

    /** Not through a channel, which an interrupt would close. */
    private void change(int pin, boolean synced) throws IOException {
        try (RandomAccessFile out = new RandomAccessFile(data.sealPin(pin).toFile(), "rw")) {
            out.write((UUID.randomUUID() + "\n").getBytes(US_ASCII));
            if (synced) {
                out.getFD().sync();
            }
        }
    }

    private void write(SealText next) throws IOException {
        file.seek(0);
        file.write(next.bytes());
        text = next;
    }

    static long pinned(DataFolder data, Path seal, int pin) throws IOException {
        return digest(attributes(seal, "unix:ino") + attributes(data.sealPin(pin), "unix:ino,ctime"));
    }

    /** The log may be replaced while the seal is left. */
    static long folders(DataFolder data) throws IOException {
        return digest(attributes(data.raft(), "unix:ino")
                + attributes(data.group(), "unix:ino")
                + attributes(data.log(), "unix:ino"));
    }

    private static String attributes(Path path, String names) throws IOException {
        try {
            Map<String, Object> sorted = new TreeMap<>(Files.readAttributes(path, names));
            return sorted.toString();
        } catch (NoSuchFileException missing) {
            return "{}";
        }
    }

    private static long boot() {
        try {
            return digest(Files.readString(BOOT_ID));
        } catch (IOException notLinux) {
            return UNKNOWN_BOOT;
        }
    }

    private static long digest(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(US_ASCII)).getLeastSignificantBits();
    }

    @Override
    public void close() throws IOException {
        synchronized (renewal) {
            boolean wasOpen = file.getFD().valid();
            try (file) {
                renew();
            }
            if (wasOpen) {
                StopMark.leave(data, text);
            }
        }
    }
}
