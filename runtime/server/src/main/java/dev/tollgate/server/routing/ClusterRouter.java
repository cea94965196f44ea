package dev.tollgate.server.routing;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.status.CellReport;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.replica.SharedRound;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The whole cluster as one node sees it: which cell to ask, by the latest charter that it has learnt. */
public final class ClusterRouter {
    public static final long VIEW_TIMEOUT_MS = 1000;
    /** About the time in which a version reaches every cell. */
    public static final long ASK_AGAIN_MS = 200;

    private static final long FENCE_CHECK_EVERY_MS = 2000;
    private static final Answer SITE_UNCHECKED = new Answer.Unavailable(
            "The ID names a site that this node does not know, and the topology cannot be read.");

    private final Switchboard switchboard;
    private final String site;
    private final @Nullable String ownCell;
    private final AtomicLong fenceCheckDueMs = new AtomicLong();
    private final Set<String> fencedCells = ConcurrentHashMap.newKeySet();
    private final SharedRound<Answer> latestCharter =
            new SharedRound<>(() -> askFirstCell(new Request.Sync(), "", Deadline.after(VIEW_TIMEOUT_MS)));
    private final SharedRound<Answer> nearestSync =
            new SharedRound<>(() -> ask(nearestCell(), new Request.Sync(), Deadline.after(VIEW_TIMEOUT_MS)));
    private final SharedRound<CapacityView> capacity = new SharedRound<>(this::gatherCapacity);

    private volatile Estate estate;

    private ClusterRouter(Switchboard switchboard, NodeConfig config) {
        this.switchboard = switchboard;
        site = config.site();
        ownCell = config.cell();
        estate = new Estate(config.founding());
    }

    public static ClusterRouter of(Switchboard switchboard, NodeConfig config) {
        ClusterRouter cluster = new ClusterRouter(switchboard, config);
        switchboard.whenBehind(() -> {
            var unused = cluster.syncNearest();
        });
        return cluster;
    }

    public Estate estate() {
        return estate;
    }

    public String site() {
        return site;
    }

    public List<String> fencedCells() {
        return fencedCells.stream().sorted().toList();
    }

    /** Asks the ID's home. A site that this node has not heard of may be new, so the charter is read before refusing. */
    public void askHome(String id, Request request, Deadline deadline, Consumer<Answer> done) {
        if (estate.knowsHomeOf(id)) {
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
        var unused = refresh()
                .completeOnTimeout(SITE_UNCHECKED, deadline.giveUpAtMs() - Monotonic.millis(), TimeUnit.MILLISECONDS)
                .thenAccept(refreshed -> {
                    if (estate.knowsHomeOf(id) || refreshed instanceof Answer.Synced) {
                        askKnownHome(id, request, deadline, answer -> {
                            if (!(answer instanceof Answer.Misdirected wrong)) {
                                done.accept(answer);
                            } else if (deadline.remainingMs() < ASK_AGAIN_MS) {
                                done.accept(new Answer.Unavailable(wrong.why()));
                            } else {
                                CompletableFuture.delayedExecutor(ASK_AGAIN_MS, TimeUnit.MILLISECONDS)
                                        .execute(() -> askAfterRefresh(id, request, deadline, done));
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
                IntStream.of(estate.cellOfSite(site), nearestCell()).filter(cell -> !fenced(cell));
        return firstToAnswer(
                IntStream.concat(preferred, standingCells()).distinct().iterator(), deadline);
    }

    private CompletableFuture<Integer> firstToAnswer(PrimitiveIterator.OfInt cells, Deadline deadline) {
        if (!cells.hasNext() || deadline.passed()) {
            return CompletableFuture.completedFuture(Estate.NONE);
        }
        int cell = cells.nextInt();
        return ask(cell, new Request.Sync(), Deadline.after(VIEW_TIMEOUT_MS))
                .thenCompose(answer -> answer instanceof Answer.Synced && !fenced(cell)
                        ? CompletableFuture.completedFuture(cell)
                        : firstToAnswer(cells, deadline));
    }

    /** The names of the cells, but for the fenced ones and {@code except}, that do not say that they have the version. */
    public CompletableFuture<List<String>> lacking(long version, String except) {
        List<CompletableFuture<List<String>>> asked = standingCells()
                .filter(cell -> !nameOf(cell).equals(except))
                .mapToObj(cell -> ask(cell, new Request.Sync(), Deadline.after(VIEW_TIMEOUT_MS))
                        .thenApply(answer -> answer instanceof Answer.Synced synced
                                        && synced.charter().version() == version
                                ? List.<String>of()
                                : List.of(nameOf(cell))))
                .toList();
        return CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
                .thenApply(all ->
                        asked.stream().flatMap(one -> one.join().stream()).toList());
    }

    private void askKnownHome(String id, Request request, Deadline deadline, Consumer<Answer> done) {
        int home;
        try {
            home = estate.homeOf(id);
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

    private Answer gone(int cell) {
        return new Answer.Gone("The cell " + nameOf(cell) + " is fenced. Use a new ID, ending as GET /v1/home says.");
    }

    public CompletableFuture<Answer> ask(int cell, Request request, Deadline deadline) {
        CompletableFuture<Answer> answered = new CompletableFuture<>();
        ask(cell, request, deadline, answered::complete);
        return answered;
    }

    private void ask(int cell, Request request, Deadline deadline, Consumer<Answer> done) {
        switchboard.ask(cell, request, estate, deadline, answer -> {
            learn(cell, answer);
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
        if (now >= due && estate.cellCount() > 1 && fenceCheckDueMs.compareAndSet(due, now + FENCE_CHECK_EVERY_MS)) {
            int other = (silent + ThreadLocalRandom.current().nextInt(1, estate.cellCount())) % estate.cellCount();
            switchboard.ask(
                    other, new Request.Sync(), estate, Deadline.after(VIEW_TIMEOUT_MS), answer -> learn(other, answer));
        }
    }

    /** Asks the first cell, other than {@code except}, that is not fenced. Topologies are amended there. */
    public CompletableFuture<Answer> askFirstCell(Request request, String except, Deadline deadline) {
        for (int cell = 0; cell < estate.cellCount(); cell++) {
            if (!fenced(cell) && !nameOf(cell).equals(except)) {
                return ask(cell, request, deadline)
                        .thenCompose(answer -> answer instanceof Answer.Gone
                                ? askFirstCell(request, except, deadline)
                                : CompletableFuture.completedFuture(answer));
            }
        }
        return CompletableFuture.completedFuture(new Answer.Gone("No other cell is left that is not fenced."));
    }

    /** The name of the first cell that is not fenced. */
    public String amendingCell() {
        return nameOf(standingCells().findFirst().orElse(0));
    }

    /** A sync of the cell that holds the newest topology. */
    public CompletableFuture<Answer> latestCharter() {
        return latestCharter.ask();
    }

    /** A sync of the cell of this node's site. */
    public CompletableFuture<Answer> syncNearest() {
        return nearestSync.ask();
    }

    /** An estate that knows all the report's resources, unless its cell cannot be asked. */
    public CompletableFuture<Estate> estateOf(CellReport report) {
        return report.reserved().length <= estate.resourceCount()
                ? CompletableFuture.completedFuture(estate)
                : ask(report.cell(), new Request.Sync(), Deadline.after(VIEW_TIMEOUT_MS))
                        .thenApply(synced -> estate);
    }

    public CompletableFuture<CapacityView> capacity() {
        return capacity.ask();
    }

    /** A fenced cell's history can still be read if its replicas are recovered, but nobody waits long for them. */
    public void readEvents(int cell, Envelope.EventRange range, Deadline deadline, Consumer<Envelope.Reply> done) {
        if (fenced(cell)) {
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
        int index = estate.siteIndex(site);
        int own = ownCell != null ? estate.cellIndex(ownCell) : index == Estate.NONE ? 0 : estate.cellOfSite(index);
        return fenced(own) ? standingCells().findFirst().orElse(own) : own;
    }

    private CompletableFuture<CapacityView> gatherCapacity() {
        long askedAtMs = Monotonic.millis();
        Deadline deadline = Deadline.after(VIEW_TIMEOUT_MS);
        List<CompletableFuture<Answer>> reports = standingCells()
                .mapToObj(cell -> ask(cell, new Request.Report(), deadline))
                .toList();
        // The merge is work for the common pool, and not for the leader's thread or a connection's.
        return CompletableFuture.allOf(reports.toArray(CompletableFuture[]::new))
                .thenCombineAsync(
                        ask(nearestCell(), new Request.Sync(), deadline),
                        (all, synced) -> CellReport.merge(
                                estate,
                                reports.stream()
                                        .map(CompletableFuture::join)
                                        .filter(Answer.Reported.class::isInstance)
                                        .map(answer -> ((Answer.Reported) answer).report())
                                        .toList(),
                                Monotonic.millis() - askedAtMs));
    }

    private void learn(int cell, Answer answer) {
        if (answer instanceof Answer.Synced synced) {
            fencedCells.addAll(synced.fencedCells());
            adopt(cell, synced.charter());
        } else if (answer instanceof Answer.Reported reported) {
            reported.report().fencedCells().stream()
                    .filter(fenced -> fenced < estate.cellCount())
                    .forEach(fenced -> fencedCells.add(nameOf(fenced)));
        } else if (answer instanceof Answer.Gone) {
            fencedCells.add(nameOf(cell));
        }
    }

    /** The last versions of a fenced cell may have been lost with it, so its successor's word replaces them. */
    private synchronized void adopt(int from, ClusterConfig config) {
        long known = estate.charter().version();
        boolean replaces = config.version() < known
                && fenced(Amendment.authorOf(known))
                && nameOf(from).equals(amendingCell());
        if (replaces || (config.version() > known && !fenced(from))) {
            switchboard.useConfig(config);
            estate = new Estate(config);
        }
    }

    private IntStream standingCells() {
        return IntStream.range(0, estate.cellCount()).filter(cell -> !fenced(cell));
    }

    private boolean fenced(int cell) {
        return fencedCells.contains(nameOf(cell));
    }

    private String nameOf(int cell) {
        return switchboard.nameOf(cell);
    }
}
