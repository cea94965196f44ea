package dev.tollgate.spark.run;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.Tenant;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Topology;
import dev.tollgate.sizing.Sizes;
import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.executors.Executors;
import dev.tollgate.spark.executors.Threads;
import dev.tollgate.spark.plan.ColumnShares;
import dev.tollgate.spark.relay.RelayClient;
import dev.tollgate.spark.settings.Credentials;
import dev.tollgate.spark.settings.Settings;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerApplicationEnd;
import org.apache.spark.sql.SparkSession;
import org.jspecify.annotations.Nullable;

/** What all the queries of one Spark application share. */
public final class Application extends SparkListener {
    private static final Map<SparkContext, Application> RUNNING = new ConcurrentHashMap<>();
    private static final Cleaner CLEANER = Cleaner.create();

    /** An analyst waits this long to hear that Tollgate is down. It outlasts an election. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** An outage may begin just after a probe, so the next one has that much less patience. */
    static final Duration BETWEEN_PROBES = Duration.ofMillis(500);

    private static final Duration HEADROOM_AGE = Duration.ofSeconds(1);
    private static final Duration TOPOLOGY_AGE = Duration.ofMinutes(1);

    final SparkContext context;
    public final Settings settings;
    final TollgateClient client;
    public final Executors executors;
    final ScratchOwner scratchOwner;
    final Sizes sizes;
    final SiteSpeeds speeds;
    final Headroom headroom;
    final ColumnShares columnShares;
    final AtomicInteger runningQueries = new AtomicInteger();
    final Schedule schedule = new Schedule();
    final Turnover turnover = new Turnover(Admission.LOCAL_WAIT);

    private final Set<Reservation> reservations = ConcurrentHashMap.newKeySet();
    private final Map<Runnable, CompletableFuture<?>> releases = new ConcurrentHashMap<>();
    private final Map<String, Queue<String>> dueForDeletion = new ConcurrentHashMap<>();
    private final ScheduledExecutorService scratchKeeper;
    private @Nullable Topology topology;
    private TenantTree tenants = TenantTree.EMPTY;
    private long topologyNanos;

    private Application(SparkContext context) {
        this.context = context;
        settings = Settings.of(context.conf());
        Credentials credentials = settings.credentials();
        Path scratch = Path.of(settings.site(settings.home()).scratch());
        try {
            if (!settings.shadow()) {
                Files.createDirectories(scratch);
            }
            client = TollgateClient.connect(credentials
                    .clientOptions(settings.urls())
                    .withFollowSpeeds(true)
                    .withPatience(PATIENCE.minus(BETWEEN_PROBES)));
        } catch (IOException fault) {
            throw new PlacementException("Tollgate's extension cannot start: " + fault, fault);
        }
        columnShares = new ColumnShares(context.hadoopConfiguration());
        sizes = new Sizes(settings.shadow() ? null : scratch.resolve("learned-sizes"));
        speeds = new SiteSpeeds(sizes);
        headroom = new Headroom(
                () -> client.request("GET", "/v1/capacity?kind=site", null, CapacityView.class),
                this::reservedMillicores,
                HEADROOM_AGE);
        executors = new Executors(context, settings);
        scratchOwner = ScratchOwner.of(context.conf());
        scratchKeeper = scratchOwner.keepFresh(scratch.toString(), ScratchOwner.FRESH_EVERY);
        context.addSparkListener(this);
    }

    public static Application of(SparkSession session) {
        return of(session.sparkContext());
    }

    public static Application of(SparkContext context) {
        return RUNNING.computeIfAbsent(context, Application::new);
    }

    void admitted(Reservation reservation) {
        reservations.removeIf(earlier -> !earlier.mayRun());
        reservations.add(reservation);
        turnover.admitted(reservation.placement().reserved().millicores().keySet(), System.nanoTime());
    }

    private Map<String, Long> reservedMillicores() {
        return reservations.stream()
                .filter(Reservation::mayRun)
                .flatMap(held -> held.placement().reserved().millicores().entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum));
    }

    /** The scratch folders at that site whose statements have ended. */
    Queue<String> dueForDeletion(String site) {
        return dueForDeletion.computeIfAbsent(site, name -> new ConcurrentLinkedQueue<>());
    }

    RelayClient relay(String site) {
        return new RelayClient(settings.relay(site), settings.credentials());
    }

    /** With those that have no Spark. */
    List<String> allSites() {
        return topology().sites().stream().map(site -> site.name()).toList();
    }

    double longestRoundTripS() {
        return links().mapToDouble(Link::rttMs).max().orElse(0) / 1e3;
    }

    double narrowestGbps() {
        return links().mapToDouble(Link::gbps).filter(gbps -> gbps > 0).min().orElse(Double.POSITIVE_INFINITY);
    }

    /** Those at the sites that Spark uses. */
    private Stream<Link> links() {
        return topology().links().stream()
                .filter(link -> settings.sites().containsKey(link.a())
                        || settings.sites().containsKey(link.b()));
    }

    /** For each site with executors, the cores that both they and Tollgate have. The driver's is always among them. */
    Map<String, Integer> awaitCores() {
        Map<String, Integer> cores = new TreeMap<>();
        if (settings.shadow()) {
            // Plain Spark may have its executors anywhere, and to wait for more would make dynamic allocation add them.
            settings.sites().keySet().forEach(site -> cores.put(site, Integer.MAX_VALUE));
        } else {
            cores.putAll(executors.awaitCores());
        }
        topology().sites().stream()
                .filter(site -> site.millicores() > 0)
                .forEach(site -> cores.computeIfPresent(
                        site.name(), (name, own) -> (int) Math.min(own, site.millicores() / 1000)));
        return cores;
    }

    /** Those that take no new work. A draining site's files are still read. */
    Set<String> closedSites() {
        return topology().sites().stream()
                .filter(site -> site.state() != Site.State.ACTIVE)
                .map(Site::name)
                .collect(Collectors.toSet());
    }

    /** Its own, or an ancestor's. */
    synchronized boolean hasCoreQuota(String tenant) {
        topology();
        for (Tenant level = tenants.find(tenant); level != null; level = level.parent()) {
            if (level.rules().maxCores() != null) {
                return true;
            }
        }
        return false;
    }

    /** A rejection may be the first sign of a change. */
    synchronized void forgetTopology() {
        topology = null;
    }

    private synchronized Topology topology() {
        if (topology == null || System.nanoTime() - topologyNanos > TOPOLOGY_AGE.toNanos()) {
            topology = BlockingClient.await(client.topology()).topology();
            tenants = new TenantTree(topology);
            topologyNanos = System.nanoTime();
        }
        return topology;
    }

    /** As it is now. */
    Estate estate() {
        return BlockingClient.await(client.topology()).estateAtOwnLevel();
    }

    /** Spark's own limit on what is collected, since these rows bypass it. */
    void checkResultSize(long bytes) {
        long limit = context.conf().getSizeAsBytes("spark.driver.maxResultSize", "1g");
        if (limit > 0 && bytes > limit) {
            throw new PlacementException(
                    "The result has " + bytes + " bytes, more than spark.driver.maxResultSize. Write it to a table.");
        }
    }

    static void whenUnreachable(Object reader, Runnable cleanUp) {
        CLEANER.register(reader, cleanUp);
    }

    /** A release that could not reach Tollgate is logged, and its lease expires. */
    void releaseInBackground(BooleanSupplier release) {
        inBackground(() -> {
            boolean unused = release.getAsBoolean();
        });
    }

    /** The analyst does not wait for a release, but the application's end does. */
    void inBackground(Runnable release) {
        CompletableFuture<?> done = CompletableFuture.runAsync(release, Threads::start);
        releases.put(release, done);
        var unused = done.whenComplete((nothing, fault) -> releases.remove(release));
    }

    @Override
    public void onApplicationEnd(SparkListenerApplicationEnd end) {
        CompletableFuture.allOf(releases.values().toArray(CompletableFuture[]::new))
                .handle((nothing, fault) -> true)
                .completeOnTimeout(false, PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .join();
        scratchKeeper.shutdown();
        scratchOwner.deleteAll(settings.site(settings.home()).scratch());
        RUNNING.remove(context);
        client.close();
    }
}
