package dev.tollgate.spark.relay;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.bytes.ByteBufferAllocator;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.ParquetFileRange;
import org.apache.parquet.io.SeekableInputStream;
import org.apache.parquet.schema.MessageType;

/**
 * A file that serves Parquet's reader its metadata, and only notes which data it asks for. Parquet has no call that lists a
 * row group's pages, but it names them all in one vectored read.
 */
record ParquetDryRun(SplitBytes bytes) implements InputFile {
    /** Ends the read of a row group. */
    private static final class Asked extends IOException {
        private static final long serialVersionUID = 1;

        final transient List<ParquetFileRange> ranges;

        Asked(List<ParquetFileRange> ranges) {
            this.ranges = ranges;
        }
    }

    List<Span> spansRead(ParquetReadOptions options, MessageType columns) throws IOException {
        List<Span> spans = new ArrayList<>();
        try (ParquetFileReader reader = ParquetFileReader.open(this, options)) {
            reader.setRequestedSchema(columns);
            for (int group = 0; group < reader.getRowGroups().size(); group++) {
                try {
                    reader.readFilteredRowGroup(group);
                } catch (Asked asked) {
                    asked.ranges.forEach(range -> spans.add(Span.of(range.getOffset(), range.getLength())));
                }
            }
        }
        return spans;
    }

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

            @Override
            public boolean readVectoredAvailable(ByteBufferAllocator allocator) {
                return true;
            }

            @Override
            public void readVectored(List<ParquetFileRange> ranges, ByteBufferAllocator allocator) throws IOException {
                throw new Asked(ranges);
            }
        };
    }
}
