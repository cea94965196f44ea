package dev.tollgate.trino.plugin;

import java.util.Set;

/**
 * What Trino 476's own connectors offer that gives no table's files a second name, and reads no table without an access
 * check. Trino shows an access control no procedure's arguments, so a procedure that takes a location is never safe.
 */
final class KnownSafe {
    /** Of Hive, Iceberg and Delta Lake tables, and the key of a MySQL table. */
    static final Set<String> PROPERTIES = Set.of(
            "auto_purge",
            "avro_schema_literal",
            "bucket_count",
            "bucketed_by",
            "bucketing_version",
            "change_data_feed_enabled",
            "checkpoint_interval",
            "column_mapping_mode",
            "csv_escape",
            "csv_quote",
            "csv_separator",
            "deletion_vectors_enabled",
            "format",
            "format_version",
            "max_commit_retry",
            "null_format",
            "object_store_layout_enabled",
            "orc_bloom_filter_columns",
            "orc_bloom_filter_fpp",
            "parquet_bloom_filter_columns",
            "partitioned_by",
            "partitioning",
            "primary_key",
            "regex",
            "regex_case_insensitive",
            "skip_footer_line_count",
            "skip_header_line_count",
            "sorted_by",
            "textfile_field_separator",
            "textfile_field_separator_escape",
            "transactional");

    /** As {@code schema.name}, in any catalog. Iceberg's and Delta Lake's {@code table_changes} check their table. */
    static final Set<String> ROUTINES = Set.of(
            "runtime.kill_query",
            "system.bucket",
            "system.create_empty_partition",
            "system.drop_extended_stats",
            "system.drop_stats",
            "system.flush_metadata_cache",
            "system.sync_partition_metadata",
            "system.table_changes",
            "system.unregister_partition",
            "system.unregister_table",
            "system.vacuum");

    /** They change one table of their metastore, and make no check of it. They move no rows. */
    static final Set<String> UNCHECKED_ROUTINES = Set.of("system.rollback_to_snapshot");

    /** Those of {@code ALTER TABLE EXECUTE}. */
    static final Set<String> TABLE_PROCEDURES = Set.of(
            "drop_extended_stats",
            "expire_snapshots",
            "optimize",
            "optimize_manifests",
            "remove_orphan_files",
            "rollback_to_snapshot");

    private KnownSafe() {}
}
