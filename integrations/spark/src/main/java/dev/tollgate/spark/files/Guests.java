package dev.tollgate.spark.files;

import static java.util.Objects.requireNonNull;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.settings.Settings;
import java.io.File;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.CurrentUserContext;
import org.apache.spark.sql.catalyst.FunctionIdentifier;
import org.apache.spark.sql.catalyst.analysis.FunctionRegistry;
import org.apache.spark.sql.catalyst.catalog.CatalogStorageFormat;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ScriptTransformation;
import org.apache.spark.sql.catalyst.plans.logical.TableSpec;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.command.AddArchivesCommand;
import org.apache.spark.sql.execution.command.AddFilesCommand;
import org.apache.spark.sql.execution.command.AddJarsCommand;
import org.apache.spark.sql.execution.command.AlterTableSerDePropertiesCommand;
import org.apache.spark.sql.execution.command.CreateDataSourceTableAsSelectCommand;
import org.apache.spark.sql.execution.command.CreateDataSourceTableCommand;
import org.apache.spark.sql.execution.command.CreateFunctionCommand;
import org.apache.spark.sql.execution.command.CreateTableCommand;
import org.apache.spark.sql.execution.command.CreateTableLikeCommand;
import org.apache.spark.sql.execution.command.InsertIntoDataSourceDirCommand;
import org.apache.spark.sql.execution.command.LoadDataCommand;
import org.apache.spark.sql.execution.command.ResetCommand;
import org.apache.spark.sql.execution.command.SetCommand;
import org.apache.spark.sql.execution.datasources.CreateTempViewUsing;
import scala.Function1;
import scala.Option;
import scala.Tuple3;
import scala.collection.immutable.Map;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.BoxedUnit;

/**
 * What a user who logged in to a Thrift server may not do. Its token acts for every tenant, and any code in its processes can read
 * that. So such a user may not name a program, a class, a file to load, or a setting of Hadoop's, some of which run a script.
 */
public final class Guests {
    /** The first three call any static method. The rest read a schema from any path, and quote it in their errors. */
    private static final List<String> FUNCTIONS = List.of(
            "reflect", "java_method", "try_reflect", "from_avro", "schema_of_avro", "from_protobuf", "to_protobuf");

    /** Among those of the {@code AllowList}, which refuses any other library's. */
    private static final Set<Class<?>> STEPS = Set.of(
            AddArchivesCommand.class,
            AddFilesCommand.class,
            AddJarsCommand.class,
            AlterTableSerDePropertiesCommand.class,
            CreateFunctionCommand.class,
            CreateTableCommand.class,
            LoadDataCommand.class,
            ScriptTransformation.class);

    /** Another, such as JDBC's or Kafka's, takes classes and files among its options. */
    private static final Pattern FORMAT =
            Pattern.compile("(?i)parquet|orc|avro|csv|json|xml|text|binaryFile|delta|iceberg");

    /** Spark passes each option on to Hadoop, all of whose settings have a dot. The others that it leaves out name files. */
    private static final Pattern OPTION =
            Pattern.compile("(?i)(?!paths$|.*(url|xsd))[\\w-]+|tollgate\\.pattern\\.\\d+");

    /** A name without a dot is a variable. Hive's JDBC driver sets the last but one, and the extension the last. */
    private static final Pattern SETTING = Pattern.compile("[^.]*|spark\\.tollgate\\..*"
            + "|spark\\.(sql|databricks\\.delta)\\.(?!analyzer\\.|catalog\\.|sources\\.(default|useV1)|(?i:.*(class|provider|python|pyspark))).*"
            + "|spark\\.scheduler\\.pool|hive\\.server2\\.thrift\\.resultset\\..*"
            + "|mapreduce\\.fileoutputcommitter\\.algorithm\\.version");

    /** Each session gets the server's own {@code --hiveconf} options, which are system properties. A client may change those later. */
    private static final Properties AT_START =
            (Properties) System.getProperties().clone();

    private Guests() {}

    /** A token for the one tenant of all statements gives its users nothing new. */
    static boolean arePossible(Settings settings) {
        return settings.sharesToken();
    }

    static boolean sentThis(Settings settings) {
        return !CurrentUserContext.getCurrentUserOrEmpty().isEmpty() && arePossible(settings);
    }

    public static void addTo(SparkSessionExtensions extensions, Settings settings) {
        if (!arePossible(settings)) {
            return;
        }
        checkTokenLiesApart(settings);
        FUNCTIONS.forEach(name -> guard(extensions, name, settings));
        // A client can also give settings as it connects, with no statement.
        extensions.injectHintResolutionRule(session -> new Rule<LogicalPlan>() {
            @Override
            public LogicalPlan apply(LogicalPlan plan) {
                if (sentThis(settings) && !(plan instanceof ResetCommand)) {
                    CollectionConverters.asJava(session.conf().getAll())
                            .forEach((key, value) -> checkSetting(session, key, value));
                }
                return plan;
            }
        });
        // Every plan comes here before it runs, however it was sent, and with its views filled in.
        extensions.injectPlanNormalizationRule(session -> new Rule<LogicalPlan>() {
            @Override
            public LogicalPlan apply(LogicalPlan plan) {
                if (sentThis(settings)) {
                    plan.foreachWithSubqueries(step -> {
                        check(session, step);
                        return BoxedUnit.UNIT;
                    });
                }
                return plan;
            }
        });
    }

    /** Spark can call a function while it is still analyzing, as in VALUES, so the check is where it looks the name up. */
    private static void guard(SparkSessionExtensions extensions, String name, Settings settings) {
        FunctionIdentifier function = new FunctionIdentifier(name);
        var plain = FunctionRegistry.builtin();
        Function1<Seq<Expression>, Expression> guarded = arguments -> {
            if (sentThis(settings)) {
                throw refusal("The function " + name);
            }
            return (Expression) plain.lookupFunction(function, arguments);
        };
        extensions.injectFunction(
                new Tuple3<>(function, plain.lookupFunction(function).get(), guarded));
    }

    private static void check(SparkSession session, LogicalPlan step) {
        if (STEPS.contains(step.getClass())) {
            throw refusal(step.nodeName());
        } else if (step instanceof SetCommand set
                && set.kv().isDefined()
                && set.kv().get()._2().isDefined()) {
            checkSetting(session, set.kv().get()._1(), set.kv().get()._2().get());
        } else if (step instanceof CreateTempViewUsing view) {
            checkSource(Option.apply(view.provider()), view.options());
        } else if (step instanceof InsertIntoDataSourceDirCommand write) {
            checkSource(Option.apply(write.provider()), write.storage());
        } else if (step instanceof CreateTableLikeCommand create) {
            checkSource(create.provider(), create.fileFormat());
        } else if (step instanceof CreateDataSourceTableCommand create) {
            checkSource(create.table());
        } else if (step instanceof CreateDataSourceTableAsSelectCommand create) {
            checkSource(create.table());
        }
        for (Object field : Scala.list(step.productIterator().toList())) {
            if (field instanceof TableSpec table) {
                checkSource(table.provider(), table.options());
                Scala.list(table.properties().keys().toList()).stream()
                        .filter(key -> key.startsWith("option."))
                        .forEach(key -> checkOption(key.substring("option.".length())));
                if (table.serde().isDefined()) {
                    throw refusal("A SerDe");
                }
            }
        }
    }

    private static void checkSource(CatalogTable table) {
        checkSource(table.provider(), table.storage());
    }

    private static void checkSource(Option<String> format, CatalogStorageFormat storage) {
        if (storage.serde().isDefined() || storage.inputFormat().isDefined()) {
            throw refusal("A SerDe");
        }
        checkSource(format, storage.properties());
    }

    private static void checkSource(Option<String> format, Map<String, String> options) {
        Scala.list(format.toList()).forEach(Guests::checkFormat);
        Scala.list(options.keys().toList()).forEach(Guests::checkOption);
    }

    private static void checkFormat(String format) {
        if (!FORMAT.matcher(format).matches()) {
            throw refusal("The source " + format);
        }
    }

    static void checkOption(String key) {
        if (!OPTION.matcher(key).matches()) {
            throw refusal("The option " + key);
        }
    }

    /** A session begins with a copy of all the application's settings. */
    private static void checkSetting(SparkSession session, String key, String value) {
        if (!SETTING.matcher(key).matches()
                && !value.equals(AT_START.getProperty(key))
                && !value.equals(session.sparkContext().conf().get(key, null))) {
            throw refusal("The setting " + key);
        }
    }

    /** To infer a schema, Spark opens what a path matches before any scan is checked, and its errors quote what it read. */
    static void checkMatch(Path match, Settings settings) {
        String path = Folder.normal(match);
        boolean known = settings.folders().all().stream()
                .anyMatch(folder ->
                        path.startsWith(folder.path()) || folder.path().startsWith(path));
        if (!known || Folders.isUnder(token(settings), match)) {
            throw refusal("The path " + match + ", which lies outside the known folders,");
        }
    }

    private static void checkTokenLiesApart(Settings settings) {
        settings.folders().all().stream()
                .filter(folder -> Folders.isUnder(token(settings), folder))
                .findFirst()
                .ifPresent(folder -> {
                    throw new PlacementException("Any user could read " + Settings.PREFIX
                            + "tokenFile as a table, since it lies in " + folder.path() + ". Move it out.");
                });
    }

    private static Path token(Settings settings) {
        return new Path(new File(requireNonNull(settings.credentials().tokenFile())).toURI());
    }

    private static PlacementException refusal(String what) {
        return new PlacementException(what + " could read this server's token, which acts for every tenant. Ask the"
                + " platform team to set it up for you, or use an application of your own.");
    }
}
