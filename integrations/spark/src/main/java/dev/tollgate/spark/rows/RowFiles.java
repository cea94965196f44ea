package dev.tollgate.spark.rows;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.apache.commons.io.output.CountingOutputStream;
import org.apache.spark.InterruptibleIterator;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.TaskCompletionListener;
import org.apache.spark.util.Utils;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Rows between two steps of a query. A file has a segment for each partition, with checksums and an end mark, so damage
 * fails the query.
 */
public final class RowFiles {
    private static final int BLOCK_BYTES = 256 << 10;
    private static final int BUFFER_BYTES = 4096;

    /** A partition, or a piece of one. If it has no rows it has no bytes, and its file need not exist. */
    public record Segment(String file, long offset, long bytes) implements Serializable {}

    private RowFiles() {}

    /** Returns the length of each segment. */
    public static List<Long> write(Iterator<Iterator<InternalRow>> partitions, StructType schema, Path file)
            throws IOException {
        Files.createDirectories(file.getParent());
        UnsafeProjection toUnsafe = UnsafeProjection.create(schema);
        byte[] buffer = new byte[BUFFER_BYTES];
        List<Long> lengths = new ArrayList<>();
        try (var whole = new CountingOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
            while (partitions.hasNext()) {
                Iterator<InternalRow> rows = partitions.next();
                if (rows.hasNext()) {
                    DataOutputStream segment = new DataOutputStream(whole);
                    ByteArrayOutputStream block = new ByteArrayOutputStream();
                    DataOutputStream out = new DataOutputStream(block);
                    while (rows.hasNext()) {
                        InternalRow row = rows.next();
                        UnsafeRow unsafe = row instanceof UnsafeRow already ? already : toUnsafe.apply(row);
                        out.writeInt(unsafe.getSizeInBytes());
                        unsafe.writeToStream(out, buffer);
                        if (block.size() >= BLOCK_BYTES) {
                            Blocks.write(block.toByteArray(), segment);
                            block.reset();
                        }
                    }
                    if (block.size() > 0) {
                        Blocks.write(block.toByteArray(), segment);
                    }
                    Blocks.end(segment);
                }
                lengths.add(whole.resetByteCount());
            }
        }
        return lengths;
    }

    /** The segments of a file to which {@link #write} gave those lengths. */
    public static List<Segment> segments(Path file, List<Long> lengths) {
        List<Segment> segments = new ArrayList<>();
        long offset = 0;
        for (long bytes : lengths) {
            segments.add(new Segment(file.toString(), offset, bytes));
            offset += bytes;
        }
        return segments;
    }

    /** The rows of several segments, in order. */
    public static final class Reader implements Iterator<InternalRow>, AutoCloseable {
        private final Iterator<Segment> segments;
        private final int columns;
        private @Nullable DataInputStream in;
        private @Nullable ByteBuffer block;
        private @Nullable UnsafeRow next;

        public Reader(List<Segment> segments, int columns) {
            this.segments =
                    segments.stream().filter(segment -> segment.bytes() > 0).iterator();
            this.columns = columns;
        }

        @Override
        public boolean hasNext() {
            try {
                while (next == null && (in != null || segments.hasNext())) {
                    if (in == null) {
                        in = open(segments.next());
                    }
                    advance(in);
                }
                return next != null;
            } catch (IOException fault) {
                throw new UncheckedIOException(fault);
            }
        }

        @Override
        public InternalRow next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            UnsafeRow row = requireNonNull(next);
            next = null;
            return row;
        }

        @Override
        public void close() {
            try {
                if (in != null) {
                    in.close();
                }
                in = null;
            } catch (IOException fault) {
                throw new UncheckedIOException(fault);
            }
        }

        private static DataInputStream open(Segment segment) throws IOException {
            var channel = Files.newByteChannel(Path.of(segment.file())).position(segment.offset());
            return new DataInputStream(new BufferedInputStream(Channels.newInputStream(channel)));
        }

        private void advance(DataInputStream from) throws IOException {
            if (block == null || !block.hasRemaining()) {
                block = Blocks.read(from);
            }
            if (block == null) {
                close();
                return;
            }
            int size = block.getInt();
            byte[] bytes = new byte[size];
            block.get(bytes);
            next = new UnsafeRow(columns);
            next.pointTo(bytes, size);
        }
    }

    public static List<Segment> inOrder(List<List<Segment>> partitions) {
        return partitions.stream().flatMap(List::stream).toList();
    }

    /** A task that is killed stops at its next row. */
    public static RDD<InternalRow> rdd(SparkContext spark, List<List<Segment>> partitions, int columns) {
        JavaSparkContext context = new JavaSparkContext(spark);
        if (partitions.isEmpty()) {
            return context.<InternalRow>emptyRDD().rdd();
        }
        // Spark may send these with Kryo, which cannot rebuild a record.
        List<byte[]> arrays = partitions.stream()
                .map(own -> Utils.serialize(own.toArray(Segment[]::new)))
                .toList();
        return context.parallelize(arrays, arrays.size())
                .<InternalRow>flatMap(partition -> {
                    Segment[] own = Utils.deserialize(partition, Segment.class.getClassLoader());
                    Reader rows = new Reader(List.of(own), columns);
                    TaskContext task = TaskContext.get();
                    task.addTaskCompletionListener((TaskCompletionListener) done -> rows.close());
                    return CollectionConverters.asJava(
                            new InterruptibleIterator<>(task, CollectionConverters.asScala(rows)));
                })
                .rdd();
    }
}
