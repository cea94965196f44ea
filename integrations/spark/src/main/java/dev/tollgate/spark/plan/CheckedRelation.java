package dev.tollgate.spark.plan;

import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.fs.Path;
import org.apache.spark.paths.SparkPath;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.catalog.BucketSpec;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.FileFormat;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.types.StructType;
import scala.Option;
import scala.collection.immutable.Map;
import scala.runtime.BoxedUnit;

/** A table whose {@code inputFiles} is refused where a scan of it would be. Spark answers that call with no plan and no job. */
@SuppressWarnings("serial") // Like Spark's own, it holds a session, and stays on the driver.
public final class CheckedRelation extends HadoopFsRelation {
    private final Option<TableIdentifier> table;
    private final Folders folders;

    private CheckedRelation(HadoopFsRelation plain, Option<TableIdentifier> table, Folders folders) {
        super(
                plain.location(),
                plain.partitionSchema(),
                plain.dataSchema(),
                plain.bucketSpec(),
                plain.fileFormat(),
                plain.options(),
                plain.sparkSession());
        this.table = table;
        this.folders = folders;
    }

    /** It changes the plan in place, since Spark drops a rule's result if that equals its input. A source's own subclass stays. */
    public static void putIn(LogicalPlan analyzed, Folders folders) {
        analyzed.foreachWithSubqueries(step -> {
            if (step instanceof LogicalRelation source && source.relation().getClass() == HadoopFsRelation.class) {
                CheckedRelation checked = new CheckedRelation(
                        (HadoopFsRelation) source.relation(),
                        source.catalogTable().map(CatalogTable::identifier),
                        folders);
                Failable.run(() -> FieldUtils.writeField(source, "relation", checked, true));
            }
            return BoxedUnit.UNIT;
        });
    }

    @Override
    public String[] inputFiles() {
        String[] urls = super.inputFiles();
        List<Path> files = Stream.of(urls)
                .map(url -> SparkPath.fromUrlString(url).toPath())
                .toList();
        new Listing(this, table, folders).check(files);
        return urls;
    }

    /** Spark makes one when it prunes partitions or nested columns. */
    @Override
    public HadoopFsRelation copy(
            FileIndex location,
            StructType partitionSchema,
            StructType dataSchema,
            Option<BucketSpec> buckets,
            FileFormat format,
            Map<String, String> options,
            SparkSession session) {
        return new CheckedRelation(
                super.copy(location, partitionSchema, dataSchema, buckets, format, options, session), table, folders);
    }
}
