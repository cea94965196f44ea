package dev.tollgate.spark;

import static java.util.Objects.requireNonNull;

import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateException;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Placement;
import dev.tollgate.sizing.Usage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.SQLExecution$;
import org.apache.spark.sql.execution.SparkPlan;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One execution of a plan, under a lease. It goes in rounds: run every work whose feeds are done, and fetch what they
 * made. Between the two, and after a site is lost, it has the rest placed again.
 */
final class QueryRun implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(QueryRun.class);

    /** Jobs are cancelled this long before the lease runs out. */
    private static final Duration STOP_MARGIN = Duration.ofSeconds(1);

    /** Executors register a little after their application starts, or after their host comes back. */
    private static final Duration EXECUTOR_WAIT = Duration.ofSeconds(30);

    private static final long WATCH_MS = 100;
    private static final int FETCHES_AT_ONCE = 8;

    /** Something on a thread of its own, which needs those sites and links, and executors at {@code computeSites}. */
    private record Step(String jobTag, Set<String> resources, Set<String> computeSites, FutureTask<?> task) {}

    final Scratch scratch;

    private final SparkSession session;
    private final Application application;
    private final Settings settings;
    private final SparkPlan plan;
    private final boolean endAtHome;
    private final Admission admission;

    /** Sites and links that nothing can cross. A site that has only lost its executors can still be read. */
    private final Set<String> lost = new TreeSet<>();

    private final Set<String> withoutExecutors = new TreeSet<>();
    private final Set<String> relaysUsed = ConcurrentHashMap.newKeySet();
    private List<Fragment> fragments = List.of();
    private @Nullable Demand demand;
    private boolean succeeded;

    /** With {@code endAtHome}, the lease keeps cores at the driver's site for the caller's own tasks. */
    QueryRun(SparkSession session, SparkPlan plan, boolean endAtHome) {
        this.session = session;
        this.plan = plan;
        this.endAtHome = endAtHome;
        application = Application.of(session);
        settings = application.settings;
        admission = new Admission(application, session);
        scratch = new Scratch(application.context, settings.site(settings.home()));
    }

    /** Returns the paths of the result's files. */
    List<String> execute() {
        fragments = Fragments.cut(Plans.withSubqueryValues(plan), settings, endAtHome);
        Fragment last = fragments.get(fragments.size() - 1);
        try {
            awaitExecutorsAtHome();
            place();
            while (!last.isDone()) {
                round();
            }
        } catch (TollgateException fault) {
            throw new PlacementException(
                    (fault.status() == 0
                                    ? "Tollgate cannot be reached, so the query may not run. "
                                    : "Tollgate answered: ")
                            + fault.getMessage(),
                    fault);
        } catch (InvalidInputException fault) {
            throw new PlacementException("Tollgate cannot take the query: " + fault.getMessage(), fault);
        }
        succeeded = true;
        return scratch.atHome(last.files());
    }

    RDD<InternalRow> asRdd(List<String> files, int columns) {
        Pin home = pin(settings.home(), Integer.MAX_VALUE);
        return new PinnedRdd<>(RowFiles.rdd(application.context, files, columns), home, null);
    }

    /** For the jobs that read the result. */
    void cancelJobsOnLoss(String executionId) {
        String tag = SQLExecution$.MODULE$.executionIdJobTag(
                (org.apache.spark.sql.classic.SparkSession) session, Long.parseLong(executionId));
        var unused = admission
                .reservation()
                .lost()
                .thenAcceptAsync(
                        why -> application.context.cancelJobsWithTag(tag, "as Tollgate's lease was lost. " + why));
    }

    /** Ends the lease, and deletes the files at other sites. */
    void release() {
        application.inBackground(() -> {
            try {
                if (succeeded) {
                    admission.complete(
                            works().mapToLong(Work::bytes).sum() / 1e9,
                            works().mapToDouble(work -> work.coreS).sum(),
                            relaysUsed);
                } else {
                    admission.cancel();
                }
            } catch (TollgateException fault) {
                LOG.warn("A reservation was not released, and will expire: {}", fault.getMessage());
            }
            application.context.clearJobTags();
            application.context.clearJobGroup();
            scratch.deleteAbroad(application.hostsBySite());
        });
    }

    @Override
    public void close() {
        release();
        scratch.deleteAtHome();
    }

    private void round() {
        Throwable fault = await(works().filter(Work::isReady).map(this::start).toList());
        if (fault == null) {
            resizeIfOutgrown();
            fault = await(works().filter(work -> work.made != null && !work.fetched)
                    .map(this::fetch)
                    .toList());
        }
        if (fault != null) {
            recover(fault);
        } else {
            resizeIfOutgrown();
        }
    }

    private void resizeIfOutgrown() {
        if (demand().isOutgrown(placement())) {
            place();
        }
    }

    private void place() {
        Set<String> able = new TreeSet<>(application.hostsBySite().keySet());
        able.removeAll(withoutExecutors);
        able.removeAll(lost);
        demand = new Demand(application, fragments, lost);
        admission.obtain(demand, able);
    }

    /** A fault that no new loss explains is the query's own, so this cannot go on for ever. */
    private void recover(Throwable fault) {
        boolean explained = lost.addAll(admission.reservation().down());
        for (String site : resourcesOf(placement().parts().stream())) {
            if (settings.sites().containsKey(site)
                    && !lost.contains(site)
                    && !relay(site).isAlive()) {
                explained |= lost.add(site);
            }
        }
        explained |= withoutExecutors.addAll(
                emptyOf(placement().reserved().millicores().keySet()));
        if (!explained) {
            throw QueryRun.<RuntimeException>asItIs(fault);
        }
        if (lost.contains(settings.home()) || withoutExecutors.contains(settings.home())) {
            throw new PlacementException(
                    "The query stopped, since " + settings.home() + ", the driver's site, is down.", fault);
        }
        LOG.warn(
                "Placing the rest of {} again. Down: {}. Without executors: {}",
                admission.reservation().id(),
                lost,
                withoutExecutors);
        works().filter(work -> !work.fetched && work.outputs().anyMatch(output -> lost.contains(output.site())))
                .forEach(work -> work.made = null);
        place();
    }

    /** Those of the sites that have no executors. */
    private Set<String> emptyOf(Set<String> sites) {
        Set<String> empty = new TreeSet<>(sites);
        empty.removeAll(application.hostsBySite().keySet());
        return empty;
    }

    private boolean isHeldUp(Step step) {
        return !Collections.disjoint(admission.reservation().down(), step.resources())
                || !emptyOf(step.computeSites()).isEmpty();
    }

    private Step start(Work work) {
        Demand.Inputs inputs = demand().of(work);
        Map<String, Double> shares = Demand.shares(placement(), inputs.first());
        double cores = demand().inputs.get(inputs.first()).cores();
        Map<String, List<Shard>> shardsBySite = new TreeMap<>();
        if (shares.size() == 1) {
            shardsBySite.put(shares.keySet().iterator().next(), work.shards);
        } else {
            work.shards.get(0).deal(shares).forEach((site, shard) -> shardsBySite.put(site, List.of(shard)));
        }
        String id = admission.reservation().id();
        return step(resourcesOf(work), shardsBySite.keySet(), () -> {
            long startNanos = System.nanoTime();
            List<SiteJob> jobs = new ArrayList<>();
            List<FutureTask<List<Work.Output>>> running = new ArrayList<>();
            shardsBySite.forEach((site, shards) -> {
                Pin pin = pin(site, (int) Math.max(1, cores * shares.getOrDefault(site, 0.0) + 1e-6));
                SiteJob job =
                        new SiteJob(application.context, scratch, pin, work.fragment, reads(id, inputs, site, shards));
                jobs.add(job);
                running.add(fork(() -> job.run(broadcasts(id, inputs, site))));
            });
            List<Work.Output> made = new ArrayList<>();
            joinAll(running).forEach(made::addAll);
            work.coreS = jobs.stream().mapToDouble(SiteJob::coreS).sum();
            work.made = made;
            double gb = made.stream().mapToLong(Work.Output::bytes).sum() / 1e9;
            application.sizes.learn(
                    work.fragment.shape,
                    work.inputGb(),
                    new Usage(work.coreS, (System.nanoTime() - startNanos) / 1e9, gb));
            return true;
        });
    }

    private List<SiteJob.Read> reads(String id, Demand.Inputs inputs, String site, List<Shard> shards) {
        List<SiteJob.Read> reads = new ArrayList<>();
        for (Shard shard : shards) {
            Settings.Folder folder = shard.folder();
            reads.add(new SiteJob.Read(
                    shard,
                    folder.sites().contains(site)
                            ? null
                            : used(site).input(id, inputs.first() + reads.size(), folder.name())));
        }
        return reads;
    }

    private Map<Fragment, Relay> broadcasts(String id, Demand.Inputs inputs, String site) {
        Map<Fragment, Relay> relays = new HashMap<>();
        if (!site.equals(settings.home())) {
            inputs.broadcasts()
                    .forEach((feed, input) -> relays.put(feed, used(site).input(id, input, Settings.SCRATCH)));
        }
        return relays;
    }

    private Step fetch(Work work) {
        Demand.Inputs inputs = demand().of(work);
        String id = admission.reservation().id();
        List<Work.Output> abroad = work.outputs()
                .filter(output -> !output.site().equals(settings.home()))
                .toList();
        Semaphore slots = new Semaphore(FETCHES_AT_ONCE);
        return step(abroad.isEmpty() ? Set.of() : resourcesOf(work), Set.of(), () -> {
            List<FutureTask<Boolean>> copies = new ArrayList<>();
            for (Work.Output output : abroad) {
                Integer input = inputs.outputs().get(output.site());
                Relay relay = used(settings.home());
                Relay file = (input == null
                                ? relay.output(id, inputs.first(), output.site())
                                : relay.input(id, input, Settings.SCRATCH))
                        .at(output.file());
                slots.acquire();
                copies.add(fork(() -> {
                    try {
                        file.copyTo(
                                Path.of(scratch.atHome(List.of(output.file())).get(0)));
                        return true;
                    } finally {
                        slots.release();
                    }
                }));
            }
            joinAll(copies);
            work.fetched = true;
            return true;
        });
    }

    private Step step(Set<String> resources, Set<String> computeSites, Callable<?> body) {
        String tag = "tollgate-" + UUID.randomUUID();
        return new Step(tag, resources, computeSites, fork(() -> {
            application.context.addJobTag(tag);
            return body.call();
        }));
    }

    /** Waits for all, and returns the first fault. It stops those that a lost site holds up, and all if the lease ends. */
    private @Nullable Throwable await(List<Step> steps) {
        Throwable first = null;
        try {
            for (Step step : steps) {
                Throwable fault = await(step);
                first = first == null ? fault : first;
                if (fault != null && !isHeldUp(step)) {
                    return fault;
                }
            }
            return first;
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new PlacementException("The query was interrupted.", interrupted);
        } finally {
            steps.stream().filter(step -> !step.task().isDone()).forEach(this::stop);
        }
    }

    private @Nullable Throwable await(Step step) throws InterruptedException {
        while (true) {
            Reservation reservation = admission.reservation();
            if (reservation.remaining().compareTo(STOP_MARGIN) < 0) {
                throw new PlacementException("The query was stopped, since it lost its lease " + reservation.id() + ". "
                        + reservation.lost().getNow("Tollgate did not renew it in time."));
            }
            try {
                step.task().get(WATCH_MS, TimeUnit.MILLISECONDS);
                return null;
            } catch (ExecutionException failed) {
                Throwable cause = failed;
                while (cause instanceof ExecutionException && cause.getCause() != null) {
                    cause = cause.getCause();
                }
                return cause;
            } catch (TimeoutException stillRunning) {
                if (isHeldUp(step)) {
                    stop(step);
                    return new PlacementException("A site or link of the placement is down.");
                }
            }
        }
    }

    /** A step may be about to start its next job, so its jobs are cancelled until it has ended. */
    private void stop(Step step) {
        Application.onNewThread(() -> {
            while (!step.task().isDone() && !application.context.isStopped()) {
                application.context.cancelJobsWithTag(step.jobTag(), "by Tollgate");
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(WATCH_MS));
            }
        });
    }

    private <T> FutureTask<T> fork(Callable<T> body) {
        FutureTask<T> task = new FutureTask<>(() -> {
            SparkSession.setActiveSession(session);
            return body.call();
        });
        Application.onNewThread(task);
        return task;
    }

    /** Waits for all before it fails, so that a step which has ended has no job left. */
    private static <T> List<T> joinAll(List<FutureTask<T>> tasks) throws InterruptedException, ExecutionException {
        List<T> results = new ArrayList<>();
        ExecutionException first = null;
        for (FutureTask<T> task : tasks) {
            try {
                results.add(task.get());
            } catch (ExecutionException fault) {
                first = first == null ? fault : first;
            }
        }
        if (first != null) {
            throw first;
        }
        return results;
    }

    private void awaitExecutorsAtHome() {
        long startNanos = System.nanoTime();
        while (!application.hostsBySite().containsKey(settings.home())) {
            if (System.nanoTime() - startNanos > EXECUTOR_WAIT.toNanos()
                    || Thread.currentThread().isInterrupted()) {
                throw new PlacementException("No executor runs at " + settings.home() + ", the driver's site. Check "
                        + Settings.PREFIX + "site." + settings.home() + ".hosts.");
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(WATCH_MS));
        }
    }

    private Pin pin(String site, int cores) {
        Pin pin = new Pin(settings.site(site), application.hostsBySite().getOrDefault(site, List.of()), cores);
        scratch.willUse(pin);
        return pin;
    }

    /** The sites and links on the routes of its inputs and outputs. */
    private Set<String> resourcesOf(Work work) {
        Demand.Inputs inputs = demand().of(work);
        Set<Integer> own = new HashSet<>(inputs.broadcasts().values());
        own.addAll(inputs.outputs().values());
        if (inputs.first() >= 0) {
            IntStream.range(0, Math.max(1, work.shards.size())).forEach(shard -> own.add(inputs.first() + shard));
        }
        return resourcesOf(placement().parts().stream().filter(part -> own.contains(part.input())));
    }

    private static Set<String> resourcesOf(Stream<Placement.Part> parts) {
        Set<String> resources = new TreeSet<>();
        parts.flatMap(part -> Stream.of(part.route(), part.resultRoute())).forEach(route -> {
            resources.addAll(route);
            IntStream.range(1, route.size()).forEach(hop -> resources.add(route.get(hop - 1) + ">" + route.get(hop)));
        });
        return resources;
    }

    private Relay used(String site) {
        relaysUsed.add(site);
        return relay(site);
    }

    private Relay relay(String site) {
        return new Relay(settings.site(site).relay(), settings.credentials());
    }

    private Stream<Work> works() {
        return fragments.stream().flatMap(fragment -> fragment.works.stream());
    }

    private Demand demand() {
        return requireNonNull(demand);
    }

    private Placement placement() {
        return admission.reservation().placement();
    }

    /** Spark's own errors are checked exceptions, and callers catch them by type. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    private static <E extends Throwable> E asItIs(Throwable fault) throws E {
        throw (E) fault;
    }
}
