package dev.tollgate.spark.write;

import dev.tollgate.spark.plan.Scala;
import java.util.List;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.CacheManager;
import org.apache.spark.sql.execution.CachedData;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.columnar.CachedRDDBuilder;
import org.apache.spark.sql.execution.command.AlterTableRenameCommand;
import org.apache.spark.sql.execution.command.ExecutedCommandExec;
import org.apache.spark.sql.execution.datasources.v2.RenameTableExec;
import org.apache.spark.sql.internal.SharedState;
import org.apache.spark.storage.StorageLevel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;
import scala.collection.immutable.IndexedSeq;

/**
 * Spark's cache manager, but for one thing. After a change to a table, Spark plans each cache over it again. That can be refused,
 * since Delta runs a query to plan a scan, and the refusal would report a change that was made as one that was not. So a plan
 * that fails then only leaves the cache.
 */
public final class Recaching extends CacheManager {
    private static final Logger LOG = LoggerFactory.getLogger(Recaching.class);
    private static final String ENTRIES = "cachedData";

    /** A rename caches its table anew, by the call that a user's own CACHE makes. */
    private static final ThreadLocal<Boolean> RENAMING = ThreadLocal.withInitial(() -> false);

    private Recaching() {}

    /** Spark has no hook for this, so it sets a private field. */
    public static synchronized void putIn(SharedState state) {
        if (!(state.cacheManager() instanceof Recaching)) {
            Recaching manager = new Recaching();
            Failable.run(() -> {
                FieldUtils.writeField(manager, ENTRIES, entriesOf(state.cacheManager()), true);
                FieldUtils.writeField(state, "cacheManager", manager, true);
            });
        }
    }

    public static SparkPlan guarded(SparkPlan command) {
        Object inner = command instanceof ExecutedCommandExec run ? run.cmd() : command;
        if (!(inner instanceof RenameTableExec || inner instanceof AlterTableRenameCommand)) {
            return command;
        }
        return new GuardedExec(
                rename -> {
                    RENAMING.set(true);
                    try {
                        return rename.executeCollect();
                    } finally {
                        RENAMING.remove();
                    }
                },
                command);
    }

    @Override
    public void cacheQuery(Dataset<?> query, Option<String> name, StorageLevel level) {
        cache(RENAMING.get(), () -> super.cacheQuery(query, name, level));
    }

    @Override
    public void cacheQuery(SparkSession session, LogicalPlan plan, Option<String> name, StorageLevel level) {
        cache(RENAMING.get(), () -> super.cacheQuery(session, plan, name, level));
    }

    @Override
    public void recacheByPlan(SparkSession session, LogicalPlan plan) {
        replan(session, () -> super.recacheByPlan(session, plan));
    }

    @Override
    public void recacheByPath(SparkSession session, Path path, FileSystem files) {
        replan(session, () -> super.recacheByPath(session, path, files));
    }

    /** Spark takes out all the entries that it will plan, and stops at the first that fails. The others get their turn here. */
    private void replan(SparkSession session, Runnable all) {
        List<CachedData> before = Scala.list(entriesOf(this));
        try {
            all.run();
        } catch (Exception fault) {
            List<CachedData> gone = before.stream()
                    .filter(entry -> lookupCachedData(session, entry.plan()).isEmpty())
                    .toList();
            if (gone.isEmpty()) {
                throw fault; // It came before Spark took out the stale entries.
            }
            warn(fault);
            for (CachedData entry : gone.subList(1, gone.size())) {
                CachedRDDBuilder rows = entry.cachedRepresentation().cacheBuilder();
                rows.clearCache(false);
                cache(true, () -> super.cacheQuery(session, entry.plan(), rows.tableName(), rows.storageLevel()));
            }
        }
    }

    private static void cache(boolean afterAChange, Runnable planning) {
        try {
            planning.run();
        } catch (Exception fault) {
            if (!afterAChange) {
                throw fault;
            }
            warn(fault);
        }
    }

    private static void warn(Exception fault) {
        LOG.warn(
                "A query is no longer cached, since it could not be planned after its table changed: {}",
                fault.toString());
    }

    @SuppressWarnings("unchecked")
    private static IndexedSeq<CachedData> entriesOf(CacheManager manager) {
        return (IndexedSeq<CachedData>) Failable.get(() -> FieldUtils.readField(manager, ENTRIES, true));
    }
}
