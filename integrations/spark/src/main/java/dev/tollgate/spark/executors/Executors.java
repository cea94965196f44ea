package dev.tollgate.spark.executors;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.settings.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.spark.ExecutorAllocationClient;
import org.apache.spark.SparkContext;
import org.apache.spark.status.api.v1.ExecutorSummary;

/** The executors that take tasks, by site. One that is excluded or being decommissioned takes none. */
public final class Executors {
    /** Executors register a little after they are asked for, or after their host comes back. */
    public static final Duration WAIT = Duration.ofSeconds(30);

    /** Dynamic allocation may have to boot a machine. For this long, the wait begins only once the driver's site has one. */
    private static final Duration COLD_START = Duration.ofMinutes(5);

    /** A site that is down must not make the others grow without end. */
    private static final int MOST_ASKED_PER_SITE = 8;

    /** A site that gave none in that time is done without for this long. */
    private static final Duration RETRY = Duration.ofMinutes(5);

    /** A query that kills its own executors must end. */
    private static final int MOST_LOSSES = 4;

    private static final long POLL_MS = 100;

    private final SparkContext context;
    private final Settings settings;
    private final SiteScheduling scheduling;
    private final ExecutorRequest request;
    private final Map<String, Long> absentSinceNanos = new ConcurrentHashMap<>();

    /** One query's pins. */
    public final class Pins {
        private final Set<String> reliedOn = ConcurrentHashMap.newKeySet();
        private volatile boolean foundNone;
        private int losses;

        public Pin pin(String site, int cores) {
            List<ExecutorSummary> present = await(Set.of(site)).getOrDefault(site, List.of());
            if (present.isEmpty()) {
                foundNone = true;
                throw noneAt(site);
            }
            present.forEach(executor -> reliedOn.add(executor.id()));
            List<String> hosts = hosts(present);
            scheduling.watch(hosts);
            return new Pin(settings.site(site), hosts, cores);
        }

        /** Whether a pin has lost an executor since this was last asked, so that a failed job is worth another try. */
        public boolean lostAny() {
            boolean lost = reliedOn.retainAll(
                    usable().stream().map(ExecutorSummary::id).collect(Collectors.toSet()));
            lost |= foundNone;
            foundNone = false;
            return lost && ++losses <= MOST_LOSSES;
        }
    }

    public Executors(SparkContext context, Settings settings) {
        this.context = context;
        this.settings = settings;
        request = new ExecutorRequest(context);
        scheduling = new SiteScheduling(context, () -> hosts(usable()));
        if (!settings.shadow()) {
            scheduling.start();
        }
    }

    public Pins pins() {
        return new Pins();
    }

    public boolean hasAnyAt(String site) {
        return hosts(usable()).stream().anyMatch(settings.site(site)::has);
    }

    /** Of each site that has executors, once those that can be expected have come. The driver's is always among them. */
    public Map<String, Integer> awaitCores() {
        Map<String, Integer> cores = new TreeMap<>();
        await(settings.sites().keySet())
                .forEach((site, executors) -> cores.put(
                        site,
                        executors.stream().mapToInt(ExecutorSummary::totalCores).sum()));
        if (!cores.containsKey(settings.home())) {
            throw noneAt(settings.home());
        }
        return cores;
    }

    /** No cluster manager takes an order for a site, so under dynamic allocation the total doubles until each has one. */
    private Map<String, List<ExecutorSummary>> await(Set<String> sites) {
        int most = usable().size() + MOST_ASKED_PER_SITE * settings.sites().size();
        long startNanos = System.nanoTime();
        long waitFromNanos = startNanos;
        while (true) {
            Map<String, List<ExecutorSummary>> present = bySite();
            absentSinceNanos.keySet().removeAll(present.keySet());
            List<String> missing = sites.stream()
                    .filter(site -> !present.containsKey(site) && isExpected(site))
                    .toList();
            long nowNanos = System.nanoTime();
            if (isDynamic() && missing.contains(settings.home()) && nowNanos - startNanos < COLD_START.toNanos()) {
                waitFromNanos = nowNanos;
            }
            if (missing.isEmpty() || nowNanos - waitFromNanos > WAIT.toNanos()) {
                missing.forEach(site -> absentSinceNanos.put(site, nowNanos));
                return present;
            }
            if (Thread.currentThread().isInterrupted()) {
                throw new PlacementException("The query was interrupted.");
            }
            if (isDynamic()) {
                request.renew(Math.min(most, 2 * usable().size() + missing.size()));
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MS));
        }
    }

    private boolean isExpected(String site) {
        Long since = absentSinceNanos.get(site);
        return site.equals(settings.home())
                || (isDynamic()
                        ? since == null || System.nanoTime() - since > RETRY.toNanos()
                        : System.currentTimeMillis() - context.startTime() < WAIT.toMillis());
    }

    private boolean isDynamic() {
        return context.executorAllocationManager().isDefined();
    }

    private Map<String, List<ExecutorSummary>> bySite() {
        Map<String, List<ExecutorSummary>> bySite = new TreeMap<>();
        for (ExecutorSummary executor : usable()) {
            List<String> sites = settings.sites().values().stream()
                    .filter(site -> site.has(host(executor)))
                    .map(Settings.Site::name)
                    .toList();
            if (sites.size() > 1) {
                throw new PlacementException("The host " + host(executor) + " matches " + Settings.PREFIX
                        + "site.NAME.hosts of each of " + sites + ". A host is at one site.");
            }
            sites.forEach(site ->
                    bySite.computeIfAbsent(site, name -> new ArrayList<>()).add(executor));
        }
        return Collections.unmodifiableMap(bySite);
    }

    /** Writes run at the driver's site, so an executor there counts only once it has been checked. */
    private List<ExecutorSummary> usable() {
        return Scala.list(context.statusStore().executorList(true)).stream()
                .filter(executor -> executor.totalCores() > 0 && !executor.isExcluded())
                .filter(executor -> !(CheckedExecutors.awaitsCheck(context, executor.id())
                        && settings.site(settings.home()).has(host(executor))))
                .filter(executor -> !(context.schedulerBackend() instanceof ExecutorAllocationClient cluster)
                        || cluster.isExecutorActive(executor.id()))
                .toList();
    }

    public PlacementException noneAt(String site) {
        return new PlacementException("No executor takes tasks at " + site
                + (site.equals(settings.home()) ? ", the driver's site" : "")
                + ". Check that one runs there and is not excluded, and that its host matches " + Settings.PREFIX
                + "site." + site + ".hosts.");
    }

    private static List<String> hosts(List<ExecutorSummary> executors) {
        return executors.stream().map(Executors::host).distinct().toList();
    }

    private static String host(ExecutorSummary executor) {
        return executor.hostPort().replaceFirst(":\\d+$", "");
    }
}
