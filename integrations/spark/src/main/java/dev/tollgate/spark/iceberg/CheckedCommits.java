package dev.tollgate.spark.iceberg;

import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.encryption.EncryptionManager;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.spark.source.SparkTable;
import org.apache.iceberg.spark.source.StagedSparkTable;
import org.jspecify.annotations.Nullable;

/**
 * A catalog can report a conflict for a commit that it has made, if the request was repeated after its answer was lost. Iceberg
 * would then delete files that the table needs. So these operations look at the table before they let a commit fail.
 */
record CheckedCommits(String name, TableOperations own) implements TableOperations {
    /** It changes the table in place, since Iceberg has no hook for a REST catalog's operations. */
    static Table putIn(Table table) {
        if (table instanceof BaseTable) {
            wrapOperationsOf(table, table.name());
        }
        return table;
    }

    /** A table that is being created or replaced commits through a transaction. */
    static void putIn(org.apache.spark.sql.connector.catalog.Table table) {
        if (table instanceof StagedSparkTable) {
            wrapOperationsOf(Failable.get(() -> FieldUtils.readField(table, "transaction", true)), table.name());
        } else if (table instanceof SparkTable loaded) {
            putIn(loaded.table());
        }
    }

    private static void wrapOperationsOf(Object owner, String name) {
        var operations = (TableOperations) Failable.get(() -> FieldUtils.readField(owner, "ops", true));
        if (!(operations instanceof CheckedCommits)) {
            Failable.run(() -> FieldUtils.writeField(owner, "ops", new CheckedCommits(name, operations), true));
        }
    }

    @Override
    public void commit(@Nullable TableMetadata base, TableMetadata changed) {
        try {
            own.commit(base, changed);
        } catch (CommitFailedException | AlreadyExistsException conflict) {
            if (!showsNewSnapshot(base, changed, conflict)) {
                throw conflict;
            }
        } catch (RuntimeException fault) {
            if (fault instanceof CleanableFailure) {
                throw fault;
            }
            // The request may still be on its way, so a table that lacks the commit proves nothing.
            if (!showsNewSnapshot(base, changed, fault)) {
                throw Commits.inDoubt(name, fault);
            }
        }
    }

    private boolean showsNewSnapshot(@Nullable TableMetadata base, TableMetadata changed, RuntimeException fault) {
        TableMetadata now;
        try {
            now = own.refresh();
        } catch (NoSuchTableException none) {
            return false;
        } catch (RuntimeException unanswered) {
            fault.addSuppressed(unanswered);
            throw Commits.inDoubt(name, fault);
        }
        return now != null
                && changed.snapshots().stream()
                        .map(snapshot -> snapshot.snapshotId())
                        .filter(id -> base == null || base.snapshot(id) == null)
                        .anyMatch(id -> now.snapshot(id) != null);
    }

    @Override
    public TableMetadata current() {
        return own.current();
    }

    @Override
    public TableMetadata refresh() {
        return own.refresh();
    }

    @Override
    public FileIO io() {
        return own.io();
    }

    @Override
    public EncryptionManager encryption() {
        return own.encryption();
    }

    @Override
    public String metadataFileLocation(String fileName) {
        return own.metadataFileLocation(fileName);
    }

    @Override
    public LocationProvider locationProvider() {
        return own.locationProvider();
    }

    @Override
    public TableOperations temp(TableMetadata uncommitted) {
        return own.temp(uncommitted);
    }

    @Override
    public long newSnapshotId() {
        return own.newSnapshotId();
    }
}
