package dev.tollgate.spark.plan;

import java.util.List;
import org.apache.hadoop.fs.FileStatus;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.FileStatusWithMetadata;

/**
 * The files of one snapshot of a table, as its own metadata states them. Nothing is listed, so no folder need be in the
 * driver's sight. A file never changes once a snapshot names it, so its name and length are its version at every site.
 */
public interface TableSource extends FileIndex {
    /** Those in which plain Spark would read the files. */
    List<FilePartition> plainPartitions();

    /** The files that say which of that one's rows are deleted. They may be at other sites. */
    List<FileStatus> deleteFiles(FileStatusWithMetadata file);

    /** An estimate of the part of a file's bytes that the scan's columns take. */
    double columnShare();
}
