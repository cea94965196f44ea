package dev.tollgate.replica.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.util.SizeInBytes;

/**
 * One file of Ratis's log, as its name describes it.
 *
 * @param last {@link #OPEN} while it is being written
 */
public record Segment(Path file, long first, long last) {
    private static final long OPEN = Long.MAX_VALUE;
    private static final int CHECKSUM_BYTES = 4;
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_)?(\\d{1,18})(?:-(\\d{1,18}))?");

    /** In the order of the log. */
    public static List<Segment> in(Path folder) throws IOException {
        List<Segment> segments = new ArrayList<>();
        for (Path file : Folders.list(folder)) {
            Matcher name = NAME.matcher(file.getFileName().toString());
            if (name.matches()) {
                long last = name.group(2) == null ? OPEN : Long.parseLong(name.group(2));
                segments.add(new Segment(file, Long.parseLong(name.group(1)), last));
            }
        }
        segments.sort(Comparator.comparingLong(Segment::first));
        return segments;
    }

    public boolean isOpen() {
        return last == OPEN;
    }

    /** Reads all of a closed one. The end of an open one may be torn by a write under way, so it passes. */
    public void verify() throws IOException {
        long entries = isOpen() ? 0 : read(entry -> {});
        if (!isOpen() && entries != last - first + 1) {
            throw new DamagedFileException(file, "it has only " + entries + " records");
        }
    }

    /** Checks an open one, even while it is written, up to an entry that was synced before this call. */
    void verifyThrough(long syncedIndex) throws IOException {
        long end = Math.max(first - 1, lastSound().index());
        if (end < syncedIndex) {
            throw new DamagedFileException(file, "it ends at entry " + end + ", and was synced up to " + syncedIndex);
        }
    }

    /** The last entry before any bad record, or {@link Position#NONE}. */
    Position lastSound() throws IOException {
        AtomicReference<Position> end = new AtomicReference<>(Position.NONE);
        readSound(entry -> end.set(new Position(entry.getTerm(), entry.getIndex())));
        return requireNonNull(end.get());
    }

    /** Reads the entries before any bad record. */
    public void readSound(Consumer<LogEntryProto> reader) throws IOException {
        try {
            read(reader);
        } catch (DamagedFileException badRecord) {
            // Ratis ends the log there.
        }
    }

    /** What Ratis will keep of an open segment, and whether anything but padding follows that. */
    record Tail(long lastIndex, boolean torn) {}

    /** Nothing may be writing it. */
    Tail tail() throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        AtomicLong last = new AtomicLong(first - 1);
        AtomicLong used = new AtomicLong(SegmentedRaftLogFormat.getHeaderLength());
        try {
            read(entry -> {
                last.set(entry.getIndex());
                used.addAndGet(CodedOutputStream.computeMessageSizeNoTag(entry) + CHECKSUM_BYTES);
            });
        } catch (DamagedFileException badRecord) {
            return new Tail(last.get(), true);
        }
        // Ratis passes over a record whose length reaches beyond the file.
        return new Tail(
                last.get(), IntStream.range(used.intValue(), bytes.length).anyMatch(at -> bytes[at] != 0));
    }

    private long read(Consumer<LogEntryProto> reader) throws IOException {
        if (Files.size(file) == 0) {
            // Ratis would delete an open one as it read its name.
            return 0;
        }
        try {
            return LogSegment.readSegmentFile(
                    file.toFile(),
                    LogSegmentPath.matchLogSegment(file).getStartEnd(),
                    SizeInBytes.valueOf(file.toFile().length()),
                    CorruptionPolicy.EXCEPTION,
                    null,
                    reader);
        } catch (FileSystemException | ClosedByInterruptException unread) {
            throw unread;
        } catch (IOException | RuntimeException fault) {
            throw new DamagedFileException(file, fault);
        }
    }
}
