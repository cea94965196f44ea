package dev.tollgate.spark.relay;

import dev.tollgate.spark.plan.Scala;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.EncodingStats;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.filter2.compat.FilterCompat;
import org.apache.parquet.filter2.compat.RowGroupFilter;
import org.apache.parquet.filter2.predicate.FilterApi;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.schema.MessageType;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.datasources.DataSourceUtils;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFilters;
import org.apache.spark.sql.execution.datasources.parquet.ParquetReadSupport;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.GreaterThan;
import org.apache.spark.sql.sources.GreaterThanOrEqual;
import org.apache.spark.sql.sources.IsNotNull;
import org.apache.spark.sql.sources.LessThan;
import org.apache.spark.sql.sources.LessThanOrEqual;
import org.apache.spark.sql.types.StructType;

/**
 * Foresees a Parquet scan by a dry run of Parquet's own reader, with Spark's columns and filters. So the row groups and pages
 * that the scan will skip are not fetched.
 */
record ParquetPattern(StructType columns, List<Filter> filters, boolean caseSensitive, int inThreshold)
        implements ReadPattern {
    /** It holds the footer of a file with one row group and a few dozen columns. */
    static final int TAIL_BYTES = 8 << 10;

    private static final Set<Class<? extends Filter>> BOUNDS =
            Set.of(IsNotNull.class, LessThan.class, LessThanOrEqual.class, GreaterThan.class, GreaterThanOrEqual.class);

    static ParquetPattern of(FileSourceScanExec scan) {
        SQLConf conf = scan.relation().sparkSession().sessionState().conf();
        return new ParquetPattern(
                scan.requiredSchema(),
                conf.parquetFilterPushDown() ? List.copyOf(Scala.list(scan.pushedDownFilters())) : List.of(),
                conf.caseSensitiveAnalysis(),
                conf.parquetFilterPushDownInFilterThreshold());
    }

    @Override
    public int tailBytes() {
        return TAIL_BYTES;
    }

    @Override
    public List<Span> data(SplitBytes bytes, Span split) throws IOException {
        ParquetDryRun file = new ParquetDryRun(bytes);
        ParquetReadOptions.Builder options = ParquetReadOptions.builder(new PlainParquetConfiguration())
                .withUseHadoopVectoredIo(true)
                .withRange(split.from(), split.to());
        MessageType wanted;
        try (ParquetFileReader footer = ParquetFileReader.open(file, options.build())) {
            wanted = ParquetReadSupport.clipParquetSchema(
                    footer.getFileMetaData().getSchema(), columns, caseSensitive, false);
            FilterCompat.Filter filter = filter(footer);
            options.withRecordFilter(filter);
            List<ColumnChunkMetaData> chunks = RowGroupFilter.filterRowGroups(
                            List.of(RowGroupFilter.FilterLevel.STATISTICS), filter, footer.getRowGroups(), footer)
                    .stream()
                    .map(BlockMetaData::getColumns)
                    .flatMap(List::stream)
                    .filter(chunk -> wanted.containsPath(chunk.getPath().toArray()))
                    .toList();
            if (FilterCompat.isFilteringRequired(filter)) {
                bytes.keep(bytes.fetchMissing(
                        chunks.stream().flatMap(this::filtersRead).toList()));
            }
            options.useDictionaryFilter(chunks.stream().anyMatch(this::dictionaryMayRuleOut));
            if (chunks.stream().noneMatch(this::mayRuleOutRows)) {
                return chunks.stream()
                        .map(chunk -> Span.of(chunk.getStartingPos(), chunk.getTotalSize()))
                        .toList();
            }
        }
        return file.spansRead(options.build(), wanted);
    }

    /** As Spark makes it with its default settings. With others, Spark reads more than was foreseen. */
    private FilterCompat.Filter filter(ParquetFileReader footer) {
        var about = footer.getFileMetaData();
        var calendar = DataSourceUtils.datetimeRebaseSpec(about.getKeyValueMetaData()::get, "CORRECTED");
        var translation =
                new ParquetFilters(about.getSchema(), true, true, true, true, inThreshold, caseSensitive, calendar);
        return filters.stream()
                .flatMap(filter -> Scala.list(translation.createFilter(filter).toList()).stream())
                .reduce(FilterApi::and)
                .map(FilterCompat::get)
                .orElse(FilterCompat.NOOP);
    }

    /** The chunk's indexes and dictionary, which Parquet would read one after another. */
    private Stream<Span> filtersRead(ColumnChunkMetaData chunk) {
        List<Span> spans = new ArrayList<>();
        boolean filtered = filters.stream().anyMatch(filter -> names(filter, chunk));
        Stream.of(chunk.getOffsetIndexReference(), filtered ? chunk.getColumnIndexReference() : null)
                .filter(Objects::nonNull)
                .forEach(index -> spans.add(Span.of(index.getOffset(), index.getLength())));
        EncodingStats encodings = chunk.getEncodingStats();
        if (mayRuleOutRows(chunk) && encodings != null && !encodings.hasNonDictionaryEncodedPages()) {
            spans.add(new Span(chunk.getStartingPos(), chunk.getFirstDataPageOffset()));
        }
        return spans.stream();
    }

    /** Spark adds IS NOT NULL for each key of a join, and waiting for the indexes of a column without nulls gains nothing. */
    private boolean mayRuleOutRows(ColumnChunkMetaData chunk) {
        boolean hasNoNulls =
                chunk.getStatistics() != null && chunk.getStatistics().getNumNulls() == 0;
        return filters.stream()
                .anyMatch(filter -> names(filter, chunk) && !(filter instanceof IsNotNull && hasNoNulls));
    }

    /** Against a bound, a dictionary says no more than the footer's least and greatest value, so it is not waited for. */
    private boolean dictionaryMayRuleOut(ColumnChunkMetaData chunk) {
        boolean described = chunk.getEncodingStats() != null
                && chunk.getStatistics() != null
                && chunk.getStatistics().hasNonNullValue();
        return filters.stream()
                .anyMatch(filter -> names(filter, chunk) && !(described && BOUNDS.contains(filter.getClass())));
    }

    private static boolean names(Filter filter, ColumnChunkMetaData chunk) {
        return Stream.of(filter.v2references())
                .anyMatch(path ->
                        String.join(".", path).equalsIgnoreCase(chunk.getPath().toDotString()));
    }
}
