package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.plan.Scala;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.Job;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SerializableTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expression;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.execution.datasources.FileFormat;
import org.apache.spark.sql.execution.datasources.OutputWriterFactory;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;
import org.jspecify.annotations.Nullable;
import scala.Function1;
import scala.Option;
import scala.collection.Iterator;
import scala.collection.immutable.Map;
import scala.collection.immutable.Seq;

/** Has Iceberg's readers make the rows of a scan of {@link SnapshotFiles}. */
public final class IcebergFormat implements FileFormat {
    public final Schema columns;

    /** The readers skip the row groups that it rules out. */
    public final Expression filter;

    public final boolean caseSensitive;
    private final String name;
    private final TableMetadata table;
    private final PartitionReaderFactory readers;
    private final boolean copied;

    IcebergFormat(
            String name,
            TableMetadata table,
            Schema columns,
            Expression filter,
            boolean caseSensitive,
            PartitionReaderFactory readers,
            boolean copied) {
        this.name = name;
        this.table = table;
        this.columns = columns;
        this.filter = filter;
        this.caseSensitive = caseSensitive;
        this.readers = readers;
        this.copied = copied;
    }

    /** The readers open files through their table, so they get a copy whose files are those of this scan's file system. */
    @Override
    public Function1<PartitionedFile, Iterator<InternalRow>> buildReaderWithPartitionValues(
            SparkSession session,
            StructType all,
            StructType partitions,
            StructType required,
            Seq<Filter> filters,
            Map<String, String> options,
            Configuration conf) {
        var io = new ScanFileIO(
                session.sparkContext()
                        .broadcast(new SerializableConfiguration(conf), Scala.tag(SerializableConfiguration.class)),
                copied);
        return new SplitReader(
                SerializableTable.copyOf(new BaseTable(new StaticTableOperations(table, io), name)),
                columns,
                caseSensitive,
                readers,
                required,
                options.get(FileFormat.OPTION_RETURNING_BATCH()).contains("true"));
    }

    @Override
    public boolean supportBatch(SparkSession session, StructType schema) {
        return SplitReader.isColumnar(readers);
    }

    @Override
    public boolean isSplitable(SparkSession session, Map<String, String> options, Path file) {
        return true;
    }

    @Override
    public Option<StructType> inferSchema(SparkSession session, Map<String, String> options, Seq<FileStatus> files) {
        return Option.empty();
    }

    @Override
    public OutputWriterFactory prepareWrite(
            SparkSession session, Job job, Map<String, String> options, StructType schema) {
        throw new UnsupportedOperationException("It only reads.");
    }

    /** Two scans differ by their {@link SnapshotFiles}. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof IcebergFormat;
    }

    @Override
    public int hashCode() {
        return IcebergFormat.class.hashCode();
    }

    @Override
    public String toString() {
        return "Iceberg " + name;
    }
}
