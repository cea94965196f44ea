package dev.tollgate.spark.settings;

import static dev.tollgate.spark.settings.Settings.PREFIX;

import dev.tollgate.spark.PlacementException;
import java.util.Properties;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.CurrentUserContext;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;

/**
 * Closes the ways into a server's process that no check of a statement sees, where it holds a token for every tenant. Code in
 * a process can use whatever that process can, so there is no place to hide the token.
 */
public final class SharedToken {
    private static final String INTERCEPTORS = "spark.connect.grpc.interceptor.classes";
    private static final String CURE = " Set " + PREFIX + "tenant, and give the server a token for that tenant alone."
            + " Tollgate must be up to confirm that.";

    private SharedToken() {}

    /** Returns whether the token needs guards. It reads only the token's settings, since shadow mode goes on with wrong ones. */
    public static boolean guard(SparkSessionExtensions extensions, SparkConf conf) {
        if (!isShared(conf)) {
            return false;
        }
        if (ConnectSessions.serverHasStarted()) {
            throw connectRefusal();
        }
        conf.set(INTERCEPTORS, NoConnectServer.class.getName());
        KeptFromHive.install();
        if (Settings.isShadow(conf)) {
            extensions.injectHintResolutionRule(session -> new NoGuests(conf));
        }
        return true;
    }

    private static boolean isShared(SparkConf conf) {
        SettingsReader reader = new SettingsReader(conf);
        Credentials credentials = Settings.credentials(reader);
        String tenant = reader.optional("tenant");
        try {
            return credentials.tokenFile() != null
                    && (tenant == null || !TokenScope.isForAlone(tenant, Settings.urls(reader), credentials));
        } catch (PlacementException | IllegalArgumentException wrongUrl) {
            return true;
        }
    }

    private static PlacementException connectRefusal() {
        return new PlacementException(
                "A Spark Connect client runs its own code on the server, and could read this server's"
                        + " token, which acts for every tenant." + CURE);
    }

    /** A Connect server makes its interceptors before it listens. */
    public static final class NoConnectServer {
        public NoConnectServer() {
            throw connectRefusal();
        }
    }

    /** Shadow mode checks no statement before it runs. */
    private static final class NoGuests extends Rule<LogicalPlan> {
        private final SparkConf conf;

        NoGuests(SparkConf conf) {
            this.conf = conf;
        }

        @Override
        public LogicalPlan apply(LogicalPlan plan) {
            if (!CurrentUserContext.getCurrentUserOrEmpty().isEmpty() && isShared(conf)) {
                throw new PlacementException(
                        "In shadow mode, a user's code could read this server's token, which acts for"
                                + " every tenant." + CURE);
            }
            return plan;
        }
    }

    /**
     * The process's system properties. Hive sets any that a Thrift client names as it connects, with no hook before that. They
     * choose, for example, the proxy that the token goes through.
     */
    private static final class KeptFromHive extends Properties {
        private static final long serialVersionUID = 1;
        private static final String SESSION = "org.apache.hive.service.cli.session.HiveSessionImpl";

        static synchronized void install() {
            Properties plain = System.getProperties();
            if (!(plain instanceof KeptFromHive)) {
                Properties kept = new KeptFromHive();
                kept.putAll(plain);
                System.setProperties(kept);
            }
        }

        @Override
        public synchronized Object setProperty(String key, String value) {
            if (StackWalker.getInstance()
                    .walk(frames ->
                            frames.anyMatch(frame -> frame.getClassName().equals(SESSION)
                                    && frame.getMethodName().equals("setVariable")))) {
                throw new PlacementException("A connection may not set the system property " + key
                        + ", since it could then" + " read this server's token, which acts for every tenant.");
            }
            return super.setProperty(key, value);
        }

        /** Only this process needs the check. */
        private Object writeReplace() {
            Properties plain = new Properties();
            plain.putAll(this);
            return plain;
        }
    }
}
