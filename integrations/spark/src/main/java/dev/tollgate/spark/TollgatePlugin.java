package dev.tollgate.spark;

import static java.util.Objects.requireNonNull;

import dev.tollgate.spark.executors.CheckedExecutors;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.FolderWatch;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.ForbiddenFolders;
import dev.tollgate.spark.plan.PathCheck;
import dev.tollgate.spark.plan.ReadOnlyCopies;
import dev.tollgate.spark.settings.Settings;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
 * The class to name in {@code spark.plugins}. It keeps a driver or an executor from running where it could write one of a folder's
 * several copies, or read a folder that may not reach its site. The extension cannot, since Spark starts executors before the first session, and does not load it there.
 * In shadow mode, which refuses nothing, it does nothing.
 */
public final class TollgatePlugin implements SparkPlugin {
    /** EX_NOPERM of sysexits.h. */
    private static final int EXIT_STATUS = 77;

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
            private volatile @Nullable FolderWatch watch;

            @Override
            public Map<String, String> init(SparkContext context, PluginContext plugin) {
                if (Settings.isShadow(plugin.conf())) {
                    return Map.of();
                }
                Folders folders = Settings.of(plugin.conf()).folders();
                watch = new FolderWatch(
                        checks(folders, context.hadoopConfiguration(), List.of(folders.home()), folder -> true),
                        refusal -> context.stop(EXIT_STATUS));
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
                Optional.ofNullable(watch).ifPresent(FolderWatch::close);
            }
        };
    }

    @Override
    public ExecutorPlugin executorPlugin() {
        return new ExecutorPlugin() {
            private volatile @Nullable FolderWatch watch;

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
                Predicate<Folder> keptHere = folder -> folder.sites().stream().anyMatch(here::contains);
                // An orderly exit would let its tasks go on meanwhile.
                watch = new FolderWatch(
                        checks(settings.folders(), conf, here, keptHere),
                        refusal -> Runtime.getRuntime().halt(EXIT_STATUS));
                Failable.get(() -> plugin.ask(plugin.executorID()));
            }

            @Override
            public void shutdown() {
                Optional.ofNullable(watch).ifPresent(FolderWatch::close);
            }
        };
    }

    private static List<PathCheck> checks(
            Folders folders, Configuration conf, List<String> sites, Predicate<Folder> expected) {
        return Stream.concat(
                        new ForbiddenFolders(folders, conf, sites).checks(),
                        new ReadOnlyCopies(folders, conf).checks(expected))
                .toList();
    }
}
