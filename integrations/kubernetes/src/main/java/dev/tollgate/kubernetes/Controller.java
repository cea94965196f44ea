package dev.tollgate.kubernetes;

import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import io.fabric8.kubernetes.api.model.HasMetadata;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.batch.v1.Job;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.informers.ResourceEventHandler;
import io.fabric8.kubernetes.client.informers.SharedIndexInformer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches Jobs and their pods, and wakes each Job's keeper while this copy leads. */
public final class Controller {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
    private static final String BY_JOB = "job";
    private static final long LIST_PAGE = 1000;
    private static final long TICK_MS = 250;
    private static final long TOPOLOGY_MS = 5000;
    private static final long WAIT_REASONS_MS = 3000;
    private static final long STRAYS_MS = 2000;

    private final Map<String, JobKeeper> keepers = new ConcurrentHashMap<>();
    private final Metrics metrics = new Metrics();
    private final Steps steps = new Steps(this::step, metrics);
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(4);
    private final SharedIndexInformer<Job> jobs;
    private final SharedIndexInformer<Pod> pods;
    private final Surroundings around;
    private final Election election;

    private Controller(Settings settings, KubernetesClient kubernetes, TollgateClient tollgate) {
        jobs = kubernetes
                .batch()
                .v1()
                .jobs()
                .inAnyNamespace()
                .withLabel(Names.MANAGED, "true")
                .withLimit(LIST_PAGE)
                .runnableInformer(0);
        pods = kubernetes
                .pods()
                .inAnyNamespace()
                .withLabel(Names.JOB_UID)
                .withoutField("status.phase", "Succeeded")
                .withoutField("status.phase", "Failed")
                .withLimit(LIST_PAGE)
                .runnableInformer(0);
        InstantSource date = InstantSource.system();
        election = new Election(kubernetes, settings.election(), metrics);
        ApiServer api = new ApiServer(kubernetes);
        around = new Surroundings(
                settings,
                tollgate,
                new LatestTopology(tollgate),
                api,
                new PodStopper(api),
                new Timetable(settings.kubeApiQps()),
                election::isLost,
                this::livePods,
                new Events(kubernetes, metrics, date),
                date);
    }

    /**
     * Returns once another copy has taken this one's place, and the caller must then exit. It leaves Tollgate's client open,
     * since closing that would cancel the running Jobs' queries.
     */
    public static void run(
            Settings settings, Path kubeconfig, ClientOptions options, @Nullable InetSocketAddress metrics)
            throws IOException {
        KubernetesClient kubernetes = Kubeconfig.connect(kubeconfig);
        new Controller(settings, kubernetes, TollgateClient.connect(options.withCancelStopped(false))).run(metrics);
    }

    private void run(@Nullable InetSocketAddress address) throws IOException {
        metrics.follow(keepers.values(), election.won::isDone);
        if (address != null) {
            metrics.serve(address, () -> jobs.hasSynced() && pods.hasSynced());
        }
        every(TOPOLOGY_MS, () -> {
            if (around.topology().refresh()) {
                keepers.keySet().forEach(this::wake);
            }
        });
        pods.addIndexers(Map.of(BY_JOB, pod -> List.of(jobKey(pod))));
        watch(pods, (pod, exists) -> wake(jobKey(pod)));
        watch(jobs, this::saw);
        LOG.info("It watches Jobs, and stands for election.");
        election.stand();
        election.won.join();
        LOG.info("It leads, and has {} Jobs.", keepers.size());
        every(TICK_MS, this::wakeDue);
        every(WAIT_REASONS_MS, () -> WaitReasons.tell(around.tollgate(), keepers.values()));
        every(STRAYS_MS, () -> Strays.stop(around, unkeptPods()));
        LOG.warn("{} has taken the lead, so this copy stops.", election.replaced.join());
    }

    private <T extends HasMetadata> void watch(SharedIndexInformer<T> informer, BiConsumer<T, Boolean> changed) {
        informer.addEventHandler(new ResourceEventHandler<>() {
            @Override
            public void onAdd(T object) {
                // They are a third of an object, and nothing here reads them.
                object.getMetadata().setManagedFields(List.of());
                changed.accept(object, true);
            }

            @Override
            public void onUpdate(T before, T object) {
                // After a gap in the watch, an object that was created anew with its name comes as a change.
                if (!before.getMetadata().getUid().equals(object.getMetadata().getUid())) {
                    changed.accept(before, false);
                }
                onAdd(object);
            }

            @Override
            public void onDelete(T object, boolean unknownState) {
                changed.accept(object, false);
            }
        });
        informer.exceptionHandler((started, fault) -> {
            metrics.failed(new IllegalStateException("The watch failed: " + fault, fault));
            return true;
        });
        informer.run();
    }

    private void saw(Job job, boolean watched) {
        String key = job.getMetadata().getNamespace() + "/" + job.getMetadata().getUid();
        keepers.compute(key, (same, known) -> {
            if (!watched && !election.won.isDone()) {
                return null;
            }
            JobKeeper keeper = known != null ? known : new JobKeeper(around, job, () -> wake(key));
            keeper.known.sawInWatch(job, watched);
            return keeper;
        });
        wake(key);
    }

    private void wake(String key) {
        JobKeeper keeper = keepers.get(key);
        if (keeper != null && election.won.isDone()) {
            steps.ask(key, keeper.isUrgent());
        }
    }

    private void wakeDue() {
        Instant now = around.date().instant();
        keepers.forEach((key, keeper) -> {
            if (keeper.isDue(now)) {
                wake(key);
            }
        });
    }

    private void step(String key) {
        JobKeeper keeper = keepers.get(key);
        if (keeper != null) {
            keeper.step();
            keepers.computeIfPresent(key, (same, known) -> known.canBeForgotten() ? null : known);
        }
    }

    private List<Pod> livePods(Job job) {
        String key = job.getMetadata().getNamespace() + "/" + job.getMetadata().getUid();
        return pods.getIndexer().byIndex(BY_JOB, key).stream()
                .filter(Jobs::isLive)
                .toList();
    }

    private List<Pod> unkeptPods() {
        return pods.getStore().list().stream()
                .filter(pod -> !keepers.containsKey(jobKey(pod)))
                .toList();
    }

    private static String jobKey(Pod pod) {
        return pod.getMetadata().getNamespace() + "/"
                + pod.getMetadata().getLabels().get(Names.JOB_UID);
    }

    private void every(long pauseMs, Runnable task) {
        Runnable guarded = () -> {
            try {
                task.run();
            } catch (RuntimeException fault) {
                metrics.failed(fault);
            }
        };
        var unused = timer.scheduleWithFixedDelay(guarded, 0, pauseMs, TimeUnit.MILLISECONDS);
    }
}
