package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;

/** Checks the files of Ratis's log. */
public final class LogSegments {
    private static final Pattern CLOSED = Pattern.compile("log_(\\d+)-(\\d+)");

    private LogSegments() {}

    /** Both kinds of segment are named by it. */
    public static long firstIndex(Path segment) {
        return Long.parseLong(segment.getFileName().toString().replaceFirst("log_(?:inprogress_)?([0-9]+).*", "$1"));
    }

    /** The open segment is left out, since its end may be torn by a write under way. */
    static void verify(Path folder) throws IOException {
        for (Path file : Folders.list(folder)) {
            Matcher name = CLOSED.matcher(file.getFileName().toString());
            if (name.matches()) {
                verify(file, Long.parseLong(name.group(2)) - Long.parseLong(name.group(1)) + 1);
            }
        }
    }

    private static void verify(Path file, long expectedEntries) throws DamagedFileException {
        long entries;
        try {
            entries = LogSegment.readSegmentFile(
                    file.toFile(),
                    LogSegmentPath.matchLogSegment(file).getStartEnd(),
                    SizeInBytes.valueOf(file.toFile().length()),
                    CorruptionPolicy.EXCEPTION,
                    null,
                    entry -> {});
        } catch (IOException | IllegalStateException fault) {
            throw new DamagedFileException(file, fault);
        }
        if (entries != expectedEntries) {
            throw new DamagedFileException(file, "it has only " + entries + " records");
        }
    }
}
