package dev.tollgate.spark.files;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.LateNames;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.settings.Settings;
import dev.tollgate.spark.write.PartitionLinks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.spark.deploy.SparkHadoopUtil;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.plans.logical.CreateTable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.UnresolvedDataSource;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap$;
import org.apache.spark.sql.execution.command.AddArchivesCommand;
import org.apache.spark.sql.execution.command.AddFilesCommand;
import org.apache.spark.sql.execution.command.AddJarsCommand;
import org.apache.spark.sql.execution.command.AlterTableAddPartitionCommand;
import org.apache.spark.sql.execution.command.AlterTableSetLocationCommand;
import org.apache.spark.sql.execution.command.CreateDataSourceTableCommand;
import org.apache.spark.sql.execution.command.LoadDataCommand;
import org.apache.spark.sql.execution.datasources.CreateTempViewUsing;
import org.apache.spark.sql.execution.datasources.DataSource;
import scala.Option;
import scala.collection.immutable.Map;
import scala.runtime.BoxedUnit;
import scala.util.Try;

/** Refuses a statement for which Spark would list or open forbidden files with no plan, and before any job. */
public record DriverReads(SparkSession session, Settings settings) {
    /** These have a fixed schema, or read it by one of the {@link MetadataJobs}. */
    private static final Set<String> OPEN_NOTHING = Set.of("parquet", "text", "binaryfile");

    /** These infer a schema from an RDD of the rows. */
    private static final Set<String> INFER_FROM_ROWS = Set.of("csv", "json", "xml");

    /** The driver reads a file for its schema. Any other source may read what it likes there, as Delta does its log. */
    private static final Set<String> INFER_IN_DRIVER = Set.of("orc", "avro");

    public static void addTo(SparkSessionExtensions extensions, Settings settings) {
        if (settings.folders().residency().allowsAll(settings.sites().keySet()) && !Guests.arePossible(settings)) {
            return;
        }
        extensions.injectHintResolutionRule(session -> new Rule<LogicalPlan>() {
            @Override
            public LogicalPlan apply(LogicalPlan plan) {
                return new DriverReads(session, settings).beforeResolution(plan);
            }
        });
        extensions.injectCheckRule(session -> plan -> {
            new DriverReads(session, settings).checkCommand(plan);
            return BoxedUnit.UNIT;
        });
    }

    /** Spark opens a source while it resolves its name. */
    private LogicalPlan beforeResolution(LogicalPlan plan) {
        if (plan.analyzed()) {
            return plan;
        }
        if (hasUnlistedFolders()) {
            new NamedTables(session).all(plan).forEach(this::checkListing);
        }
        if (!settings.folders().residency().allows(settings.home())) {
            new NamedTables(session).withLogs(plan).forEach(path -> checkOpening("delta", false, path));
        }
        if (plan instanceof UnresolvedDataSource source) {
            Stream.concat(Scala.list(source.paths()).stream(), pathIn(source.options()))
                    .forEach(path -> checkOpening(
                            source.format(), source.userSpecifiedSchema().isDefined(), path));
        } else if (plan instanceof UnresolvedRelation relation) {
            checkName(relation);
        }
        // The table of an INSERT or of time travel is a field, and not a child.
        for (Object field : Scala.list(plan.productIterator().toList())) {
            if (field instanceof UnresolvedRelation relation && !plan.children().contains(relation)) {
                checkName(relation);
            }
        }
        return (LogicalPlan) LateNames.applying(plan, DriverReads.class, this::beforeResolution)
                .mapChildren(this::beforeResolution);
    }

    private void checkCommand(LogicalPlan command) {
        if (command instanceof CreateDataSourceTableCommand create) {
            checkOpening(create.table());
        } else if (command instanceof CreateTable create) {
            String format = create.tableSpec().provider().getOrElse(() -> "");
            Scala.list(create.tableSpec().location().toList())
                    .forEach(path -> checkOpening(format, create.columns().nonEmpty(), path));
        } else if (command instanceof CreateTempViewUsing view) {
            pathIn(view.options())
                    .forEach(path -> checkOpening(
                            view.provider(), view.userSpecifiedSchema().isDefined(), path));
        } else if (command instanceof AddFilesCommand add) {
            Scala.list(add.paths()).forEach(this::checkCopying);
        } else if (command instanceof AddJarsCommand add) {
            Scala.list(add.paths()).forEach(this::checkCopying);
        } else if (command instanceof AddArchivesCommand add) {
            Scala.list(add.paths()).forEach(this::checkCopying);
        } else if (command instanceof LoadDataCommand load) {
            checkCopying(load.path());
        } else if (command instanceof AlterTableSetLocationCommand move) {
            checkListing(move.location());
        } else if (command instanceof AlterTableAddPartitionCommand add) {
            Scala.list(add.partitionSpecsAndLocs())
                    .forEach(partition -> Scala.list(partition._2().toList()).forEach(this::checkListing));
        }
    }

    /** That of a format and a path, or of a table whose catalog has no schema for it. */
    private void checkName(UnresolvedRelation relation) {
        if (Guests.sentThis(settings)) {
            relation.options().keySet().forEach(Guests::checkOption);
        }
        List<String> name = Scala.list(relation.multipartIdentifier());
        String last = name.get(name.size() - 1);
        var catalog = session.sessionState().catalog();
        var table = new TableIdentifier(last, Option.apply(name.size() == 1 ? null : name.get(name.size() - 2)));
        if (name.size() == 2 && isFormat(name.get(0)) && (last.contains("/") || !catalog.tableExists(table))) {
            checkOpening(name.get(0), false, last);
        }
        if (!settings.folders().residency().allows(settings.home())) {
            if (!catalog.isTempView(Scala.seq(name)) && catalog.tableExists(table)) {
                checkOpening(Failable.get(() -> catalog.getTableRawMetadata(table)));
            }
        }
    }

    private void checkOpening(CatalogTable table) {
        if (table.provider().isDefined() && table.storage().locationUri().isDefined()) {
            checkOpening(table.provider().get(), table.schema().nonEmpty(), new Path(table.location()).toString());
        }
    }

    private void checkOpening(String source, boolean hasSchema, String path) {
        checkListing(path);
        if (Guests.sentThis(settings)) {
            matches(path).forEach(match -> Guests.checkMatch(match, settings));
        }
        String format = source.toLowerCase(Locale.ROOT);
        boolean infers = INFER_FROM_ROWS.contains(format) || INFER_IN_DRIVER.contains(format);
        if (OPEN_NOTHING.contains(format)
                || (infers && hasSchema)
                || settings.folders().residency().isAnywhere()) {
            return;
        }
        // Delta takes a version or a time from the end of a path.
        Residency rows = under(path, infers).and(under(path.replaceFirst("@([vV]\\d+|\\d{17})$", ""), false));
        if (!rows.allowsAll(INFER_FROM_ROWS.contains(format) ? settings.sites().keySet() : Set.of(settings.home()))) {
            throw new PlacementException(rows
                    + (infers
                            ? " Spark would read them at another site to infer the schema of " + path
                                    + ". Give the schema."
                            : " The source " + source + " would open " + path + " on the driver, at " + settings.home()
                                    + ". Use a driver at one of those sites."));
        }
    }

    private boolean hasUnlistedFolders() {
        return !settings.folders().residency().ofAggregates().allows(settings.home());
    }

    /**
     * The names of a table's files and partitions hold the values of its partition columns, which may leave only as a group's keys
     * may. To match a pattern lists folders, so its text is checked first.
     */
    private void checkListing(String pattern) {
        if (!hasUnlistedFolders()) {
            return;
        }
        qualified(pattern).forEach(path -> checkListing(settings.folders().residencyMatching(path)));
        for (Path match : matches(pattern)) {
            checkListing(settings.folders().residencyUnder(match));
            PartitionLinks.under(match)
                    .forEach(link -> checkListing(settings.folders().residencyUnder(link)));
        }
    }

    /** It names no path, since that may be a partition's. */
    private void checkListing(Residency rows) {
        if (!rows.ofAggregates().allows(settings.home())) {
            throw new PlacementException(rows.ofAggregates()
                    + " Spark would list this table's partitions on the driver, at " + settings.home()
                    + ". Use a driver at one of those sites, or a table without that folder.");
        }
    }

    private void checkCopying(String path) {
        Residency rows = under(path, true);
        if (!rows.allowsAll(settings.sites().keySet())) {
            throw new PlacementException(rows + " Tollgate cannot follow them into a copy of " + path + ".");
        }
    }

    /** The rules of all that a path or pattern could match. {@code opensAnyFile} adds those of every link, where a table has only its partitions'. */
    private Residency under(String pattern, boolean opensAnyFile) {
        Stream<Residency> matched = matches(pattern).stream()
                .flatMap(match -> Stream.concat(
                        Stream.of(settings.folders().residencyOfCopy(match)),
                        opensAnyFile
                                ? Stream.of(settings.folders().residencyOfLinksUnder(match))
                                : PartitionLinks.under(match).stream().map(settings.folders()::residencyOfCopy)));
        return Residency.all(Stream.concat(qualified(pattern).map(settings.folders()::residencyUnder), matched));
    }

    /** None for a text that is no path, which Spark cannot open either. */
    private Stream<Path> qualified(String path) {
        try {
            return Stream.of(
                    Plans.qualified(new Path(path), session.sessionState().newHadoopConf()));
        } catch (IllegalArgumentException | UncheckedIOException noPath) {
            return Stream.empty();
        }
    }

    private List<Path> matches(String pattern) {
        Configuration conf = session.sessionState().newHadoopConf();
        try {
            Path path = Plans.qualified(new Path(pattern), conf);
            return Scala.list(SparkHadoopUtil.get().globPathIfNecessary(path.getFileSystem(conf), path));
        } catch (IllegalArgumentException | IOException | UncheckedIOException noPath) {
            return List.of();
        }
    }

    private boolean isFormat(String name) {
        return Try.apply(() ->
                        DataSource.lookupDataSource(name, session.sessionState().conf()))
                .isSuccess();
    }

    private static Stream<String> pathIn(Map<String, String> options) {
        return Scala.list(CaseInsensitiveMap$.MODULE$.apply(options).get("path").toList()).stream();
    }
}
