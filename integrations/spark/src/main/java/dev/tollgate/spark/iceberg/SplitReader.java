package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.plan.Scala;
import java.io.Closeable;
import java.io.IOException;
import java.io.Serializable;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.apache.commons.lang3.function.Failable;
import org.apache.iceberg.BaseScanTaskGroup;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.ScanTaskGroup;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.common.DynConstructors;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.types.Types;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.types.StructType;
import scala.collection.AbstractIterator;
import scala.collection.Iterator;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.AbstractFunction1;

/** Reads one split of a data file with Iceberg's own reader, which applies its delete files and the table's schema. */
final class SplitReader extends AbstractFunction1<PartitionedFile, Iterator<InternalRow>> implements Serializable {
    private static final long serialVersionUID = 1;

    /** Iceberg's readers take no other class of partition. */
    private static final DynConstructors.Ctor<InputPartition> PARTITION = DynConstructors.builder()
            .loader(Table.class.getClassLoader())
            .hiddenImpl(
                    "org.apache.iceberg.spark.source.SparkInputPartition",
                    Types.StructType.class,
                    ScanTaskGroup.class,
                    Broadcast.class,
                    String.class,
                    String.class,
                    boolean.class,
                    String[].class,
                    boolean.class)
            .build();

    private record Split(
            DataFile file,
            List<DeleteFile> deletes,
            Schema schema,
            PartitionSpec spec,
            Expression residual,
            long start,
            long length)
            implements FileScanTask {
        @Override
        public Iterable<FileScanTask> split(long bytes) {
            return List.of(this);
        }
    }

    /** A table that came with the task, in the form that a partition holds. */
    private static final class TableAtHand extends Broadcast<Table> {
        private static final long serialVersionUID = 1;
        private final Table table;

        TableAtHand(Table table) {
            super(-1, Scala.tag(Table.class));
            this.table = table;
        }

        @Override
        public Table getValue() {
            return table;
        }

        @Override
        public void doUnpersist(boolean blocking) {}

        @Override
        public void doDestroy(boolean blocking) {}
    }

    /** Spark closes it when it goes on to the next split, or the task ends. */
    private static final class Rows<T> extends AbstractIterator<Object> implements Closeable {
        private final PartitionReader<T> reader;
        private final Function<T, Iterator<?>> unpack;
        private Iterator<?> current = CollectionConverters.asScala(Collections.emptyIterator());
        private boolean ended;

        Rows(PartitionReader<T> reader, Function<T, Iterator<?>> unpack) {
            this.reader = reader;
            this.unpack = unpack;
        }

        @Override
        public boolean hasNext() {
            while (!ended && !current.hasNext()) {
                ended = !Failable.getAsBoolean(reader::next);
                current = ended ? current : unpack.apply(reader.get());
            }
            return !ended;
        }

        @Override
        public Object next() {
            hasNext();
            return current.next();
        }

        @Override
        public void close() throws IOException {
            reader.close();
        }
    }

    private final Table table;
    private final String columns;
    private final boolean caseSensitive;
    private final PartitionReaderFactory readers;
    private final StructType schema;
    private final boolean givesBatches;

    SplitReader(
            Table table,
            Schema columns,
            boolean caseSensitive,
            PartitionReaderFactory readers,
            StructType schema,
            boolean givesBatches) {
        this.table = table;
        this.columns = SchemaParser.toJson(columns);
        this.caseSensitive = caseSensitive;
        this.readers = readers;
        this.schema = schema;
        this.givesBatches = givesBatches;
    }

    /** Iceberg has a factory for each answer, which does not look at the partition. */
    static boolean isColumnar(PartitionReaderFactory readers) {
        return readers.supportColumnarReads(new InputPartition() {});
    }

    /** A columnar scan of Spark's passes batches for rows. Any other expects its unsafe rows. */
    @Override
    @SuppressWarnings("unchecked")
    public Iterator<InternalRow> apply(PartitionedFile split) {
        return (Iterator<InternalRow>) open(partition(split));
    }

    private Iterator<?> open(InputPartition partition) {
        if (givesBatches) {
            return new Rows<>(readers.createColumnarReader(partition), Iterator::single);
        }
        UnsafeProjection unsafe = UnsafeProjection.create(schema);
        return isColumnar(readers)
                ? new Rows<>(
                        readers.createColumnarReader(partition),
                        batch -> CollectionConverters.asScala(batch.rowIterator())
                                .map(row -> unsafe.apply(row)))
                : new Rows<>(readers.createReader(partition), row -> Iterator.single(unsafe.apply(row)));
    }

    /**
     * One delete file can serve many splits, so the executor may cache it. But Iceberg caches equality deletes in the column
     * order of the first scan that read them, and a later scan would then delete other rows.
     */
    private InputPartition partition(PartitionedFile split) {
        FileScanTask task = SnapshotFiles.taskOf(split);
        Split own = new Split(
                task.file(),
                task.deletes(),
                task.schema(),
                task.spec(),
                task.residual(),
                split.start(),
                split.length());
        return PARTITION.newInstance(
                Types.StructType.of(),
                new BaseScanTaskGroup<>(List.of(own)),
                new TableAtHand(table),
                null,
                columns,
                caseSensitive,
                new String[0],
                task.deletes().stream().noneMatch(file -> file.content() == FileContent.EQUALITY_DELETES));
    }
}
