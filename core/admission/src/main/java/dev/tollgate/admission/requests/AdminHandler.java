package dev.tollgate.admission.requests;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.cells.RollbackDetector;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Parts;
import dev.tollgate.admission.state.Peer;
import dev.tollgate.admission.state.Peers;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.admission.status.CellReport;
import dev.tollgate.admission.status.LoanOutlook;
import dev.tollgate.ledger.Custody;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.Capability;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.FenceBasis;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Topology;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers operators: the cell's report, changes of topology, and fences. */
public final class AdminHandler {
    private static final Answer NOT_THE_AMENDER = new Answer.Unavailable(
            "Only the first cell that is not fenced changes the topology, once the others know of the fence.");
    private static final Answer RESTORED = new Answer.Unavailable(
            "After an override, the topology changes only once every other cell has answered, or is fenced.");
    private static final Answer NOT_ARCHIVED =
            new Answer.Unavailable("The cell has been added, but may start only once the archive has that version.");
    private static final Answer OUTDATED_FENCE = new Answer.Invalid(
            FenceBasis.PARAMETER,
            "is over a minute old or from another leader, or the cell has been heard since. Read it again.");
    private static final long LONGEST_HOLD = 15 * Timeline.SECOND;

    private final LeaderContext context;
    private final ResourceStates states;
    private final Peers peers;
    private final IntSupplier undecided;
    private final IntSupplier inLine;
    private final FencedLeases fencedLeases;
    private long heldVersion;
    private long heldSince;

    public AdminHandler(LeaderContext context, IntSupplier undecided, IntSupplier inLine) {
        this.context = context;
        peers = context.peers();
        this.undecided = undecided;
        this.inLine = inLine;
        states = context.states();
        fencedLeases = new FencedLeases(context);
    }

    public void register(Parts parts, RollbackDetector rollbacks) {
        parts.serve(Request.Amend.class, (amend, reply) -> edit(amend, null, reply));
        parts.serve(Request.Assign.class, (assign, reply) -> edit(assign, null, reply));
        parts.serve(Request.HoldBack.class, this::holdBack);
        parts.serve(Request.Fence.class, (fence, reply) -> fence(fence.cell(), fence.seen(), reply));
        parts.serve(Request.Report.class, (report, reply) -> report(reply));
        parts.serve(Request.RaiseFeatureLevel.class, this::raiseFeatureLevel);
        parts.serve(Request.Sync.class, (sync, reply) -> sync(reply));
        parts.at(Parts.Moment.SWEEP, () -> {
            if (!rollbacks.awaited() && !rollbacks.wentBack()) {
                raiseOldData();
                renumberAfterOverride();
                endAbandonedHold();
            }
            if (context.outbox().isReplaced() && !peers.isFenced(states.cell())) {
                context.proposals().add(peers.fence(states.cell()), outcome -> {});
            }
        });
    }

    private void sync(Consumer<Answer> reply) {
        context.proposals().add(new Entry.Barrier(), reply, outcome -> synced());
    }

    private void report(Consumer<Answer> reply) {
        context.proposals().add(new Entry.Barrier(), reply, outcome -> new Answer.Reported(cellReport()));
    }

    /** Serves a request for which a {@link DraftedVersion} is needed, and makes one unless the earlier one still holds. */
    public void edit(Request request, @Nullable DraftedVersion earlier, Consumer<Answer> reply) {
        if (request instanceof Request.Assign && peers.isFenced(states.cell())) {
            reply.accept(whyNotAmending());
            return;
        }
        DraftedVersion draft = earlier != null && earlier.stillHolds(states.ledger())
                ? earlier
                : DraftedVersion.of(request, states.ledger(), config -> config);
        Estate next = draft.next();
        if (next == null) {
            context.proposals().refuse(requireNonNull(draft.fault()), reply);
        } else if (request instanceof Request.Assign assign) {
            assign(assign, next, reply);
        } else {
            amend(next, ((Request.Amend) request).baseVersion(), reply);
        }
    }

    private void amend(Estate next, long baseVersion, Consumer<Answer> reply) {
        if (mayAmend()) {
            change(next, baseVersion, reply, () -> amended(next.topology(), baseVersion));
        } else {
            reply.accept(whyNotAmending());
        }
    }

    /** Logs the next version only if the request was built on the one in force. */
    private void change(Estate next, long baseVersion, Consumer<Answer> reply, Supplier<Answer> result) {
        Entry entry = baseVersion == states.version() ? new Entry.Amend(next.charter()) : new Entry.Barrier();
        context.proposals().add(entry, reply, outcome -> result.get());
    }

    private Answer syncedIfInForce(Estate next, long baseVersion) {
        return states.estate().charter().equals(next.charter()) ? synced() : stale(baseVersion);
    }

    private void holdBack(Request.HoldBack hold, Consumer<Answer> reply) {
        if (mayAmend()) {
            Estate next = states.estate().next(amendment().holdBack(hold.tenants()));
            change(next, hold.baseVersion(), reply, () -> syncedIfInForce(next, hold.baseVersion()));
        } else {
            reply.accept(whyNotAmending());
        }
    }

    /** The node that asked for the hold may have died before it made its edit. */
    private void endAbandonedHold() {
        if (states.estate().charter().owners().joining().isEmpty() || states.version() != heldVersion) {
            heldVersion = states.version();
            heldSince = context.time().now();
        } else if (context.time().now() - heldSince > LONGEST_HOLD && !isChanging()) {
            holdBack(new Request.HoldBack(List.of(), heldVersion), answer -> {});
        }
    }

    /** A repeat finds nothing to change, and a late one undoes no later change. */
    private void assign(Request.Assign assign, Estate next, Consumer<Answer> asker) {
        Consumer<Answer> reply =
                assign.assignment().create() && assign.assignment().restores() == null
                        ? answer -> asker.accept(onceArchived(answer))
                        : asker;
        long baseVersion = assign.baseVersion();
        if (next.charter().equals(states.estate().charter())) {
            sync(reply);
        } else if (!mayAmend()) {
            reply.accept(whyNotAmending());
        } else {
            change(next, baseVersion, reply, () -> syncedIfInForce(next, baseVersion));
        }
    }

    /**
     * A new cell is founded on this answer. If every cell were then lost, and no archive had the version, a restore would
     * give the new cell's number to another, which would decide its IDs again.
     */
    private Answer onceArchived(Answer answer) {
        return answer instanceof Answer.Synced synced
                        && states.ledger().progress().archived() != null
                        && !context.outbox().hasArchivedVersion(synced.charter().version())
                ? NOT_ARCHIVED
                : answer;
    }

    private Answer whyNotAmending() {
        if (peers.isFenced(states.cell())) {
            return new Answer.Gone("This cell is fenced.");
        }
        return isFirstStanding() && hasForgottenVersions() ? RESTORED : NOT_THE_AMENDER;
    }

    private Amendment amendment() {
        return DraftedVersion.amendmentOf(states.ledger());
    }

    private List<String> fencedCells() {
        return peers.fencedCells().stream().map(this::cellName).toList();
    }

    private void raiseFeatureLevel(Request.RaiseFeatureLevel raise, Consumer<Answer> reply) {
        ClusterConfig config = states.estate().charter();
        if (config.featureLevel() >= raise.level()) {
            sync(reply);
        } else if (isChanging()) {
            // The ledger would refuse it, but it would stay in the log, which the last release could then not read.
            reply.accept(new Answer.Unavailable("Another change is under way."));
        } else if (mayAmend() && peers.allHaveThisVersion()) {
            ClusterConfig raised = amendment().raise(raise.level());
            ClusterConfig next = raised.clusterId() == null && raise.clusterId() != null
                    ? raised.withClusterId(raise.clusterId())
                    : raised;
            context.proposals().add(new Entry.Amend(next), reply, outcome -> synced());
        } else {
            reply.accept(whyNotAmending());
        }
    }

    /** Gossip from before release 0.5.0 never gets here, so a cell that has this version can run the level. */
    private void raiseOldData() {
        if (!states.estateAhead().hasLevel(FeatureLevel.OLDEST)) {
            raiseFeatureLevel(new Request.RaiseFeatureLevel(FeatureLevel.OLDEST), answer -> {});
        }
    }

    private boolean isChanging() {
        return states.estateAhead().charter().version() != states.version();
    }

    private void renumberAfterOverride() {
        if (hasForgottenVersions() && isFirstStanding() && hasLatestVersion() && !isChanging()) {
            ClusterConfig next = amendment()
                    .renumber(context.outbox().overrides(), context.outbox().salt());
            context.proposals().add(new Entry.Amend(next), outcome -> {});
        }
    }

    /** Whether the next numbers may have been used before a restore. The other cells may have been restored too. */
    private boolean hasForgottenVersions() {
        return states.estate().hasLevel(FeatureLevel.OLDEST)
                && Amendment.predates(
                        states.estate().charter(),
                        states.cell(),
                        context.outbox().overrides());
    }

    private void fence(String name, @Nullable String seen, Consumer<Answer> reply) {
        int cell = states.estate().cellIndex(name);
        if (cell == Estate.NONE) {
            reply.accept(new Answer.Invalid("cell", "names no cell. The capacity view lists them."));
        } else if (cell == states.cell() || (!states.ledger().fenced(cell) && peers.anyoneHears(cell))) {
            reply.accept(new Answer.Invalid(
                    "cell", "is still answering. Stop all its replicas for good, and then fence it."));
        } else if (seen != null && !states.ledger().fenced(cell) && !peers.stillHolds(seen, cell)) {
            reply.accept(OUTDATED_FENCE);
        } else {
            context.proposals().add(peers.fence(cell), reply, outcome -> synced());
        }
    }

    /** One cell numbers the versions. Its successor first makes sure that it has the last one, and that no more can come.
     * A version of its own shows that it has done so. */
    private boolean mayAmend() {
        return isFirstStanding()
                && !hasForgottenVersions()
                && (Amendment.authorOf(states.version()) == states.cell() || hasLatestVersion());
    }

    private boolean isFirstStanding() {
        return !peers.isFenced(states.cell())
                && IntStream.range(0, states.cell()).allMatch(states.ledger()::fenced);
    }

    private boolean hasLatestVersion() {
        return peers.allSay(gossip ->
                gossip.fencedCells().containsAll(peers.fencedCells()) && gossip.charterVersion() <= states.version());
    }

    /** A repeat of an amendment that went through is a success too. */
    private Answer amended(Topology wanted, long baseVersion) {
        ClusterConfig clusterConfig = states.estate().charter();
        return clusterConfig.version() > baseVersion && clusterConfig.topology().equals(wanted)
                ? synced()
                : stale(baseVersion);
    }

    private Answer stale(long baseVersion) {
        long inForce = states.estate().charter().version();
        return new Answer.Invalid(
                "base_version", "is " + baseVersion + ", but version " + inForce + " is in force. Edit that one.");
    }

    private Answer synced() {
        return new Answer.Synced(
                states.ledger().lastSeq(),
                states.estate().charter(),
                fencedCells(),
                context.calendar().dateMs());
    }

    public CellReport cellReport() {
        return report(states.count(), peer -> true);
    }

    /** Problems are looked for each second, so this leaves out the tenants' limits, and the loans to cells that answer. */
    public CellReport reportForProblems() {
        List<ResourceState> sitesAndLinks = states.sitesAndLinks();
        return report(sitesAndLinks.get(sitesAndLinks.size() - 1).index + 1, Peer::silent);
    }

    private CellReport report(int count, Predicate<Peer> borrowers) {
        LedgerView view = states.ledger();
        long[] borrowed = new long[count];
        long[] capacity = new long[count];
        double[] price = new double[count];
        boolean[] reachable = new boolean[count];
        long[] held = new long[count];
        long[] usedByOthers = new long[count];
        long[] withheld = new long[count];
        long[] protectedRoom = new long[count];
        for (int resource = 0; resource < count; resource++) {
            ResourceState state = states.get(resource);
            borrowed[resource] = view.loans().outstanding(resource, view.cell());
            capacity[resource] = state.capacity();
            price[resource] = state.resource().kind() == Resource.Kind.QUOTA
                    ? 0
                    : context.pricing().price(resource, states);
            reachable[resource] =
                    (state.resource().kind() == Resource.Kind.NAMED ? states.siteOf(state) : state).reachable();
            held[resource] = state.held();
            protectedRoom[resource] =
                    Math.min(state.capacity(), (long) context.pricing().protectedRoom(resource));
            usedByOthers[resource] = state.usedByOthers();
            // What still runs under a former owner may be above a capacity that has been lowered since.
            long bound = view.custody().withheld(resource);
            withheld[resource] = bound < Custody.EVERYTHING ? bound : Math.max(1, state.withheld());
        }
        return new CellReport(
                view.cell(),
                context.node(),
                view.tally(),
                view.liveLeases(),
                undecided.getAsInt(),
                peers.fencedCells(),
                view.reserved(),
                borrowed,
                capacity,
                price,
                reachable,
                loansOut(borrowers),
                held,
                usedByOthers,
                withheld,
                peers.all().stream().map(this::contact).toList(),
                List.of(),
                (long) inLine.getAsInt(),
                context.calendar().errorMs(),
                context.calendar().doubtMs(),
                context.outbox().archiveProblems(),
                states.spareDemand()
                        .report(peers.all().stream()
                                .filter(peer -> !peers.isFenced(peer.cell))
                                .toList()),
                protectedRoom);
    }

    private CellReport.Contact contact(Peer peer) {
        long quietMs = (context.time().now() - peer.heardAt()) / Timeline.MILLISECOND;
        String seen = states.estate().has(Capability.DATED_FENCES) ? peers.seenOf(peer.cell) : null;
        Long leasesEndInMs = seen != null && states.ledger().fenced(peer.cell)
                ? Long.valueOf(fencedLeases.endInMs(peer.cell))
                : null;
        return new CellReport.Contact(peer.cell, peer.silent(), peer.latest() != null, quietMs, seen, leasesEndInMs);
    }

    private List<CapacityView.LoanView> loansOut(Predicate<Peer> borrowers) {
        return peers.all().stream()
                .filter(borrowers)
                .flatMap(peer -> LoanOutlook.lentTo(states.ledger(), peer.cell, peer.silent()).stream())
                .toList();
    }

    private String cellName(int cell) {
        return states.estate().cells().get(cell).name();
    }
}
