package dev.tollgate.spark.relay;

import dev.tollgate.spark.iceberg.IcebergFormat;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.datasources.FileFormat;
import org.apache.spark.sql.execution.datasources.TextBasedFileFormat;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;

/** Foresees which bytes Spark's reader will take of a split. A wrong forecast costs time and bytes, and changes no row. */
interface ReadPattern extends Serializable {
    static ReadPattern of(FileSourceScanExec scan) {
        FileFormat format = scan.relation().fileFormat();
        if (format instanceof ParquetFileFormat) {
            return ParquetPattern.of(scan);
        }
        if (format instanceof IcebergFormat iceberg) {
            return IcebergPattern.of(iceberg);
        }
        return format instanceof TextBasedFileFormat ? Simple.WHOLE_SPLIT : Simple.UNKNOWN;
    }

    /** How much of the file's end the reader takes first. */
    int tailBytes();

    /** It may fetch metadata into {@code bytes}, and wait for it. */
    List<Span> data(SplitBytes bytes, Span split) throws IOException;

    /** Those that need no look at the file. */
    enum Simple implements ReadPattern {
        WHOLE_SPLIT,
        UNKNOWN;

        /** A split's last line ends in the next split. */
        private static final int LAST_LINE_BYTES = 4 << 10;

        @Override
        public int tailBytes() {
            return 0;
        }

        @Override
        public List<Span> data(SplitBytes bytes, Span split) {
            return this == UNKNOWN ? List.of() : List.of(new Span(split.from(), split.to() + LAST_LINE_BYTES));
        }
    }
}
