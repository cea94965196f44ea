package dev.tollgate.spark.write;

import dev.tollgate.spark.PlacementException;
import java.sql.Connection;
import java.sql.SQLException;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SQLContext;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.command.CreateDataSourceTableAsSelectCommand;
import org.apache.spark.sql.execution.command.ExecutedCommandExec;
import org.apache.spark.sql.execution.datasources.DataSource;
import org.apache.spark.sql.execution.datasources.SaveIntoDataSourceCommand;
import org.apache.spark.sql.execution.datasources.jdbc.JdbcOptionsInWrite;
import org.apache.spark.sql.execution.datasources.jdbc.JdbcRelationProvider;
import org.apache.spark.sql.execution.datasources.jdbc.JdbcUtils;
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
        return command;
    }

    @Override
    public BaseRelation createRelation(
            SQLContext context, SaveMode mode, Map<String, String> options, Dataset<Row> rows) {
        if (mode != SaveMode.Append) {
            throw Destinations.changesFirst("A write to a new table of jdbc");
        }
        boolean caseSensitive = context.sparkSession().sessionState().conf().caseSensitiveAnalysis();
        JdbcUtils.saveTable(rows, requireTable(options), caseSensitive, new JdbcOptionsInWrite(options));
        return createRelation(context, options);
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
