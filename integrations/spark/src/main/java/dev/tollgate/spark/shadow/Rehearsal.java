package dev.tollgate.spark.shadow;

import dev.tollgate.spark.iceberg.IcebergScan;
import dev.tollgate.spark.iceberg.IcebergTable;
import dev.tollgate.spark.iceberg.NewFiles;
import dev.tollgate.spark.plan.AllowList;
import dev.tollgate.spark.plan.Cutter;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Fragment;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.plan.Steps;
import dev.tollgate.spark.plan.WriteExec;
import dev.tollgate.spark.run.Quote;
import dev.tollgate.spark.settings.Caller;
import dev.tollgate.spark.write.Destinations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.BloomFilterMightContain;
import org.apache.spark.sql.catalyst.expressions.DynamicPruning;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.PlanExpression;
import org.apache.spark.sql.catalyst.expressions.ScalarSubquery;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.CatalogPlugin;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.read.LocalScan;
import org.apache.spark.sql.execution.ApplyColumnarRulesAndInsertTransitions;
import org.apache.spark.sql.execution.CommandResultExec;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.LocalTableScanExec;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.QueryExecution$;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.command.DataWritingCommandExec;
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import org.apache.spark.sql.execution.datasources.WriteFilesExec;
import org.apache.spark.sql.execution.datasources.v2.BatchScanExec;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import org.apache.spark.sql.execution.datasources.v2.V2SessionCatalog;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.runtime.AbstractPartialFunction;
import scala.runtime.BoxedUnit;

/** Plans, checks and cuts a statement that plain Spark has run, as the extension would have, and runs none of it. */
final class Rehearsal {
    private record UnrunWriter(String site) implements WriteExec.Writer {
        @Override
        public boolean joinsPartitions() {
            return false;
        }

        @Override
        public RDD<InternalRow> write(RDD<InternalRow> rows) {
            throw new IllegalStateException("A rehearsal runs nothing.");
        }
    }

    private final QueryExecution ran;
    private final SparkSession session;
    private final PlanningNotes notes;
    private final Folders folders;
    private final Map<SparkPlan, Fragment> byExchange = new HashMap<>();

    /** The fragments of each, with subqueries first. */
    private final List<List<Fragment>> queries = new ArrayList<>();

    Rehearsal(QueryExecution ran, PlanningNotes notes) {
        this.ran = ran;
        this.notes = notes;
        session = ran.sparkSession();
        folders = notes.settings.folders();
    }

    /** Empty if it only returned constants or a command's result. A refusal is thrown. */
    Optional<Quote.Verdict> verdict() {
        SparkPlan plan = ran.sparkPlan();
        if (plan instanceof CommandResultExec) {
            return Optional.empty();
        }
        Caller caller = notes.callerOf(ran);
        checkCanBeJudged(plan);
        if (plan instanceof LocalTableScanExec) {
            return Optional.empty();
        }
        Optional<Table> icebergs = AllowList.icebergTarget(plan);
        if (icebergs.isPresent()) {
            cutWrite(IcebergTable.of(icebergs.get(), folders), plan);
        } else if (ran.optimizedPlan() instanceof Command) {
            notes.checkCommand(ran);
            Plans.children(plan).forEach(query -> checkWrite(plan, cut(query.clone())));
        } else {
            cut(plan.clone());
        }
        return Optional.of(Quote.of(session, caller, queries));
    }

    private void checkCanBeJudged(SparkPlan plan) {
        if (plan.productIterator()
                .exists(field -> field instanceof CatalogPlugin
                        && !(field instanceof V2SessionCatalog)
                        && !AllowList.hasCatalog(field.getClass().getName()))) {
            throw new UnsupportedOperationException("It goes to a catalog that the extension would replace.");
        }
        ran.optimizedPlan().foreachWithSubqueries(step -> {
            if (step instanceof DataSourceV2ScanRelation source && source.scan() instanceof LocalScan) {
                throw new UnsupportedOperationException(
                        "Spark answered it from metadata, where the extension would scan the table.");
            }
            return BoxedUnit.UNIT;
        });
    }

    private void cutWrite(IcebergTable table, SparkPlan command) {
        table.checkCommit(Residency.ANYWHERE);
        NewFiles files = new NewFiles(table, null, List.of());
        Plans.children(command)
                .forEach(query -> files.check(cut(new WriteExec(new UnrunWriter(files.site()), query.clone()))));
    }

    private void checkWrite(SparkPlan command, Residency rows) {
        if (command instanceof DataWritingCommandExec write
                && write.cmd() instanceof InsertIntoHadoopFsRelationCommand insert) {
            new Destinations(session, folders).check(insert, rows);
        }
    }

    /** Returns the residency of its rows. */
    private Residency cut(SparkPlan query) {
        if (query instanceof WriteFilesExec || Steps.holdsObjects(query)) {
            return Plans.children(query).stream().map(this::cut).reduce(Residency.ANYWHERE, Residency::and);
        }
        List<Residency> values = new ArrayList<>();
        SparkPlan plan = prepared(withoutSubqueries(withPlainScans(query), values));
        Residency constants = values.stream().reduce(Residency.ANYWHERE, Residency::and);
        List<Fragment> fragments = new Cutter(folders, constants, cache -> Residency.ANYWHERE, byExchange).cut(plan);
        queries.add(fragments);
        return fragments.get(fragments.size() - 1).output();
    }

    /** As far as Spark takes a plan before the extension sees it, with no adaptive execution. */
    private SparkPlan prepared(SparkPlan plan) {
        var rules = Scala.list(QueryExecution$.MODULE$.preparations(session, Option.empty(), true)).stream()
                .takeWhile(rule -> !(rule instanceof ApplyColumnarRulesAndInsertTransitions))
                .toList();
        return QueryExecution$.MODULE$.prepareForExecution(Scala.seq(rules), plan);
    }

    /** The extension turns run-time filters off. A subquery is a query of its own, whose value is not known here. */
    private SparkPlan withoutSubqueries(SparkPlan plan, List<Residency> values) {
        return plan.transformAllExpressions(new AbstractPartialFunction<>() {
            @Override
            public boolean isDefinedAt(Expression part) {
                return part instanceof ScalarSubquery
                        || part instanceof DynamicPruning
                        || part instanceof BloomFilterMightContain;
            }

            @Override
            public Expression apply(Expression part) {
                if (part instanceof ScalarSubquery subquery) {
                    values.add(cut(QueryExecution.createSparkPlan(
                            session,
                            session.sessionState().planner(),
                            subquery.plan().clone())));
                    return new Literal(null, subquery.dataType());
                }
                return Literal.TrueLiteral();
            }
        });
    }

    /** Without bucketed reads, and without the filters that wait for a subquery's value. */
    private SparkPlan withPlainScans(SparkPlan plan) {
        if (plan instanceof BatchScanExec batch && AllowList.isIcebergs(batch.table())) {
            return IcebergScan.putIn(plan, folders);
        }
        if (!(plan instanceof FileSourceScanExec scan)) {
            return Plans.mapChildren(plan, this::withPlainScans);
        }
        return new FileSourceScanExec(
                scan.relation(),
                scan.stream(),
                scan.output(),
                scan.requiredSchema(),
                known(scan.partitionFilters()),
                Option.empty(),
                Option.empty(),
                known(scan.dataFilters()),
                scan.tableIdentifier(),
                true);
    }

    private static Seq<Expression> known(Seq<Expression> filters) {
        return Scala.seq(Scala.list(filters).stream()
                .filter(filter -> !filter.exists(PlanExpression.class::isInstance))
                .toList());
    }
}
