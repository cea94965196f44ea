package dev.tollgate.spark.write;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.run.Application;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.UUID;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.catalog.CatalogTablePartition;
import org.apache.spark.sql.catalyst.catalog.CatalogTableType;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalog;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogWithListener;
import org.apache.spark.sql.catalyst.catalog.HiveTableRelation;
import org.apache.spark.sql.catalyst.catalog.SessionCatalog;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.classic.DataFrameWriter;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.collection.immutable.Seq;

/**
 * A table that {@code saveAsTable} has dropped in order to overwrite it. Spark does that before any extension sees the
 * query, so the table is set aside, and put back if the query is refused or fails.
 */
public final class DroppedTable {
    /** From the drop until the same thread plans the command that makes the new table. */
    private static final ThreadLocal<DroppedTable> PENDING = new ThreadLocal<>();

    /** A session's way to the catalog. A listener would not do: Spark only logs its fault, and then drops the table. */
    private static final class Watched extends ExternalCatalogWithListener {
        private final SparkSession session;

        Watched(SparkSession session) {
            super(session.sharedState().externalCatalog());
            this.session = session;
        }

        @Override
        public ExternalCatalog unwrapped() {
            return session.sharedState().externalCatalog().unwrapped();
        }

        @Override
        public void dropTable(String database, String name, boolean ifExists, boolean purge) {
            Runnable drop = () -> super.dropTable(database, name, ifExists, purge);
            if (isDropping()) {
                DroppedTable dropped = new DroppedTable(session, database, name);
                dropped.setAsideFor(drop);
                PENDING.set(dropped);
            } else {
                drop.run();
            }
        }
    }

    private final ExternalCatalog catalog;
    private final CatalogTable table;
    private final Seq<CatalogTablePartition> partitions;
    private final Configuration conf;

    /** Null for a view, and for an external table, whose files a drop leaves. */
    private @Nullable Path aside;

    private DroppedTable(SparkSession session, String database, String name) {
        catalog = session.sharedState().externalCatalog();
        table = catalog.getTable(database, name);
        partitions = table.tracksPartitionsInCatalog()
                        && table.partitionColumnNames().nonEmpty()
                ? catalog.listPartitions(database, name, Option.empty())
                : Scala.seq(List.of());
        conf = session.sparkContext().hadoopConfiguration();
    }

    private void setAsideFor(Runnable drop) {
        try {
            if (hasOwnFolder(table, conf)) {
                aside = besides(location());
                move(location(), aside);
            }
            drop.run();
        } catch (Exception fault) {
            Path moved = aside;
            if (moved != null) {
                Failable.run(() -> moveBack(moved, location()));
            }
            throw fault instanceof IOException
                    ? new PlacementException(cannotSetAside(table) + fault.getMessage(), fault)
                    : ExceptionUtils.asRuntimeException(fault);
        }
    }

    /** An object store moves a folder file by file, so a move that failed may have taken some. */
    private void moveBack(Path from, Path to) throws IOException {
        if (!files().exists(from)) {
            return;
        }
        if (!files().exists(to)) {
            move(from, to);
            return;
        }
        if (files().getFileStatus(from).isDirectory()) {
            for (FileStatus entry : files().listStatus(from)) {
                moveBack(entry.getPath(), new Path(to, entry.getPath().getName()));
            }
        }
        files().delete(from, true);
    }

    /**
     * For each analyzed plan. Spark looks a table up before it drops it. Until then the catalog may not be open.
     */
    public static void beforeAnyDrop(SparkSession session, LogicalPlan plan) {
        CatalogTable table = plan instanceof SubqueryAlias alias ? tableOf(alias.child()) : null;
        if (table == null || !isDropping()) {
            return;
        }
        new Destinations(session, Application.of(session).settings.folders()).checkDrop(table);
        checkRoomBeside(table, session.sparkContext().hadoopConfiguration());
        SessionCatalog tables = session.sessionState().catalog();
        if (!(tables.externalCatalog() instanceof Watched)) {
            Failable.run(() -> FieldUtils.writeField(tables, "externalCatalog", new Watched(session), true));
        }
    }

    public static SparkPlan restoredOnRefusal(SparkPlan command) {
        DroppedTable dropped = PENDING.get();
        PENDING.remove();
        if (dropped != null && !isInSaveAsTable()) {
            dropped.end(false); // Spark found a fault of its own before it planned the new table.
            return command;
        }
        return dropped == null ? command : new GuardedExec(dropped::replace, command);
    }

    /** For a command that is refused as it is planned. */
    public static void restoreAny() {
        DroppedTable dropped = PENDING.get();
        if (dropped != null && isInSaveAsTable()) {
            PENDING.remove();
            dropped.end(true);
        }
    }

    /** A new name, which Spark's listings skip. */
    static Path besides(Path location) {
        return new Path(location.getParent(), "." + location.getName() + "-dropped-" + UUID.randomUUID());
    }

    /** Where Hadoop cannot rename a folder it copies it, so what would stop the move should show before it begins. */
    static void checkRoomBeside(CatalogTable table, Configuration conf) {
        try {
            if (hasOwnFolder(table, conf)) {
                Path trial = besides(new Path(table.location()));
                FileSystem files = trial.getFileSystem(conf);
                if (!files.mkdirs(trial) || !files.delete(trial, false)) {
                    throw new IOException("Cannot make " + trial + ".");
                }
            }
        } catch (IOException fault) {
            throw new PlacementException(cannotSetAside(table) + fault.getMessage(), fault);
        }
    }

    static String cannotSetAside(CatalogTable table) {
        return "saveAsTable drops " + table.identifier() + " before Tollgate has admitted the query, and its files"
                + " cannot be set aside meanwhile. Overwrite it with insertInto or INSERT OVERWRITE. ";
    }

    private static boolean hasOwnFolder(CatalogTable table, Configuration conf) throws IOException {
        if (!table.tableType().equals(CatalogTableType.MANAGED())) {
            return false;
        }
        Path location = new Path(table.location());
        return location.getFileSystem(conf).exists(location);
    }

    private static @Nullable CatalogTable tableOf(LogicalPlan plan) {
        if (plan instanceof View view) {
            return view.isTempView() ? null : view.desc();
        }
        if (plan instanceof Project padded) {
            return tableOf(padded.child()); // It has a CHAR column.
        }
        if (plan instanceof HiveTableRelation hive) {
            return hive.tableMeta();
        }
        return plan instanceof LogicalRelation relation
                        && relation.catalogTable().isDefined()
                ? relation.catalogTable().get()
                : null;
    }

    private static boolean isInSaveAsTable() {
        return writersMethods().contains("saveAsTable");
    }

    /** Once it makes the new table, it looks that up too, and a refusal would come after the write. */
    private static boolean isDropping() {
        return writersMethods().indexOf("saveAsTable") == 0;
    }

    /** Those that this thread is in, from the innermost. */
    private static List<String> writersMethods() {
        return StackWalker.getInstance()
                .walk(frames -> frames.filter(frame -> frame.getClassName().equals(DataFrameWriter.class.getName()))
                        .map(StackWalker.StackFrame::getMethodName)
                        .toList());
    }

    private InternalRow[] replace(SparkPlan create) {
        boolean failed = true;
        try {
            InternalRow[] result = create.executeCollect();
            failed = false;
            return result;
        } finally {
            // A fault of Tollgate's, such as a failed relay, can come as any task's fault.
            end(failed
                    && !catalog.tableExists(table.database(), table.identifier().table()));
        }
    }

    private void end(boolean putBack) {
        try {
            if (putBack) {
                restore();
            } else if (aside != null) {
                files().delete(aside, true);
            }
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    private void restore() throws IOException {
        catalog.createTable(table, false);
        if (partitions.nonEmpty()) {
            catalog.createPartitions(table.database(), table.identifier().table(), partitions, true);
        }
        if (aside != null) {
            files().delete(location(), true); // The catalog has just made it, with no files.
            move(aside, location());
        }
    }

    private Path location() {
        return new Path(table.location());
    }

    private FileSystem files() throws IOException {
        return location().getFileSystem(conf);
    }

    private void move(Path from, Path to) throws IOException {
        if (!files().rename(from, to)) {
            throw new IOException("Cannot move the table's files from " + from + " to " + to + ".");
        }
    }
}
