package dev.tollgate.spark.settings;

import static dev.tollgate.spark.settings.Settings.PREFIX;

import dev.tollgate.spark.PlacementException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.CurrentUserContext;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.command.ResetCommand;
import org.apache.spark.sql.execution.command.SetCommand;
import scala.jdk.javaapi.CollectionConverters;
import scala.jdk.javaapi.OptionConverters;
import scala.runtime.BoxedUnit;

/** Whom a query is for, and on what terms. Nothing that a session sets can change the first, or loosen the second. */
public record Caller(String tenant, Terms terms) {
    /**
     * A thread of Spark's pools keeps the login of whoever first used it, but takes each query's local properties.
     * Session settings become local properties too, if they begin with "spark", so this does not.
     */
    private static final String USER = "tollgate.user";

    private static final String UNKNOWN = "";

    /** Notes who sent each statement. Refuses a SET before it spoils the session, and a local property that would be lost. */
    public static void addTo(SparkSessionExtensions extensions, Settings settings) {
        // Spark Connect keeps analyzed plans, and runs them again without the check.
        extensions.injectPlanNormalizationRule(session -> new Rule<LogicalPlan>() {
            @Override
            public LogicalPlan apply(LogicalPlan plan) {
                noteUser(session.sparkContext(), settings);
                return plan;
            }
        });
        extensions.injectCheckRule(session -> (LogicalPlan plan) -> {
            SparkContext context = session.sparkContext();
            noteUser(context, settings);
            if (plan instanceof SetCommand set
                    && set.kv().isDefined()
                    && set.kv().get()._2().isDefined()) {
                terms(
                        context,
                        settings,
                        Map.of(set.kv().get()._1(), set.kv().get()._2().get()));
            }
            if (!(plan instanceof SetCommand || plan instanceof ResetCommand)) {
                checkLocalProperties(session);
            }
            return BoxedUnit.UNIT;
        });
    }

    /**
     * While Spark runs a statement, it overwrites the thread's local properties with the session's settings, and keeps their old
     * values out of reach. So a difference can be seen only before then. Afterwards, one means that the session has changed.
     */
    private static void checkLocalProperties(SparkSession session) {
        Properties local = session.sparkContext().getLocalProperties();
        if (local.getProperty(SQLExecution.EXECUTION_ID_KEY()) != null) {
            return;
        }
        local.stringPropertyNames().stream().filter(SettingsReader::isOurs).forEach(key -> {
            String own = local.getProperty(key);
            String sessions = session.conf().get(key, own);
            if (!sessions.equals(own)) {
                throw new PlacementException("This thread's local property " + key + " is " + own
                        + ", but Spark would replace it with the session's " + sessions
                        + ". Clear the property. To give a thread its own terms, use SET in a newSession().");
            }
        });
    }

    /** A thread's local properties add to its session's settings, and hold those with which its statement began. */
    public static Caller of(SparkSession session, Settings settings) {
        SparkContext context = session.sparkContext();
        Map<String, String> own =
                new HashMap<>(CollectionConverters.asJava(session.conf().getAll()));
        Properties local = context.getLocalProperties();
        local.stringPropertyNames().forEach(key -> own.put(key, local.getProperty(key)));
        String tenant = settings.tenant() == null ? user(context, settings) : settings.tenant();
        if (settings.tenant() == null && tenant.equals(UNKNOWN)) {
            throw new PlacementException("Tollgate cannot tell whom to bill, since Spark Connect does not authenticate"
                    + " its users. Set " + PREFIX + "tenant, or check each client's user_id and set " + PREFIX
                    + "trustConnectUsers.");
        }
        return new Caller(tenant, terms(context, settings, own));
    }

    /** A tenant owns the IDs that begin with its name and a colon. A name that no ID can begin with owns none. */
    public String idPrefix() {
        return tenant.matches("[A-Za-z0-9._+=-]{1,150}") ? tenant + ":" : "";
    }

    private static void noteUser(SparkContext context, Settings settings) {
        context.setLocalProperty(USER, user(context, settings));
    }

    /** Who logged in, as over Connect or Thrift, or else who runs the application. */
    private static String user(SparkContext context, Settings settings) {
        Optional<String> claimed =
                OptionConverters.toJava(SparkSession.getActiveSession()).flatMap(ConnectSessions::userOf);
        if (claimed.isPresent()) {
            return settings.trustsConnectUsers() ? claimed.get() : UNKNOWN;
        }
        String noted = context.getLocalProperty(USER);
        if (noted != null && context.getLocalProperty(SQLExecution.EXECUTION_ID_KEY()) != null) {
            return noted;
        }
        String loggedIn = CurrentUserContext.getCurrentUserOrEmpty();
        return loggedIn.isEmpty() ? context.sparkUser() : loggedIn;
    }

    /** A session begins with a copy of all the application's settings. */
    private static Terms terms(SparkContext context, Settings settings, Map<String, String> own) {
        Map<String, String> changes = new HashMap<>();
        own.forEach((key, value) -> {
            if (SettingsReader.isOurs(key) && !value.equals(context.conf().get(key, null))) {
                if (Terms.KEYS.stream().noneMatch(known -> key.equals(PREFIX + known))) {
                    throw new PlacementException("A session may not set " + key + ". Under " + PREFIX
                            + " it may set only " + Terms.KEYS + ".");
                }
                changes.put(key, value.strip());
            }
        });
        return settings.terms().with(changes);
    }
}
