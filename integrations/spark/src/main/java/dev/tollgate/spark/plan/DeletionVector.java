package dev.tollgate.spark.plan;

import dev.tollgate.spark.PlacementException;
import java.util.Optional;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.execution.datasources.FileFormat;
import org.apache.spark.sql.execution.datasources.FileStatusWithMetadata;
import scala.Option;

/**
 * Part of a file that says which rows of a Delta table's data file are deleted. A task opens it beside the data file, though no
 * listing has it, and it may lie in another folder.
 */
public record DeletionVector(Path file, Folder folder, long bytes) {
    private static final String FORMAT = "org.apache.spark.sql.delta.DeltaParquetFileFormat";
    private static final String DESCRIPTOR = "org.apache.spark.sql.delta.actions.DeletionVectorDescriptor";
    private static final String ENCODED_DESCRIPTOR = "row_index_filter_id_encoded";

    /** None if the reader opens no such file. Delta is not on every class path. */
    static Optional<DeletionVector> of(FileStatusWithMetadata data, FileFormat format, Folders folders) {
        Option<Object> encoded = data.metadata().get(ENCODED_DESCRIPTOR);
        if (encoded.isEmpty() || !format.getClass().getName().equals(FORMAT)) {
            return Optional.empty();
        }
        try {
            Class<?> type = Class.forName(DESCRIPTOR, true, format.getClass().getClassLoader());
            Object vector = MethodUtils.invokeStaticMethod(type, "deserializeFromBase64", encoded.get());
            Option<?> table = (Option<?>) MethodUtils.invokeMethod(format, "tablePath");
            if (table.isEmpty()
                    || (Boolean) MethodUtils.invokeMethod(vector, "isInline")
                    || (Boolean) MethodUtils.invokeMethod(vector, "isEmpty")) {
                return Optional.empty();
            }
            Path file = (Path) MethodUtils.invokeMethod(vector, "absolutePath", new Path((String) table.get()));
            return Optional.of(new DeletionVector(
                    file, folders.of(file), (Integer) MethodUtils.invokeMethod(vector, "sizeInBytes")));
        } catch (ReflectiveOperationException unknown) {
            throw new PlacementException(
                    "Tollgate cannot find the deletion vector of " + data.getPath() + ".", unknown);
        }
    }
}
