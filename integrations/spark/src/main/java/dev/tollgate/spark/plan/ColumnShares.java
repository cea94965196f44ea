package dev.tollgate.spark.plan;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.parquet.HadoopReadOptions;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Estimates what a scan reads of its Parquet files, from the columns' sizes in the largest of them. */
public final class ColumnShares {
    private static final Logger LOG = LoggerFactory.getLogger(ColumnShares.class);

    /** A file's footer, which is read twice, and what is read ahead at its start. */
    private static final long FOOTER_BYTES = 8 << 10;

    private static final int FILES_KEPT = 10_000;

    private final Configuration conf;
    private final Map<String, Map<String, Long>> columnBytesByFile = new ConcurrentHashMap<>();

    public ColumnShares(Configuration conf) {
        this.conf = conf;
    }

    /** For another format, all the bytes. */
    public long bytesRead(Shard shard) {
        TableSource source = shard.scan().source();
        if (source != null) {
            long dataBytes = shard.bytes() - shard.deleteBytes();
            return (long) (source.columnShare() * dataBytes) + shard.deleteBytes() + FOOTER_BYTES * shard.fileCount();
        }
        if (!(shard.scan().step.relation().fileFormat() instanceof ParquetFileFormat)) {
            return shard.bytes();
        }
        FileStatus largest = Collections.max(shard.files(), Comparator.comparingLong(Scan.File::bytes))
                .status()
                .fileStatus();
        if (columnBytesByFile.size() > FILES_KEPT) {
            columnBytesByFile.clear();
        }
        Map<String, Long> columns = columnBytesByFile.computeIfAbsent(
                largest.getPath() + " " + largest.getModificationTime(), key -> columnBytes(largest));
        Set<String> wanted = Stream.of(shard.scan().step.requiredSchema().fieldNames())
                .map(name -> name.toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
        double share = columns.isEmpty() || !columns.keySet().containsAll(wanted)
                ? 1
                : wanted.stream().mapToDouble(columns::get).sum() / largest.getLen();
        return (long) (share * shard.bytes()) + FOOTER_BYTES * shard.files().size();
    }

    private Map<String, Long> columnBytes(FileStatus file) {
        Map<String, Long> bytes = new HashMap<>();
        try (ParquetFileReader reader = ParquetFileReader.open(
                HadoopInputFile.fromStatus(file, conf),
                HadoopReadOptions.builder(conf).build())) {
            for (BlockMetaData rowGroup : reader.getRowGroups()) {
                for (ColumnChunkMetaData chunk : rowGroup.getColumns()) {
                    bytes.merge(chunk.getPath().toArray()[0].toLowerCase(Locale.ROOT), chunk.getTotalSize(), Long::sum);
                }
            }
        } catch (IOException | RuntimeException fault) {
            LOG.warn("Counting all of {}, whose footer cannot be read: {}", file.getPath(), fault.toString());
        }
        return bytes;
    }
}
