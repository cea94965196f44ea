package dev.tollgate.spark.relay;

import dev.tollgate.spark.iceberg.IcebergFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Binder;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.parquet.ParquetMetricsRowGroupFilter;
import org.apache.iceberg.shaded.org.apache.parquet.ParquetReadOptions;
import org.apache.iceberg.shaded.org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.iceberg.shaded.org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.iceberg.shaded.org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.iceberg.shaded.org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.iceberg.shaded.org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.iceberg.shaded.org.apache.parquet.io.InputFile;
import org.apache.iceberg.shaded.org.apache.parquet.io.SeekableInputStream;
import org.apache.iceberg.shaded.org.apache.parquet.schema.MessageType;
import org.apache.iceberg.shaded.org.apache.parquet.schema.Type;
import org.apache.iceberg.types.TypeUtil;

/** Foresees Iceberg's reader of Parquet. It finds columns by their IDs, and skips whole row groups but no pages. */
record IcebergPattern(Schema columns, Expression filter, boolean caseSensitive) implements ReadPattern {
    /** For Iceberg's own copy of Parquet's classes. */
    private record Footer(SplitBytes bytes) implements InputFile {
        @Override
        public long getLength() {
            return bytes.file.file.length();
        }

        @Override
        public SeekableInputStream newStream() {
            RelayInputStream stream = new RelayInputStream(bytes, bytes::keep);
            return new DelegatingSeekableInputStream(stream) {
                @Override
                public long getPos() {
                    return stream.getPos();
                }

                @Override
                public void seek(long position) throws IOException {
                    stream.seek(position);
                }
            };
        }
    }

    static ReadPattern of(IcebergFormat format) {
        return new IcebergPattern(format.columns, format.filter, format.caseSensitive);
    }

    @Override
    public int tailBytes() {
        return ParquetPattern.TAIL_BYTES;
    }

    @Override
    public List<Span> data(SplitBytes bytes, Span split) throws IOException {
        Set<Integer> wanted = TypeUtil.getProjectedIds(columns);
        Set<Integer> filtered = Binder.boundReferences(columns.asStruct(), List.of(filter), caseSensitive);
        var statistics = new ParquetMetricsRowGroupFilter(columns, filter, caseSensitive);
        ParquetReadOptions options = ParquetReadOptions.builder(new PlainParquetConfiguration())
                .withRange(split.from(), split.to())
                .build();
        List<Span> chunks = new ArrayList<>();
        List<Span> dictionaries = new ArrayList<>();
        try (ParquetFileReader footer = ParquetFileReader.open(new Footer(bytes), options)) {
            MessageType schema = footer.getFileMetaData().getSchema();
            for (BlockMetaData group : footer.getRowGroups()) {
                for (ColumnChunkMetaData chunk :
                        statistics.shouldRead(schema, group) ? group.getColumns() : List.<ColumnChunkMetaData>of()) {
                    Type.ID id = schema.getType(chunk.getPath().toArray()).getId();
                    if (id != null && wanted.contains(id.intValue())) {
                        chunks.add(Span.of(chunk.getStartingPos(), chunk.getTotalSize()));
                        if (filtered.contains(id.intValue()) && chunk.hasDictionaryPage()) {
                            dictionaries.add(new Span(chunk.getStartingPos(), chunk.getFirstDataPageOffset()));
                        }
                    }
                }
            }
        }
        // The reader looks at every row group's dictionaries first, and data is dropped once it has passed.
        bytes.keep(bytes.fetchMissing(dictionaries));
        return chunks;
    }
}
