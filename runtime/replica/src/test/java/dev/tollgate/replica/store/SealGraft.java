package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Lets a copy stand for a folder after a crash. A copy has other inodes and change times, so its seal is rewritten to name
 * them, but only if it named those of the original.
 */
public final class SealGraft {
    private final DataFolder data;
    private final long[] pinned = new long[2];
    private final byte[][] pins = new byte[2][];
    private final long folders;

    /** Call it at the crash. */
    public SealGraft(Path folder) throws IOException {
        data = Files.exists(folder.resolve("seal")) ? DataFolder.existing(folder) : null;
        folders = data == null ? 0 : Seal.folders(data);
        for (int pin = 0; data != null && pin < pins.length; pin++) {
            pinned[pin] = Seal.pinned(data, data.sealFile(), pin);
            pins[pin] = read(data.sealPin(pin));
        }
    }

    /**
     * Call it once the copy is in the folder's place. A power loss may keep an unsynced change of a pin or drop it, so the
     * seal holds only if its pin had none.
     */
    public void graft(boolean rebooted) throws IOException {
        SealText text = data == null ? null : SealText.parse(read(data.sealFile()));
        if (text == null
                || text.pinned() != pinned[text.pin()]
                || !Arrays.equals(pins[text.pin()], read(data.sealPin(text.pin())))) {
            return;
        }
        SealText grafted = new SealText(
                text.state(),
                text.pin(),
                Seal.pinned(data, data.sealFile(), text.pin()),
                text.folders() == folders && Files.exists(data.log()) ? Seal.folders(data) : text.folders(),
                rebooted ? text.boot() + 1 : text.boot(),
                text.syncedIndex());
        Files.write(data.sealFile(), grafted.bytes());
    }

    /** What the file says, which a start has checked. */
    public static boolean saysSealed(Path folder) throws IOException {
        // The replica may be writing it, and a read that overlaps that fails the checksum.
        for (int attempt = 0; attempt < 3; attempt++) {
            SealText text = SealText.parse(read(folder.resolve("seal")));
            if (text != null) {
                return text.state() != SealText.State.NONE;
            }
        }
        return false;
    }

    private static byte[] read(Path file) throws IOException {
        return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    }
}
