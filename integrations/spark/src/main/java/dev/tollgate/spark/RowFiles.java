package dev.tollgate.spark;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import net.jpountz.lz4.LZ4BlockInputStream;
import net.jpountz.lz4.LZ4BlockOutputStream;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.TaskCompletionListener;
import org.jspecify.annotations.Nullable;

/** Rows between two steps of a query. A file has checksums and an end mark, so damage fails the query. */
final class RowFiles {
    private static final int END = -1;
    private static final int BUFFER_BYTES = 4096;

    private RowFiles() {}

    /** Returns the file's length. */
    static long write(Iterator<InternalRow> rows, StructType schema, Path file) throws IOException {
        Files.createDirectories(file.getParent());
        UnsafeProjection toUnsafe = UnsafeProjection.create(schema);
        byte[] buffer = new byte[BUFFER_BYTES];
        try (DataOutputStream out =
                new DataOutputStream(new LZ4BlockOutputStream(new BufferedOutputStream(Files.newOutputStream(file))))) {
            while (rows.hasNext()) {
                InternalRow row = rows.next();
                UnsafeRow unsafe = row instanceof UnsafeRow already ? already : toUnsafe.apply(row);
                out.writeInt(unsafe.getSizeInBytes());
                unsafe.writeToStream(out, buffer);
            }
            out.writeInt(END);
        }
        return Files.size(file);
    }

    /** The rows of several files, in order. */
    static final class Reader implements Iterator<InternalRow>, AutoCloseable {
        private final Iterator<String> files;
        private final int columns;
        private @Nullable DataInputStream in;
        private @Nullable UnsafeRow next;

        Reader(List<String> files, int columns) {
            this.files = files.iterator();
            this.columns = columns;
        }

        @Override
        public boolean hasNext() {
            try {
                while (next == null && (in != null || files.hasNext())) {
                    if (in == null) {
                        in = new DataInputStream(new LZ4BlockInputStream(
                                new BufferedInputStream(Files.newInputStream(Path.of(files.next())))));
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

        private void advance(DataInputStream from) throws IOException {
            int size = from.readInt();
            if (size == END) {
                close();
                return;
            }
            byte[] bytes = new byte[size];
            from.readFully(bytes);
            next = new UnsafeRow(columns);
            next.pointTo(bytes, size);
        }
    }

    /** A partition for each file. */
    static RDD<InternalRow> rdd(SparkContext context, List<String> files, int columns) {
        return new JavaSparkContext(context)
                .parallelize(files, Math.max(1, files.size()))
                .<InternalRow>mapPartitions(names -> {
                    List<String> own = new ArrayList<>();
                    names.forEachRemaining(own::add);
                    Reader rows = new Reader(own, columns);
                    TaskContext.get().addTaskCompletionListener((TaskCompletionListener) task -> rows.close());
                    return rows;
                })
                .rdd();
    }
}
