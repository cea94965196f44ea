package dev.tollgate.spark.write;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.run.HomeLease;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.apache.spark.SparkException;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SQLContext;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.connector.write.V1Write;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.command.CreateDataSourceTableAsSelectCommand;
import org.apache.spark.sql.execution.command.ExecutedCommandExec;
import org.apache.spark.sql.execution.datasources.DataSource;
import org.apache.spark.sql.execution.datasources.SaveIntoDataSourceCommand;
import org.apache.spark.sql.execution.datasources.jdbc.JdbcOptionsInWrite;
import org.apache.spark.sql.execution.datasources.jdbc.JdbcRelationProvider;
import org.apache.spark.sql.execution.datasources.jdbc.JdbcUtils;
import org.apache.spark.sql.execution.datasources.v2.AppendDataExecV1;
import org.apache.spark.sql.execution.datasources.v2.jdbc.JDBCTable;
import org.apache.spark.sql.jdbc.JdbcDialects;
import org.apache.spark.sql.sources.BaseRelation;
import org.apache.spark.sql.types.StructType;
import scala.Option;
import scala.collection.immutable.Map;

/** Spark's JDBC source, for appends alone. That one creates a missing table before it starts the job that Tollgate admits. */
public final class JdbcAppend extends JdbcRelationProvider {
    /** For a command that {@link Destinations} has allowed. */
    public static SparkPlan putIn(SparkSession session, SparkPlan command) {
        Object inner = command instanceof ExecutedCommandExec run ? run.cmd() : command;
        if (inner instanceof SaveIntoDataSourceCommand save && save.dataSource() instanceof JdbcRelationProvider) {
            return new ExecutedCommandExec(save.copy(save.query(), new JdbcAppend(), save.options(), save.mode()));
        }
        if (inner instanceof CreateDataSourceTableAsSelectCommand save
                && DataSource.lookupDataSource(
                                save.table().provider().get(),
                                session.sessionState().conf())
                        == JdbcRelationProvider.class) {
            return new ExecutedCommandExec(
                    save.copy(writtenByThis(save.table()), save.mode(), save.query(), save.outputColumnNames()));
        }
        if (command instanceof AppendDataExecV1 append && append.table() instanceof JDBCTable) {
            V1Write whole = () -> (rows, overwrite) -> inOneTransaction(
                    rows, all -> append.write().toInsertableRelation().insert(all, overwrite));
            return append.copy(append.table(), append.plan(), append.refreshCache(), whole);
        }
        return command;
    }

    @Override
    public BaseRelation createRelation(
            SQLContext context, SaveMode mode, Map<String, String> options, Dataset<Row> rows) {
        if (mode != SaveMode.Append) {
            throw Destinations.changesFirst("A write to a new table of jdbc");
        }
        boolean caseSensitive = context.sparkSession().sessionState().conf().caseSensitiveAnalysis();
        Option<StructType> columns = requireTable(options);
        inOneTransaction(
                rows, all -> JdbcUtils.saveTable(all, columns, caseSensitive, new JdbcOptionsInWrite(options)));
        return createRelation(context, options);
    }

    /** Spark commits each partition by itself, so a lost lease would leave those that had ended. */
    private static void inOneTransaction(Dataset<Row> rows, Consumer<Dataset<Row>> save) {
        try {
            save.accept(rows.coalesce(1));
        } catch (Exception fault) {
            if (fault instanceof SparkException
                    && String.valueOf(fault.getMessage()).contains(HomeLease.CANCELLED_BY)) {
                throw new PlacementException(
                        fault.getMessage() + " The append is rolled back, unless it had no transaction or was"
                                + " already ending. Look at the table before you run it again.",
                        fault);
            }
            throw fault;
        }
    }

    /** Returns its columns, if the database tells them. */
    private static Option<StructType> requireTable(Map<String, String> options) {
        var table = new JdbcOptionsInWrite(options);
        try (Connection database =
                JdbcDialects.get(table.url()).createConnectionFactory(table).apply(-1)) {
            if (!JdbcUtils.tableExists(database, table)) {
                throw new PlacementException(
                        "The database shows no table " + table.table() + ". Spark would create it"
                                + " before Tollgate has admitted the query, and a refusal could not undo that. Create the table first.");
            }
            return JdbcUtils.getSchemaOption(database, table);
        } catch (SQLException failure) {
            throw new PlacementException("Tollgate cannot tell whether " + table.table() + " exists.", failure);
        }
    }

    private static CatalogTable writtenByThis(CatalogTable table) {
        return table.copy(
                table.identifier(),
                table.tableType(),
                table.storage(),
                table.schema(),
                Option.apply(JdbcAppend.class.getName()),
                table.partitionColumnNames(),
                table.bucketSpec(),
                table.owner(),
                table.createTime(),
                table.lastAccessTime(),
                table.createVersion(),
                table.properties(),
                table.stats(),
                table.viewText(),
                table.comment(),
                table.collation(),
                table.unsupportedFeatures(),
                table.tracksPartitionsInCatalog(),
                table.schemaPreservesCase(),
                table.ignoredProperties(),
                table.viewOriginalText());
    }
}
