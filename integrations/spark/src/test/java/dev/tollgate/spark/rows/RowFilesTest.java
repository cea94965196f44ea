package dev.tollgate.spark.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowFilesTest {
    private static final List<List<Long>> PARTITIONS = List.of(
            List.of(),
            List.of(1L, 2L),
            List.of(),
            LongStream.range(0, 20_000).boxed().toList(),
            List.of(3L));

    private Path file;
    private List<RowFiles.Segment> segments;

    @BeforeEach
    void write(@TempDir Path folder) throws IOException {
        file = folder.resolve("rows");
        var partitions = PARTITIONS.stream()
                .map(ids -> ids.stream()
                        .<InternalRow>map(id -> new GenericInternalRow(new Object[] {id}))
                        .iterator())
                .iterator();
        segments = RowFiles.segments(
                file, RowFiles.write(partitions, new StructType().add("id", DataTypes.LongType), file));
    }

    @Test
    void eachPartitionComesBackByItself() {
        assertThat(segments.stream().map(segment -> read(List.of(segment)))).isEqualTo(PARTITIONS);
        assertThat(read(segments))
                .isEqualTo(PARTITIONS.stream().flatMap(List::stream).toList());
    }

    @Test
    void aFileThatEndsBetweenPartitionsIsAnError() throws IOException {
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int)
                segments.get(4).offset()));
        assertThatThrownBy(() -> read(segments)).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void aDamagedBlockGivesNoneOfItsRows() throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[(int) segments.get(3).offset() + 1000] ^= 1;
        Files.write(file, bytes);

        try (RowFiles.Reader rows = new RowFiles.Reader(List.of(segments.get(3)), 1)) {
            assertThatThrownBy(rows::hasNext).isInstanceOf(UncheckedIOException.class);
        }
    }

    private static List<Long> read(List<RowFiles.Segment> segments) {
        List<Long> ids = new ArrayList<>();
        try (RowFiles.Reader rows = new RowFiles.Reader(segments, 1)) {
            rows.forEachRemaining(row -> ids.add(row.getLong(0)));
        }
        return ids;
    }
}
