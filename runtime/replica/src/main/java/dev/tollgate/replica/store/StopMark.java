package dev.tollgate.replica.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import org.slf4j.LoggerFactory;

/**
 * A new owner, mode or label changes the times that a {@link Seal} rests on, as writing a copy back does. So a replica that
 * stops leaves a file that names its seal and its own birth time, and every start deletes that. A copy can bring the file
 * back, but not its birth time. While it is there, no replica has run since, so there is nothing to have rolled back.
 */
final class StopMark {
    private static final FileTime UNKNOWN = FileTime.fromMillis(0);

    private StopMark() {}

    static void leave(DataFolder data, SealText last) {
        try {
            // Where birth times are not kept, Java gives zero or the time of the last write, which a copy can set.
            Path mark = Files.setLastModifiedTime(Files.createFile(data.stopMark()), UNKNOWN);
            FileTime born = birthOf(mark);
            if (!born.equals(UNKNOWN)) {
                Files.setLastModifiedTime(Files.write(mark, text(born, last)), UNKNOWN);
            }
        } catch (IOException fault) {
            LoggerFactory.getLogger(StopMark.class)
                    .warn("{}. A change of owner or mode would now unseal the folder.", fault.toString());
        }
    }

    static boolean vouchesFor(DataFolder data, SealText found) throws IOException {
        try {
            return Arrays.equals(Files.readAllBytes(data.stopMark()), text(birthOf(data.stopMark()), found));
        } catch (NoSuchFileException notStopped) {
            return false;
        }
    }

    static void remove(DataFolder data) throws IOException {
        if (Files.exists(data.stopMark())) {
            data.remove(data.stopMark());
        }
    }

    private static FileTime birthOf(Path file) throws IOException {
        return (FileTime) Files.getAttribute(file, "creationTime");
    }

    private static byte[] text(FileTime born, SealText seal) {
        return (born + " " + new String(seal.bytes(), US_ASCII)).getBytes(US_ASCII);
    }
}
