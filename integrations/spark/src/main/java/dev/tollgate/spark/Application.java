package dev.tollgate.spark;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.Link;
import dev.tollgate.sizing.Sizes;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerApplicationEnd;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd;
import org.apache.spark.status.api.v1.ExecutorSummary;

/** What all the queries of one Spark application share. */
final class Application extends SparkListener {
    private static final Map<SparkContext, Application> RUNNING = new ConcurrentHashMap<>();
    private static final Cleaner CLEANER = Cleaner.create();

    /** An analyst waits this long to hear that Tollgate is down. It outlasts an election. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final Duration TOPOLOGY_AGE = Duration.ofMinutes(1);

    final SparkContext context;
    final Settings settings;
    final TollgateClient client;
    final Sizes sizes;
    final ColumnShares columnShares;

    /** The queries whose rows a SQL execution still reads, by its ID. */
    private final Map<Long, List<QueryRun>> inUse = new ConcurrentHashMap<>();

    private final Map<Runnable, CompletableFuture<?>> releases = new ConcurrentHashMap<>();
    private double narrowestGbps;
    private long topologyNanos;

    private Application(SparkContext context) {
        this.context = context;
        settings = Settings.of(context.conf());
        Credentials credentials = settings.credentials();
        Path scratch = Path.of(settings.site(settings.home()).scratch());
        try {
            Files.createDirectories(scratch);
            client = TollgateClient.connect(ClientOptions.of(settings.urls())
                    .withToken(credentials.token())
                    .withAuthority(credentials.caFile() == null ? null : Path.of(credentials.caFile()))
                    .withPatience(PATIENCE));
        } catch (IOException fault) {
            throw new PlacementException("Tollgate's extension cannot start: " + fault, fault);
        }
        columnShares = new ColumnShares(context.hadoopConfiguration());
        sizes = new Sizes(scratch.resolve("learned-sizes"));
        // A task must wait for its own site, however busy that is. Spark reads these anew for each stage.
        for (String level : List.of("", ".process", ".node", ".rack")) {
            context.conf().set("spark.locality.wait" + level, level.equals(".process") ? "0" : "365d");
        }
        context.addSparkListener(this);
    }

    static Application of(SparkSession session) {
        return RUNNING.computeIfAbsent(session.sparkContext(), Application::new);
    }

    /** The hosts that have executors now, for each site that has any. */
    Map<String, List<String>> hostsBySite() {
        Map<String, List<String>> hosts = new TreeMap<>();
        executorsBySite()
                .forEach((site, executors) -> hosts.put(
                        site,
                        executors.stream().map(Application::host).distinct().toList()));
        return hosts;
    }

    /** What one step may ask for: a quarter of the smallest site, so that it fits anywhere beside the other steps. */
    int mostCores() {
        return executorsBySite().values().stream()
                .mapToInt(executors ->
                        executors.stream().mapToInt(ExecutorSummary::totalCores).sum() / 4)
                .min()
                .orElse(1);
    }

    /** Of the links at the sites that Spark uses. */
    synchronized double narrowestGbps() {
        if (narrowestGbps == 0 || System.nanoTime() - topologyNanos > TOPOLOGY_AGE.toNanos()) {
            narrowestGbps = BlockingClient.await(client.topology()).topology().links().stream()
                    .filter(link -> settings.sites().containsKey(link.a())
                            || settings.sites().containsKey(link.b()))
                    .mapToDouble(Link::gbps)
                    .filter(gbps -> gbps > 0)
                    .min()
                    .orElse(Double.POSITIVE_INFINITY);
            topologyNanos = System.nanoTime();
        }
        return narrowestGbps;
    }

    /** Spark's own limit on what is collected, since these rows bypass it. */
    void checkResultSize(List<String> files) {
        long limit = context.conf().getSizeAsBytes("spark.driver.maxResultSize", "1g");
        long bytes = files.stream()
                .mapToLong(file -> Path.of(file).toFile().length())
                .sum();
        if (limit > 0 && bytes > limit) {
            throw new PlacementException(
                    "The result has " + bytes + " bytes, more than spark.driver.maxResultSize. Write it to a table.");
        }
    }

    /** Keeps the lease until the present SQL execution ends, and the files for as long as the RDD can be read. */
    void keep(QueryRun run, RDD<?> rows) {
        CLEANER.register(rows, run.scratch::deleteAtHome);
        String execution = context.getLocalProperty(SQLExecution.EXECUTION_ID_KEY());
        if (execution == null) {
            run.release();
        } else {
            run.cancelJobsOnLoss(context.getLocalProperty(SQLExecution.EXECUTION_ROOT_ID_KEY()));
            inUse.computeIfAbsent(Long.valueOf(execution), id -> new CopyOnWriteArrayList<>())
                    .add(run);
        }
    }

    /** The analyst does not wait for a release, but the application's end does. */
    void inBackground(Runnable release) {
        CompletableFuture<?> done = CompletableFuture.runAsync(release, Application::onNewThread);
        releases.put(release, done);
        var unused = done.whenComplete((nothing, fault) -> releases.remove(release));
    }

    /** A new thread inherits its parent's job group, scheduler pool and SQL execution. */
    static void onNewThread(Runnable task) {
        Thread thread = new Thread(task, "tollgate");
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public void onOtherEvent(SparkListenerEvent event) {
        if (event instanceof SparkListenerSQLExecutionEnd end) {
            Stream.ofNullable(inUse.remove(end.executionId()))
                    .flatMap(List::stream)
                    .forEach(QueryRun::release);
        }
    }

    @Override
    public void onApplicationEnd(SparkListenerApplicationEnd end) {
        CompletableFuture.allOf(releases.values().toArray(CompletableFuture[]::new))
                .handle((nothing, fault) -> true)
                .completeOnTimeout(false, PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .join();
        RUNNING.remove(context);
        client.close();
    }

    private Map<String, List<ExecutorSummary>> executorsBySite() {
        Map<String, List<ExecutorSummary>> bySite = new TreeMap<>();
        for (ExecutorSummary executor : Scala.list(context.statusStore().executorList(true))) {
            settings.sites().values().stream()
                    .filter(site -> executor.totalCores() > 0 && site.has(host(executor)))
                    .findFirst()
                    .ifPresent(site -> bySite.computeIfAbsent(site.name(), name -> new ArrayList<>())
                            .add(executor));
        }
        return bySite;
    }

    private static String host(ExecutorSummary executor) {
        return executor.hostPort().replaceFirst(":\\d+$", "");
    }
}
