package dev.tollgate.replica.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;

/**
 * The evidence that a folder holds all that its replica has acknowledged. A replica seals its folder once it has caught
 * up. The seal names the folder's inodes, so it does not hold for a copy in a new folder.
 */
public final class Seal {
    private Seal() {}

    public static boolean holds(DataFolder data) throws IOException {
        try {
            return !Files.exists(data.backupMark())
                    && Arrays.equals(Files.readAllBytes(data.sealFile()), inodes(data, data.sealFile()));
        } catch (NoSuchFileException missing) {
            return false;
        }
    }

    public static void affix(DataFolder data) throws IOException {
        Folders.replace(data.sealFile(), draft -> Files.write(draft, inodes(data, Files.createFile(draft))));
        data.remove(data.backupMark());
    }

    /** It leaves an empty file, since a folder with none is taken for an earlier release's. */
    public static void remove(DataFolder data) throws IOException {
        Folders.replace(data.sealFile(), Files::createFile);
    }

    /** Earlier releases kept no seal, and took any used folder without a mark for sound. So it is, once. */
    static void begin(DataFolder data) throws IOException {
        if (Files.exists(data.sealFile())) {
            return;
        }
        if (Files.exists(data.log()) && !Files.exists(data.backupMark())) {
            affix(data);
        } else {
            remove(data);
        }
    }

    /** Several, since a copy that takes the place of a deleted folder may get some of its numbers. */
    private static byte[] inodes(DataFolder data, Path seal) throws IOException {
        StringJoiner numbers = new StringJoiner(" ", "", "\n");
        for (Path path : List.of(seal, data.identityFile(), data.raft(), data.group(), data.log())) {
            numbers.add(Files.getAttribute(path, "unix:ino").toString());
        }
        return numbers.toString().getBytes(US_ASCII);
    }
}
