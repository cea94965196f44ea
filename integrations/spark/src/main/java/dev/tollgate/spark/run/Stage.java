package dev.tollgate.spark.run;

import static java.util.Objects.requireNonNull;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.Reservation;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Placement;
import dev.tollgate.sizing.Usage;
import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.executors.Executors;
import dev.tollgate.spark.executors.Pin;
import dev.tollgate.spark.executors.Slots;
import dev.tollgate.spark.plan.DeletionVector;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Fragment;
import dev.tollgate.spark.plan.Interleaving;
import dev.tollgate.spark.plan.Shard;
import dev.tollgate.spark.relay.ListedCopies;
import dev.tollgate.spark.relay.RelayClient;
import dev.tollgate.spark.relay.RelayFault;
import dev.tollgate.spark.settings.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.jspecify.annotations.Nullable;

/** What runs under one lease: works on their cores, or the fetching of their outputs over its links. */
final class Stage {
    /** For cancelled tasks that take long to end. */
    private static final long RELEASE_WAIT_S = 60;

    final Reservation reservation;
    final Lease lease;
    final Demand demand;

    private final Statement statement;
    private final Application application;
    private final Settings settings;
    private final Placement placement;
    private final Supervisor supervisor;
    private final Lease cores;
    private final Map<String, Slots> slots = new ConcurrentHashMap<>();
    private final Map<Work, Map<String, Double>> coreSBySite = new HashMap<>();
    private final Executors.Pins pins;
    private final List<Work> toRun;
    private final Traffic traffic;
    private final CompletableFuture<Boolean> released = new CompletableFuture<>();

    /** {@code kept} has its cores, if its own reservation has only its transfers. */
    Stage(Statement statement, Executors.Pins pins, Demand demand, Reservation reservation, @Nullable Lease kept) {
        this.statement = statement;
        this.pins = pins;
        this.demand = demand;
        this.reservation = reservation;
        application = statement.application;
        settings = application.settings;
        placement = reservation.placement();
        lease = new Lease(reservation);
        cores = kept == null ? lease : kept;
        traffic = new Traffic(application, reservation.id());
        supervisor = new Supervisor(statement.session, this::keepToLease, reservation::down);
        toRun = demand.toRun();
    }

    /** Returns the first fault. An output that its placement does not cover is left for a later stage. */
    @Nullable
    Throwable run() {
        try {
            return runAndFetch();
        } catch (PlacementException fault) {
            if (reservation.gaveUp() && !Thread.currentThread().isInterrupted()) {
                return fault;
            }
            throw fault;
        }
    }

    private void keepToLease() {
        lease.check();
        cores.check();
        slots.values().forEach(own -> own.follow(application.context));
    }

    private @Nullable Throwable runAndFetch() {
        Throwable fault;
        try {
            toRun.forEach(work -> shares(demand.of(work).first()).keySet().forEach(this::openSlots));
            fault = supervisor.await(toRun.stream().map(this::start).toList());
        } finally {
            slots.values().forEach(Slots::close);
        }
        if (fault != null) {
            return fault;
        }
        traffic.allTasksEnded();
        slots.keySet().forEach(this::learnSpeed);
        Supplier<@Nullable Throwable> fetches = () -> supervisor.await(
                demand.works().stream().filter(this::covers).map(this::fetch).toList());
        return toRun.isEmpty()
                ? Cancellation.throughout(application.context, fetches)
                : Cancellation.during(application.context, fetches);
    }

    /**
     * Counts what relays have added to its bill. After a fault a claim may be on its way, so the sum is final only once it is released.
     *
     * @param succeeded whether {@link #run} found no fault
     */
    void countClaims(boolean succeeded) {
        Admission admission = statement.admission;
        if (traffic.sites().isEmpty()
                || placement.usd() == 0
                || (succeeded && admission.countClaimsWhileHeld(reservation))) {
            return;
        }
        statement.room.endBeside();
        statement.room.release();
        BlockingClient.await(released.completeOnTimeout(false, RELEASE_WAIT_S, TimeUnit.SECONDS));
        admission.countClaimsAtEnd(reservation, traffic.sites());
    }

    /** The sites and links of its placement. */
    Set<String> resources() {
        return resourcesOf(placement.parts().stream());
    }

    double plannedS() {
        return demand.plannedS();
    }

    double fullSpeedS() {
        return demand.fullSpeedS();
    }

    /** By site, so far. Any thread may ask. */
    Map<String, Double> usedSlotS() {
        Map<String, Double> used = new HashMap<>();
        slots.forEach((site, own) -> used.put(site, own.usedS()));
        return used;
    }

    /**
     * Once its cancelled tasks have ended. If they take long, the statement goes on without waiting for that. False if Tollgate
     * could not be reached.
     *
     * @param overrun its time at full speed over its planned time, if that is to be reported
     * @param then releases what else its tasks have run on
     */
    boolean release(boolean completed, @Nullable Double overrun, BooleanSupplier then) {
        BooleanSupplier afterLastTask = () -> {
            slots.values().forEach(Slots::awaitLastTask);
            boolean reached = lease.release(completed && !reservation.gaveUp(), () -> actual(overrun));
            released.complete(reached);
            return then.getAsBoolean() && reached;
        };
        if (slots.values().stream().allMatch(Slots::awaitIdle)) {
            return afterLastTask.getAsBoolean();
        }
        application.releaseInBackground(afterLastTask);
        return true;
    }

    private Actual actual(@Nullable Double overrun) {
        return new Actual(
                toRun.stream().mapToLong(Work::bytes).sum() / 1e9,
                toRun.stream().mapToDouble(work -> work.coreS).sum(),
                traffic.total(),
                overrun != null
                        ? Double.valueOf(plannedS() * overrun)
                        : placement.paced() ? Double.valueOf(fullSpeedS()) : null);
    }

    private void openSlots(String site) {
        slots.computeIfAbsent(
                site,
                name -> Slots.repeatable(
                                settings.site(site),
                                statement.admission.urgency(),
                                () -> cores.coresAt(site),
                                this::timeLeft)
                        .within(() -> application.headroom.coresAt(site)));
    }

    private Duration timeLeft() {
        return Collections.min(List.of(lease.timeLeft(), cores.timeLeft()));
    }

    /** The works at a site share its slots, so their time there is divided by their processor times. */
    private void learnSpeed(String site) {
        double usedS = requireNonNull(slots.get(site)).usedS();
        double allCoreS = coreSBySite.values().stream()
                .mapToDouble(own -> own.getOrDefault(site, 0.0))
                .sum();
        coreSBySite.forEach((work, own) -> {
            double slotS = allCoreS == 0 ? 0 : usedS * own.getOrDefault(site, 0.0) / allCoreS;
            work.slotS += slotS;
            if (own.keySet().equals(Set.of(site))) {
                application.speeds.learn(demand.estimates.jobAt(work, site), slotS);
            }
        });
    }

    /** The works at a site share its slots, so a long one can use the cores that a short one leaves. */
    private int tasksOf(Work work, String site, double share) {
        double own = placement.floor() < 1
                ? demand.shortTasks(work)
                : Math.ceil(demand.inputs.get(demand.of(work).first()).cores());
        return (int) Math.max(1, Math.max(own * share + 1e-6, Math.min(cores.coresAt(site), demand.usefulTasks(work))));
    }

    /** Whether all that it made abroad was admitted, on a route that it may take. */
    private boolean covers(Work work) {
        int input = demand.of(work).first();
        return input < 0
                || work.gbAbroad(settings.home()).entrySet().stream()
                        .allMatch(made -> covers(work, input, made.getKey(), made.getValue()));
    }

    private boolean covers(Work work, int input, String site, double gb) {
        return gb
                        <= shares(input).getOrDefault(site, 0.0)
                                * demand.inputs.get(input).outputGb()
                && placement.parts().stream()
                        .filter(part -> part.input() == input)
                        .map(Placement.Part::resultRoute)
                        .allMatch(route ->
                                demand.avoidsLost(route) && work.part.output().allowsAll(route));
    }

    /** The input's share at each site. */
    private Map<String, Double> shares(int input) {
        Map<String, Double> shares = new TreeMap<>();
        placement.parts().stream()
                .filter(part -> part.input() == input)
                .forEach(part -> shares.merge(part.site(), part.share(), Double::sum));
        return shares;
    }

    private Supervisor.Step start(Work work) {
        Demand.Inputs inputs = demand.of(work);
        Map<String, Double> shares = shares(inputs.first());
        String id = reservation.id();
        return supervisor.start(resourcesOf(work), () -> {
            long startNanos = System.nanoTime();
            Map<String, SiteJob> jobs = new LinkedHashMap<>();
            reads(id, inputs, work, shares).forEach((site, reads) -> {
                Map<Fragment, RelayClient> broadcasts = broadcasts(id, inputs, site);
                Pin pin = pins.pin(site, tasksOf(work, site, shares.getOrDefault(site, 0.0)));
                jobs.put(
                        site,
                        new SiteJob(
                                statement,
                                requireNonNull(slots.get(site)),
                                pin,
                                work.fragment,
                                reads,
                                broadcasts,
                                traffic.reportAt(site)));
            });
            List<FutureTask<List<Work.Output>>> running = new ArrayList<>();
            jobs.values().forEach(job -> running.add(supervisor.fork(job::run)));
            List<Work.Output> made = new ArrayList<>();
            Supervisor.joinAll(running).forEach(made::addAll);
            Map<String, Double> bySite = new HashMap<>();
            jobs.forEach((site, job) -> bySite.put(site, job.coreS()));
            double coreS = jobs.values().stream().mapToDouble(SiteJob::coreS).sum();
            double tookS = (System.nanoTime() - startNanos) / 1e9;
            return () -> {
                coreSBySite.put(work, bySite);
                work.coreS = coreS;
                work.slotS = 0;
                work.made = made;
                application.sizes.learn(work.fragment.shape, work.inputGb(), new Usage(coreS, tookS, work.madeGb()));
            };
        });
    }

    /** What each site reads, in the order of the rows. */
    private Map<String, List<SiteJob.Read>> reads(
            String id, Demand.Inputs inputs, Work work, Map<String, Double> shares) {
        Map<String, List<SiteJob.Read>> reads = new LinkedHashMap<>();
        Interleaving interleaving = work.fragment.interleaving();
        if (shares.size() == 1 && interleaving == null) {
            String site = shares.keySet().iterator().next();
            return Map.of(site, readsAt(site, id, inputs, work, null));
        }
        Shard shard = work.shards().get(0);
        shard.deal(interleaving == null ? shard.partitions() : interleaving.piecesOf(shard), shares)
                .forEach((site, slice) -> reads.put(site, readsAt(site, id, inputs, work, slice)));
        return reads;
    }

    /** A slice is of the first shard. Any others then hold its delete files. */
    private List<SiteJob.Read> readsAt(
            String site, String id, Demand.Inputs inputs, Work work, @Nullable List<FilePartition> slice) {
        List<SiteJob.Read> all = new ArrayList<>();
        work.shards()
                .forEach(shard -> all.add(read(id, inputs, all.size(), site, shard, all.isEmpty() ? slice : null)));
        return all;
    }

    /** {@code index} is the shard's place in its work. */
    private SiteJob.Read read(
            String id, Demand.Inputs inputs, int index, String site, Shard shard, @Nullable List<FilePartition> slice) {
        Map<Folder, Integer> opened = new HashMap<>(inputs.vectors());
        opened.keySet()
                .retainAll(shard.vectors().values().stream()
                        .map(DeletionVector::folder)
                        .collect(Collectors.toSet()));
        opened.put(shard.folder(), inputs.first() + index);
        Map<Folder, RelayClient> relays = new HashMap<>();
        opened.forEach((folder, input) -> relays.put(
                folder,
                (folder.sites().contains(site) ? application.relay(site) : traffic.use(site))
                        .input(id, input, folder.name())));
        ListedCopies copies = new ListedCopies(
                holder -> application.relay(holder).copies(id),
                settings.home(),
                site,
                shard.scan().conf());
        return new SiteJob.Read(shard, relays, copies, slice);
    }

    private Map<Fragment, RelayClient> broadcasts(String id, Demand.Inputs inputs, String site) {
        Map<Fragment, RelayClient> relays = new HashMap<>();
        if (!site.equals(settings.home())) {
            inputs.broadcasts()
                    .forEach(
                            (feed, input) -> relays.put(feed, traffic.use(site).input(id, input, RelayClient.SCRATCH)));
        }
        return relays;
    }

    private Supervisor.Step fetch(Work work) {
        Demand.Inputs inputs = demand.of(work);
        String id = reservation.id();
        List<Work.Output> abroad = work.outputs()
                .filter(output -> output.isAbroad(settings.home()))
                .toList();
        Semaphore turns = new Semaphore(Scratch.COPIES_AT_ONCE);
        return supervisor.start(abroad.isEmpty() ? Set.of() : resourcesOf(work), () -> {
            List<FutureTask<Boolean>> copies = new ArrayList<>();
            for (Work.Output output : abroad) {
                Integer input = inputs.outputs().get(output.site());
                RelayClient relay = traffic.use(settings.home());
                RelayClient file = (input == null
                                ? relay.output(id, inputs.first(), output.site())
                                : relay.input(id, input, RelayClient.SCRATCH))
                        .at(output.file());
                turns.acquire();
                copies.add(supervisor.fork(() -> {
                    try {
                        file.copyTo(statement.scratch.atHome(output));
                        return true;
                    } catch (RelayFault fault) {
                        throw fault.isMissing() ? new Work.LostOutput(work, fault) : fault;
                    } finally {
                        turns.release();
                    }
                }));
            }
            Supervisor.joinAll(copies);
            return () -> work.fetched = true;
        });
    }

    /** The sites and links on the routes of its inputs and outputs. */
    private Set<String> resourcesOf(Work work) {
        Demand.Inputs inputs = demand.of(work);
        Set<Integer> own = new HashSet<>(inputs.broadcasts().values());
        own.addAll(inputs.vectors().values());
        own.addAll(inputs.outputs().values());
        if (inputs.first() >= 0) {
            IntStream.range(0, Math.max(1, work.shards().size())).forEach(shard -> own.add(inputs.first() + shard));
        }
        return resourcesOf(placement.parts().stream().filter(part -> own.contains(part.input())));
    }

    private static Set<String> resourcesOf(Stream<Placement.Part> parts) {
        Set<String> resources = new TreeSet<>();
        parts.flatMap(part -> Stream.of(part.route(), part.resultRoute())).forEach(route -> {
            resources.addAll(route);
            IntStream.range(1, route.size()).forEach(hop -> resources.add(route.get(hop - 1) + ">" + route.get(hop)));
        });
        return resources;
    }
}
