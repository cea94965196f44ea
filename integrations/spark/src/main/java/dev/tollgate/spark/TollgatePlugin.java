package dev.tollgate.spark;

import static java.util.Objects.requireNonNull;

import dev.tollgate.spark.executors.CheckedExecutors;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.ForbiddenFolders;
import dev.tollgate.spark.plan.ReadOnlyCopies;
import dev.tollgate.spark.settings.Settings;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.api.plugin.SparkPlugin;
import org.apache.spark.deploy.SparkHadoopUtil;
import org.jspecify.annotations.Nullable;

/**
 * The class to name in {@code spark.plugins}. It keeps a driver or an executor from starting where it could write one of a folder's
 * several copies, or read a folder that may not reach its site. The extension cannot, since Spark starts executors before the first session, and does not load it there.
 * In shadow mode, which refuses nothing, it does nothing.
 */
public final class TollgatePlugin implements SparkPlugin {
    /** The folders with which this driver started, and so its executors. */
    private static volatile List<Folder> seen = List.of();

    /** Refuses a session that has copied or restricted folders of which the plugin knew nothing. */
    static void checkHasSeen(Folders folders) {
        for (Folder folder : folders.all()) {
            if ((folder.hasCopies() || folder.allowedSites() != null) && !seen.contains(folder)) {
                throw new PlacementException(folder.path() + " has several copies or allowedSites,"
                        + " so Tollgate must check what each executor can do to it. Add "
                        + TollgatePlugin.class.getName()
                        + " to spark.plugins, and name the folder, before the SparkContext starts.");
            }
        }
    }

    @Override
    public DriverPlugin driverPlugin() {
        return new DriverPlugin() {
            private volatile @Nullable CheckedExecutors executors;

            @Override
            public Map<String, String> init(SparkContext context, PluginContext plugin) {
                if (Settings.isShadow(plugin.conf())) {
                    return Map.of();
                }
                Folders folders = Settings.of(plugin.conf()).folders();
                new ForbiddenFolders(folders, context.hadoopConfiguration(), List.of(folders.home())).check();
                new ReadOnlyCopies(folders, context.hadoopConfiguration()).check(folder -> true);
                seen = folders.all();
                if (!context.isLocal()) {
                    executors = CheckedExecutors.addTo(context);
                }
                return Map.of();
            }

            @Override
            public Object receive(Object executorId) {
                requireNonNull(executors).add((String) executorId);
                return true;
            }

            @Override
            public void shutdown() {
                seen = List.of();
            }
        };
    }

    @Override
    public ExecutorPlugin executorPlugin() {
        return new ExecutorPlugin() {
            @Override
            public void init(PluginContext plugin, Map<String, String> fromDriver) {
                if (plugin.executorID().equals("driver")) {
                    return; // A local master's executor is the driver.
                }
                if (Settings.isShadow(plugin.conf())) {
                    return;
                }
                // The context's own hostname() fails in an executor, which has no address.
                String host = SparkEnv.get().blockManager().blockManagerId().host();
                Settings settings = Settings.of(plugin.conf());
                List<String> here = settings.sites().values().stream()
                        .filter(site -> site.has(host))
                        .map(Settings.Site::name)
                        .toList();
                Configuration conf = SparkHadoopUtil.get().newConfiguration(plugin.conf());
                new ForbiddenFolders(settings.folders(), conf, here).check();
                new ReadOnlyCopies(settings.folders(), conf)
                        .check(folder -> folder.sites().stream().anyMatch(here::contains));
                Failable.get(() -> plugin.ask(plugin.executorID()));
            }
        };
    }
}
