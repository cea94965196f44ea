package dev.tollgate.analysis.querylog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Sorts more rows than memory holds. Its files are unlinked as they are opened, so no exit leaves them behind. */
final class SortedRows implements Closeable {
    private static final int BUFFER = 1 << 16;
    private static final int ROW_OVERHEAD_BYTES = 160;

    /** A query as JSON, when it came, and where in the logs it stands. */
    record Row(String id, long atNanos, int file, long line, double runsS, double waitedS, byte[] query) {
        void writeTo(DataOutputStream out) throws IOException {
            out.writeUTF(id);
            out.writeLong(atNanos);
            out.writeInt(file);
            out.writeLong(line);
            out.writeDouble(runsS);
            out.writeDouble(waitedS);
            out.writeInt(query.length);
            out.write(query);
        }

        static Row readFrom(DataInputStream in) throws IOException {
            return new Row(
                    in.readUTF(),
                    in.readLong(),
                    in.readInt(),
                    in.readLong(),
                    in.readDouble(),
                    in.readDouble(),
                    in.readNBytes(in.readInt()));
        }
    }

    /** Rows in order, and null at the end. */
    interface Source {
        @Nullable
        Row next() throws IOException;
    }

    private record Run(FileChannel file, int rows) {}

    private record Head(Row row, int run, Source rest) {}

    private final Comparator<Row> order;
    private final Path folder;
    private final long memoryBytes;
    private final List<Run> runs = new ArrayList<>();
    private final List<Row> held = new ArrayList<>();
    private long heldBytes;

    SortedRows(Comparator<Row> order, Path folder, long memoryBytes) {
        this.order = order;
        this.folder = folder;
        this.memoryBytes = memoryBytes;
    }

    void add(Row row) throws IOException {
        held.add(row);
        heldBytes += ROW_OVERHEAD_BYTES + row.id().length() + row.query().length;
        if (heldBytes > memoryBytes) {
            spill();
        }
    }

    /** Equal rows come in the order in which they were added. */
    Source sorted() throws IOException {
        List<Source> sources = new ArrayList<>();
        for (Run run : runs) {
            sources.add(read(run));
        }
        held.sort(order);
        Iterator<Row> last = held.iterator();
        sources.add(() -> last.hasNext() ? last.next() : null);
        PriorityQueue<Head> heads =
                new PriorityQueue<>(Comparator.comparing(Head::row, order).thenComparingInt(Head::run));
        for (int run = 0; run < sources.size(); run++) {
            advance(heads, run, sources.get(run));
        }
        return () -> {
            Head first = heads.poll();
            if (first == null) {
                return null;
            }
            advance(heads, first.run(), first.rest());
            return first.row();
        };
    }

    /** Of rows that are sorted by time. The first arrives at 0, and each keeps its date. */
    void writeTrace(OutputStream out) throws IOException {
        Source sorted = sorted();
        Row first = sorted.next();
        for (Row row = first; first != null && row != null; row = sorted.next()) {
            String times = "{\"at_s\":" + seconds(row.atNanos() - first.atNanos()) + ",\"runs_s\":" + row.runsS()
                    + (row.waitedS() > 0 ? ",\"waited_s\":" + row.waitedS() : "");
            Instant time = Instant.EPOCH.plusNanos(row.atNanos()).truncatedTo(ChronoUnit.MILLIS);
            out.write((times + ",\"time\":\"" + time + "\",\"query\":").getBytes(US_ASCII));
            out.write(row.query());
            out.write('}');
            out.write('\n');
        }
    }

    static double seconds(long nanos) {
        return Duration.ofNanos(nanos).toMillis() / 1e3;
    }

    @Override
    public void close() throws IOException {
        held.clear();
        for (Run run : runs) {
            run.file().close();
        }
    }

    private void spill() throws IOException {
        FileChannel file = FileChannel.open(
                Files.createTempFile(folder, ".tollgate-import", ""),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        runs.add(new Run(file, held.size()));
        held.sort(order);
        DataOutputStream out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file), BUFFER));
        for (Row row : held) {
            row.writeTo(out);
        }
        out.flush();
        held.clear();
        heldBytes = 0;
    }

    private static Source read(Run run) throws IOException {
        DataInputStream in = new DataInputStream(
                new BufferedInputStream(Channels.newInputStream(run.file().position(0)), BUFFER));
        int[] left = {run.rows()};
        return () -> left[0]-- > 0 ? Row.readFrom(in) : null;
    }

    private static void advance(PriorityQueue<Head> heads, int run, Source source) throws IOException {
        Row row = source.next();
        if (row != null) {
            heads.add(new Head(row, run, source));
        }
    }
}
