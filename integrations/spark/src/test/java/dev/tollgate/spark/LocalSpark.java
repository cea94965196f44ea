package dev.tollgate.spark;

import dev.tollgate.ports.Ports;
import dev.tollgate.spark.files.DriverReads;
import dev.tollgate.spark.files.Guests;
import dev.tollgate.spark.settings.Settings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import scala.runtime.BoxedUnit;

/** Plain Spark, in the test's own process. */
public final class LocalSpark {
    private LocalSpark() {}

    public static SparkSession start(Path warehouse) {
        return start(warehouse, none -> {});
    }

    public static SparkSession start(Path warehouse, Consumer<SparkSessionExtensions> rules) {
        return builder(warehouse, rules).getOrCreate();
    }

    /**
     * With the extension's rules, for a driver at fra. The folder {@code own} is kept there alone, and {@code copied} at sin too.
     * No Tollgate is running, so it suits only statements that need no admission.
     */
    static SparkSession withRules(Path lake, Map<String, String> more) {
        SparkConf conf = settings(lake);
        more.forEach(conf::set);
        Settings settings = Settings.of(conf);
        return builder(lake.resolve("own"), extensions -> {
                    Guests.addTo(extensions, settings);
                    DriverReads.addTo(extensions, settings);
                    Rules.addTo(extensions, settings.folders());
                })
                .config(conf)
                .getOrCreate();
    }

    public static SparkConf settings(Path lake) {
        SparkConf conf = new SparkConf(false)
                .set("spark.tollgate.url", "http://127.0.0.1:" + Ports.free())
                .set("spark.tollgate.driverSite", "fra")
                .set("spark.tollgate.folder.own.path", lake + "/own")
                .set("spark.tollgate.folder.own.sites", "fra")
                .set("spark.tollgate.folder.copied.path", lake + "/copied")
                .set("spark.tollgate.folder.copied.sites", "fra,sin")
                .set("spark.tollgate.folder.copied.primary", lake + "/copied");
        for (String site : List.of("fra", "sin")) {
            conf.set("spark.tollgate.site." + site + ".hosts", "unused")
                    .set("spark.tollgate.site." + site + ".relay", "unused")
                    .set("spark.tollgate.site." + site + ".scratch", lake + "/scratch");
        }
        return conf;
    }

    public static SparkSession.Builder builder(Path warehouse, Consumer<SparkSessionExtensions> rules) {
        return SparkSession.builder()
                .withExtensions(extensions -> {
                    rules.accept(extensions);
                    return BoxedUnit.UNIT;
                })
                .master("local[4]")
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.sql.warehouse.dir", warehouse.toString())
                .config("spark.sql.adaptive.enabled", false)
                .config("spark.sql.codegen.wholeStage", false);
    }
}
