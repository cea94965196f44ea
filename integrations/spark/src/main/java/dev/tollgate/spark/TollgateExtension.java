package dev.tollgate.spark;

import dev.tollgate.spark.files.DriverReads;
import dev.tollgate.spark.files.Guests;
import dev.tollgate.spark.files.JobGate;
import dev.tollgate.spark.settings.Caller;
import dev.tollgate.spark.settings.Settings;
import dev.tollgate.spark.settings.SharedToken;
import dev.tollgate.spark.shadow.Shadow;
import java.util.List;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import org.slf4j.LoggerFactory;
import scala.runtime.BoxedUnit;

/**
 * The class to name in {@code spark.sql.extensions}. It must load on any version of Spark, which only warns of an
 * extension that it cannot link, and then runs every query unchecked.
 */
public final class TollgateExtension implements SparkSessionExtensionsProvider {
    /** Those on which {@code testing/spark/run compare} has passed. Even a patch release can change a plan's rules. */
    private static final List<String> TESTED_VERSIONS = List.of("4.0.1");

    @Override
    public BoxedUnit apply(SparkSessionExtensions extensions) {
        boolean guardsToken = SharedToken.guard(extensions, SparkEnv.get().conf());
        if (Settings.isShadow(SparkEnv.get().conf())) {
            if (guardsToken) {
                HiveAnalyzer.addTo(extensions);
            }
            addShadow(extensions);
            return BoxedUnit.UNIT;
        }
        Settings settings = checkedSettings();
        TollgatePlugin.checkHasSeen(settings.folders());
        HiveAnalyzer.addTo(extensions);
        Caller.addTo(extensions, settings);
        Guests.addTo(extensions, settings);
        DriverReads.addTo(extensions, settings);
        JobGate.addTo(SparkContext.getOrCreate(), settings);
        Rules.addTo(extensions, settings.folders());
        return BoxedUnit.UNIT;
    }

    private static void addShadow(SparkSessionExtensions extensions) {
        try {
            Settings settings = checkedSettings();
            Shadow.addTo(
                    extensions,
                    SparkContext.getOrCreate(),
                    settings,
                    (session, plan) -> Rules.checkSources(session, plan, settings.folders()));
        } catch (RuntimeException fault) {
            LoggerFactory.getLogger(TollgateExtension.class)
                    .error("Tollgate would refuse this session, and quotes nothing: {}", fault.getMessage());
        }
    }

    private static Settings checkedSettings() {
        checkVersion(org.apache.spark.package$.MODULE$.SPARK_VERSION());
        return Settings.of(SparkEnv.get().conf());
    }

    static void checkVersion(String version) {
        if (!TESTED_VERSIONS.contains(version)) {
            throw new PlacementException("Tollgate's extension is not tested with Spark " + version
                    + ", and could give wrong results. Use Spark " + String.join(" or ", TESTED_VERSIONS) + ".");
        }
    }
}
