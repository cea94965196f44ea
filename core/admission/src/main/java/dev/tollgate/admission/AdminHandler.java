package dev.tollgate.admission;

import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.ledger.Terms;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Answers operators: the cell's report, changes of topology, and fences. */
final class AdminHandler {
    private static final Answer NOT_THE_AMENDER = new Answer.Unavailable(
            "Only the first cell that is not fenced changes the topology, once the others know of the fence.");

    private final LeaderContext term;
    private final ResourceStates stocks;
    private final Exchange exchange;
    private final IntSupplier undecided;

    AdminHandler(LeaderContext term, Exchange exchange, IntSupplier undecided) {
        this.term = term;
        this.exchange = exchange;
        this.undecided = undecided;
        stocks = term.stocks();
    }

    void sync(Consumer<Answer> reply) {
        term.proposals().add(new Entry.Barrier(), reply, outcome -> synced());
    }

    void report(Consumer<Answer> reply) {
        term.proposals().add(new Entry.Barrier(), reply, outcome -> new Answer.Reported(cellReport()));
    }

    void amend(Topology topology, long baseVersion, Consumer<Answer> reply) {
        ClusterConfig charter = stocks.estate().charter();
        ClusterConfig next;
        try {
            next = amendment().edit(topology);
        } catch (InvalidInputException fault) {
            reply.accept(new Answer.Invalid(fault.field(), fault.problem()));
            return;
        }
        if (!mayAmend()) {
            reply.accept(whyNotAmending());
            return;
        }
        Entry entry = baseVersion == charter.version() ? new Entry.Amend(next) : new Entry.Barrier();
        term.proposals().add(entry, reply, outcome -> amended(next.topology(), baseVersion));
    }

    /** A repeat finds nothing to change, and a late one undoes no later change. */
    void assign(String cell, Assignment assignment, long baseVersion, Consumer<Answer> reply) {
        if (!mayAmend()) {
            reply.accept(whyNotAmending());
            return;
        }
        ClusterConfig next;
        try {
            next = amendment().assign(cell, assignment);
        } catch (InvalidInputException fault) {
            reply.accept(new Answer.Invalid(fault.field(), fault.problem()));
            return;
        }
        ClusterConfig config = stocks.estate().charter();
        if (next.equals(config)) {
            sync(reply);
        } else {
            Entry entry = baseVersion == config.version() ? new Entry.Amend(next) : new Entry.Barrier();
            term.proposals()
                    .add(
                            entry,
                            reply,
                            outcome -> stocks.estate().charter().equals(next) ? synced() : stale(baseVersion));
        }
    }

    private Answer whyNotAmending() {
        return stocks.books().fenced(stocks.cell()) ? new Answer.Gone("This cell is fenced.") : NOT_THE_AMENDER;
    }

    private Amendment amendment() {
        return new Amendment(stocks.estate().charter(), fencedCells());
    }

    private List<String> fencedCells() {
        return exchange.fencedCells().stream().map(this::cellName).toList();
    }

    void raiseFeatureLevel(int level, Consumer<Answer> reply) {
        ClusterConfig config = stocks.estate().charter();
        if (config.featureLevel() >= level) {
            sync(reply);
        } else if (mayAmend() && exchange.allHaveThisVersion()) {
            term.proposals().add(new Entry.Amend(amendment().raise(level)), reply, outcome -> synced());
        } else {
            reply.accept(whyNotAmending());
        }
    }

    void fence(String name, Consumer<Answer> reply) {
        int cell = stocks.estate().cellIndex(name);
        if (cell == Estate.NONE) {
            reply.accept(new Answer.Invalid("cell", "names no cell. The capacity view lists them."));
        } else if (cell == stocks.cell()
                || !(exchange.peer(cell).silent || stocks.books().fenced(cell))) {
            reply.accept(new Answer.Invalid(
                    "cell", "is still answering. Stop all its replicas for good, and then fence it."));
        } else {
            term.proposals().add(exchange.fence(cell), reply, outcome -> synced());
        }
    }

    /** One cell numbers the versions. Its successor first makes sure that it has the last one, and that no more can come. */
    private boolean mayAmend() {
        List<Integer> earlierCells = IntStream.range(0, stocks.cell()).boxed().toList();
        LedgerView books = stocks.books();
        if (books.fenced(stocks.cell()) || !earlierCells.stream().allMatch(books::fenced)) {
            return false;
        }
        return earlierCells.isEmpty()
                || exchange.peers().stream()
                        .filter(peer -> !books.fenced(peer.cell))
                        .allMatch(peer -> peer.news != null
                                && peer.news.fencedCells().containsAll(exchange.fencedCells())
                                && peer.news.charterVersion()
                                        <= books.estate().charter().version());
    }

    /** A repeat of an amendment that went through is a success too. */
    private Answer amended(Topology wanted, long baseVersion) {
        ClusterConfig charter = stocks.estate().charter();
        return charter.version() > baseVersion && charter.topology().equals(wanted) ? synced() : stale(baseVersion);
    }

    private Answer stale(long baseVersion) {
        long inForce = stocks.estate().charter().version();
        return new Answer.Invalid(
                "base_version", "is " + baseVersion + ", but version " + inForce + " is in force. Edit that one.");
    }

    private Answer synced() {
        return new Answer.Synced(stocks.books().lastSeq(), stocks.estate().charter(), fencedCells());
    }

    CellReport cellReport() {
        LedgerView books = stocks.books();
        int count = stocks.count();
        long[] borrowed = new long[count];
        long[] capacity = new long[count];
        double[] price = new double[count];
        boolean[] reachable = new boolean[count];
        long[] held = new long[count];
        long[] usedByOthers = new long[count];
        long[] withheld = new long[count];
        for (int resource = 0; resource < count; resource++) {
            ResourceState stock = stocks.get(resource);
            borrowed[resource] = books.loans().outstanding(resource, books.cell());
            capacity[resource] = stock.capacity();
            price[resource] = stock.resource.kind() == Resource.Kind.QUOTA
                    ? 0
                    : term.pricing().price(resource, stocks);
            reachable[resource] = stock.reachable;
            held[resource] = stock.held;
            usedByOthers[resource] = stock.usedByOthers;
            withheld[resource] = stock.withheld;
        }
        return new CellReport(
                books.cell(),
                term.node(),
                books.tally(),
                books.liveLeases(),
                undecided.getAsInt(),
                exchange.fencedCells(),
                books.reserved(),
                borrowed,
                capacity,
                price,
                reachable,
                loansOut(),
                held,
                usedByOthers,
                withheld,
                exchange.peers().stream().map(this::contact).toList(),
                List.of());
    }

    private CellReport.Contact contact(Peer peer) {
        long quietMs = (term.time().now() - peer.heardAt) / Timeline.MILLISECOND;
        Terms.Granted granted = stocks.books().loans().terms().grantedTo(peer.cell);
        long termLeftMs =
                granted == null ? 0 : granted.remainingMs(stocks.books().clockMs());
        return new CellReport.Contact(peer.cell, peer.silent, peer.news != null, quietMs, termLeftMs);
    }

    private List<CapacityView.LoanView> loansOut() {
        List<CapacityView.LoanView> loans = new ArrayList<>();
        for (int resource : stocks.ownedBy(stocks.cell())) {
            for (Peer peer : exchange.peers()) {
                long amount = stocks.books().loans().outstanding(resource, peer.cell);
                if (amount > 0) {
                    loans.add(new CapacityView.LoanView(
                            stocks.get(resource).resource.name(),
                            cellName(stocks.cell()),
                            cellName(peer.cell),
                            amount));
                }
            }
        }
        return loans;
    }

    private String cellName(int cell) {
        return stocks.estate().cells().get(cell).name();
    }
}
