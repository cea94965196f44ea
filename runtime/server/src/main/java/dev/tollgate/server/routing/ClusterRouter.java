package dev.tollgate.server.routing;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.status.CellReport;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Ownership;
import dev.tollgate.model.Query;
import dev.tollgate.replica.SharedRound;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Shed;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The whole cluster as one node sees it: which cell to ask, by the latest charter that it has learnt. */
public final class ClusterRouter {
    public static final long VIEW_TIMEOUT_MS = 1000;
    /** About the time in which a version reaches every cell. */
    public static final long ASK_AGAIN_MS = 200;

    private static final long FENCE_CHECK_EVERY_MS = 2000;
    private static final Answer LEVEL_UNCHECKED = new Answer.Unavailable(
            "The query has a field that needs every node to run this release, and the topology cannot be read.");
    private static final Answer SITE_UNCHECKED = new Answer.Unavailable(
            "The request names a site or resource that this node does not know, and the topology cannot be read.");

    private static final Answer NONE_LEFT = new Answer.Gone("No other cell is left that is not fenced.");
    private static final Answer SILENT = new Answer.Unavailable("A cell did not answer in time.");
    private static final Answer CELL_BEHIND =
            new Answer.Unavailable("The query names a site that its cell has not heard of yet.");
    private static final Pattern SITE_FIELD = Pattern.compile(".*((sites|result_site)(\\[\\d+])?|\\.resources\\..+)");

    private final Switchboard switchboard;
    private final KnownConfig known;
    private final Map<Integer, SharedRound<Answer>> syncs = new ConcurrentHashMap<>();
    private final Set<Integer> catchingUp = ConcurrentHashMap.newKeySet();
    private final String site;
    private final @Nullable String ownCell;
    private final AtomicLong fenceCheckDueMs = new AtomicLong();

    private final SharedRound<Answer> latestCharter =
            new SharedRound<>(() -> askFirstCell(new Request.Sync(), Deadline.after(VIEW_TIMEOUT_MS)));

    private final SharedRound<CapacityView> capacity = new SharedRound<>(() -> withEveryCell(this::gatherCapacity));

    private ClusterRouter(Switchboard switchboard, NodeConfig config) {
        this.switchboard = switchboard;
        site = config.site();
        ownCell = config.cell();
        known = new KnownConfig(switchboard, config.founding());
    }

    public static ClusterRouter of(Switchboard switchboard, NodeConfig config) {
        ClusterRouter cluster = new ClusterRouter(switchboard, config);
        switchboard.whenBehind(() -> {
            var unused = cluster.syncNearest();
        });
        switchboard.repeat(cluster::catchUp);
        return cluster;
    }

    private void catchUp() {
        known.cellsToAsk().filter(catchingUp::add).forEach(cell -> {
            var unused = sync(cell)
                    .thenRunAsync(
                            () -> catchingUp.remove(cell),
                            CompletableFuture.delayedExecutor(ASK_AGAIN_MS, TimeUnit.MILLISECONDS));
        });
    }

    /** Takes up the founding version of a changed configuration file. */
    public void follow(NodeConfig changed) {
        known.foundedAnew(changed.founding());
    }

    public Estate estate() {
        return known.estate();
    }

    public Shed.Counts shed() {
        return switchboard.shed();
    }

    /** It may be wrong either way, so it serves only to order requests. */
    public boolean knowsLeaseOf(String id) {
        return switchboard.knowsLeaseOf(id);
    }

    public String site() {
        return site;
    }

    public List<String> fencedCells() {
        return known.fencedCells();
    }

    /** Asks the ID's home. A site that this node has not heard of may be new, so the charter is read before refusing. */
    public void askHome(String id, Request request, Deadline deadline, Consumer<Answer> done) {
        Query query = BulkyMessages.queryOf(request);
        if (query == null || refusalForLevel(query) == null) {
            askHomeAndConfirm(id, request, query, deadline, done);
            return;
        }
        // A leader of an earlier release would skip the new field, and decide another query. The level may have risen.
        var unused = refreshBy(deadline).thenAccept(refreshed -> {
            Answer refusal = refusalForLevel(query);
            if (refusal == null) {
                askHomeAndConfirm(id, request, query, deadline, done);
            } else {
                done.accept(refreshed instanceof Answer.Synced ? refusal : LEVEL_UNCHECKED);
            }
        });
    }

    private @Nullable Answer refusalForLevel(Query query) {
        try {
            estate().checkLevel(query);
            return null;
        } catch (InvalidInputException tooNew) {
            return new Answer.Invalid(tooNew.field(), tooNew.problem());
        }
    }

    private void askHomeAndConfirm(
            String id, Request request, @Nullable Query query, Deadline deadline, Consumer<Answer> done) {
        findHome(id, request, deadline, answer -> {
            if (query != null
                    && answer instanceof Answer.Invalid invalid
                    && SITE_FIELD.matcher(invalid.field()).matches()) {
                confirmUnknownSite(query, answer, deadline, () -> askHome(id, request, deadline, done), done);
            } else {
                done.accept(answer);
            }
        });
    }

    /** Only the cell that changes the topology can say that a site does not exist. The query's own may be behind. */
    private void confirmUnknownSite(
            Query query, Answer refusal, Deadline deadline, Runnable askAgain, Consumer<Answer> done) {
        if (estate().knowsHomeOf(query.id()) && estate().homeOf(query.id()) == known.amendingCell()) {
            done.accept(refusal);
            return;
        }
        var unused = refreshBy(deadline).thenAccept(refreshed -> {
            try {
                estate().checkSites(query);
                estate().checkResources(query);
                later(deadline, askAgain, () -> done.accept(CELL_BEHIND));
            } catch (InvalidInputException unknown) {
                done.accept(refreshed instanceof Answer.Synced ? refusal : SITE_UNCHECKED);
            }
        });
    }

    private static void later(Deadline deadline, Runnable askAgain, Runnable giveUp) {
        if (deadline.remainingMs() < ASK_AGAIN_MS) {
            giveUp.run();
        } else {
            CompletableFuture.delayedExecutor(ASK_AGAIN_MS, TimeUnit.MILLISECONDS)
                    .execute(askAgain);
        }
    }

    private CompletableFuture<Answer> refreshBy(Deadline deadline) {
        return refresh()
                .completeOnTimeout(SITE_UNCHECKED, deadline.giveUpAtMs() - Monotonic.millis(), TimeUnit.MILLISECONDS);
    }

    private void findHome(String id, Request request, Deadline deadline, Consumer<Answer> done) {
        // A fenced cell may have been restored since this node last heard.
        if (estate().knowsHomeOf(id) && !(known.anyFenced() && fenced(answererOf(id)))) {
            askKnownHome(id, request, deadline, answer -> {
                if (answer instanceof Answer.Misdirected) {
                    askAfterRefresh(id, request, deadline, done);
                } else {
                    done.accept(answer);
                }
            });
        } else {
            askAfterRefresh(id, request, deadline, done);
        }
    }

    private void askAfterRefresh(String id, Request request, Deadline deadline, Consumer<Answer> done) {
        var unused = refreshBy(deadline).thenAccept(refreshed -> {
            if (estate().knowsHomeOf(id) || refreshed instanceof Answer.Synced) {
                askKnownHome(id, request, deadline, answer -> {
                    if (answer instanceof Answer.Misdirected wrong) {
                        later(
                                deadline,
                                () -> askAfterRefresh(id, request, deadline, done),
                                () -> done.accept(new Answer.Unavailable(wrong.why())));
                    } else {
                        done.accept(answer);
                    }
                });
            } else {
                done.accept(SITE_UNCHECKED);
            }
        });
    }

    /** The nearest cell goes first, since it can tell that the first one is fenced. Gives the first one's answer. */
    public CompletableFuture<Answer> refresh() {
        return syncNearest().thenCompose(nearest -> latestCharter());
    }

    /** The first cell to answer of the site's owner, this node's own, and the rest. {@link Estate#NONE} if none does. */
    public CompletableFuture<Integer> livingHome(int site, Deadline deadline) {
        IntStream preferred =
                IntStream.of(estate().cellOfSite(site), nearestCell()).filter(cell -> !fenced(cell));
        return firstToAnswer(
                IntStream.concat(preferred, standingCells()).distinct().iterator(), deadline);
    }

    private CompletableFuture<Integer> firstToAnswer(PrimitiveIterator.OfInt cells, Deadline deadline) {
        if (!cells.hasNext() || deadline.passed()) {
            return CompletableFuture.completedFuture(Estate.NONE);
        }
        int cell = cells.nextInt();
        return sync(cell)
                .thenCompose(answer -> answer instanceof Answer.Synced && !fenced(cell)
                        ? CompletableFuture.completedFuture(cell)
                        : firstToAnswer(cells, deadline));
    }

    /** Whether the cell decides the IDs that name the site alone. It does once every cell has heard of the site. */
    public boolean isSettled(int site, int cell) {
        Envelope.InForce said = switchboard.inForceAt(cell);
        return said == null || site < said.settledSites();
    }

    /** The version of each cell that is neither fenced nor {@code except}, by name. It is empty for one that is silent. */
    public CompletableFuture<Map<String, OptionalLong>> versions(Set<String> except) {
        Map<String, CompletableFuture<Answer>> asked = new TreeMap<>();
        standingCells()
                .filter(cell -> !except.contains(nameOf(cell)))
                .forEach(cell -> asked.put(nameOf(cell), sync(cell)));
        return CompletableFuture.allOf(asked.values().toArray(CompletableFuture[]::new))
                .thenApply(all -> {
                    Map<String, OptionalLong> versions = new TreeMap<>();
                    asked.forEach((name, answer) -> versions.put(
                            name,
                            answer.join() instanceof Answer.Synced synced
                                    ? OptionalLong.of(synced.charter().version())
                                    : OptionalLong.empty()));
                    return versions;
                });
    }

    /** Asks the first cell, other than {@code except}, that answers. They are all tried at once, since many may be lost. */
    public CompletableFuture<Answer> askAnyCell(Request request, String except, Deadline deadline) {
        CompletableFuture<Integer> first = CompletableFuture.completedFuture(Estate.NONE);
        int[] others =
                standingCells().filter(cell -> !nameOf(cell).equals(except)).toArray();
        for (int cell : others) {
            CompletableFuture<Answer> synced = sync(cell);
            first = first.thenCompose(earlier -> earlier != Estate.NONE
                    ? CompletableFuture.completedFuture(earlier)
                    : synced.thenApply(
                            answer -> answer instanceof Answer.Synced && !fenced(cell) ? cell : Estate.NONE));
        }
        return first.thenCompose(cell -> cell != Estate.NONE
                ? ask(cell, request, deadline)
                : CompletableFuture.completedFuture(others.length == 0 ? NONE_LEFT : SILENT));
    }

    /** Callers share it, since each answer carries the whole configuration, on the connection that renewals take. */
    private CompletableFuture<Answer> sync(int cell) {
        Deadline deadline = Deadline.after(VIEW_TIMEOUT_MS);
        return syncs.computeIfAbsent(
                        cell,
                        first ->
                                new SharedRound<>(() -> ask(cell, new Request.Sync(), Deadline.after(VIEW_TIMEOUT_MS))))
                .ask()
                .copy()
                .completeOnTimeout(SILENT, deadline.lastMomentInMs(), TimeUnit.MILLISECONDS);
    }

    private void askKnownHome(String id, Request request, Deadline deadline, Consumer<Answer> done) {
        int home;
        try {
            home = answererOf(id);
        } catch (InvalidInputException unknownSite) {
            done.accept(new Answer.Invalid(unknownSite.field(), unknownSite.problem()));
            return;
        }
        if (fenced(home)) {
            done.accept(gone(home));
        } else {
            ask(home, request, deadline, done);
        }
    }

    private int answererOf(String id) {
        Estate estate = estate();
        return estate.latestGenerationOf(estate.homeOf(id));
    }

    private Answer gone(int cell) {
        return new Answer.Gone("The cell " + nameOf(cell) + " is fenced. Use a new ID, ending as GET /v1/home says.");
    }

    public CompletableFuture<Answer> ask(int cell, Request request, Deadline deadline) {
        CompletableFuture<Answer> answered = new CompletableFuture<>();
        ask(cell, request, deadline, answered::complete);
        return answered;
    }

    private void ask(int cell, Request request, Deadline deadline, Consumer<Answer> done) {
        Estate before = estate();
        switchboard.ask(cell, request, before, deadline, answer -> {
            known.learn(cell, answer, before);
            if (answer instanceof Answer.Unavailable) {
                askWhetherFenced(cell);
            }
            done.accept(answer);
        });
    }

    /** A fenced cell is stopped, so only another can say that it is no use waiting for it. */
    private void askWhetherFenced(int silent) {
        long now = Monotonic.millis();
        long due = fenceCheckDueMs.get();
        if (now >= due && estate().cellCount() > 1 && fenceCheckDueMs.compareAndSet(due, now + FENCE_CHECK_EVERY_MS)) {
            int other = (silent + ThreadLocalRandom.current().nextInt(1, estate().cellCount())) % estate().cellCount();
            Estate before = estate();
            switchboard.ask(
                    other,
                    new Request.Sync(),
                    before,
                    Deadline.after(VIEW_TIMEOUT_MS),
                    answer -> known.learn(other, answer, before));
        }
    }

    /** Asks the first cell that is not fenced. Topologies are amended there. */
    public CompletableFuture<Answer> askFirstCell(Request request, Deadline deadline) {
        int cell = known.amendingCell();
        return fenced(cell)
                ? CompletableFuture.completedFuture(NONE_LEFT)
                : ask(cell, request, deadline)
                        .thenCompose(answer -> answer instanceof Answer.Gone
                                ? askFirstCell(request, deadline)
                                : CompletableFuture.completedFuture(answer));
    }

    /** The name of the first cell that is not fenced. */
    public String amendingCell() {
        return nameOf(known.amendingCell());
    }

    /** A sync of the cell that holds the newest topology. */
    public CompletableFuture<Answer> latestCharter() {
        return latestCharter.ask();
    }

    /** A sync of the cell of this node's site. */
    public CompletableFuture<Answer> syncNearest() {
        return sync(nearestCell());
    }

    /** By the first cell that answers. If none does, no report has anything to show, and it is this machine's. */
    public CompletableFuture<Instant> now() {
        CompletableFuture<Instant> now = new CompletableFuture<>();
        var unused = CompletableFuture.allOf(standingCells()
                        .mapToObj(cell -> sync(cell).thenAccept(answer -> {
                            if (answer instanceof Answer.Synced synced) {
                                now.complete(CellDate.after(synced));
                            }
                        }))
                        .toArray(CompletableFuture[]::new))
                .whenComplete((all, fault) -> now.complete(Instant.now()));
        return now;
    }

    /** An estate that knows all the report's resources, unless its cell cannot be asked. */
    public CompletableFuture<Estate> estateOf(CellReport report) {
        return report.reserved().length <= estate().resourceCount()
                ? CompletableFuture.completedFuture(estate())
                : sync(report.cell()).thenApply(synced -> estate());
    }

    public CompletableFuture<CapacityView> capacity() {
        return capacity.ask();
    }

    /**
     * A restored cell's history is read by its latest generation. Any other fenced cell's can be read if its replicas are
     * recovered, but nobody waits long for them.
     */
    public void readEvents(int cell, Envelope.EventRange range, Deadline deadline, Consumer<Envelope.Reply> done) {
        Estate estate = estate();
        Ownership.Restore restore = estate.restoreOf(cell);
        if (restore != null) {
            var archived = new Envelope.EventRange(range.after(), range.limit(), range.usage(), restore.history());
            readEvents(estate.latestGenerationOf(cell), archived, deadline, done);
        } else if (fenced(cell)) {
            switchboard.readEvents(
                    cell,
                    range,
                    Deadline.after(VIEW_TIMEOUT_MS),
                    reply -> done.accept(reply.page() != null ? reply : new Envelope.Reply(cell, 0, gone(cell), null)));
        } else {
            switchboard.readEvents(cell, range, deadline, done);
        }
    }

    /** A replica's own cell, or that of an agent's site. The first that stands if the site is new or that cell is fenced. */
    public int nearestCell() {
        int index = estate().siteIndex(site);
        int own = ownCell != null ? estate().cellIndex(ownCell) : index == Estate.NONE ? 0 : estate().cellOfSite(index);
        return fenced(own) ? standingCells().findFirst().orElse(own) : own;
    }

    /** Runs work that asks every cell, and again if their answers show that there are more. */
    public <T> CompletableFuture<T> withEveryCell(Supplier<CompletableFuture<T>> work) {
        int cells = estate().cellCount();
        return work.get()
                .thenCompose(result -> caughtUp()
                        .thenCompose(now ->
                                estate().cellCount() > cells ? work.get() : CompletableFuture.completedFuture(result)));
    }

    /** Completes once this node has taken up, or failed to get, all that the leaders' answers so far have told of. */
    private CompletableFuture<Void> caughtUp() {
        return CompletableFuture.allOf(
                standingCells().filter(known::isBehind).mapToObj(this::sync).toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<CapacityView> gatherCapacity() {
        long askedAtMs = Monotonic.millis();
        Deadline deadline = Deadline.after(VIEW_TIMEOUT_MS);
        List<CompletableFuture<Answer>> reports = standingCells()
                .mapToObj(cell -> ask(cell, new Request.Report(), deadline))
                .toList();
        // The merge is work for the common pool, and not for the leader's thread or a connection's.
        return CompletableFuture.allOf(reports.toArray(CompletableFuture[]::new))
                .thenCombine(syncNearest(), (all, synced) -> synced)
                .thenCompose(synced -> caughtUp())
                .thenApplyAsync(caughtUp -> CellReport.merge(
                        estate(),
                        reports.stream()
                                .map(CompletableFuture::join)
                                .filter(Answer.Reported.class::isInstance)
                                .map(answer -> ((Answer.Reported) answer).report())
                                .toList(),
                        Monotonic.millis() - askedAtMs));
    }

    private IntStream standingCells() {
        return known.standingCells();
    }

    private boolean fenced(int cell) {
        return known.fenced(cell);
    }

    private String nameOf(int cell) {
        return switchboard.nameOf(cell);
    }
}
