package dev.tollgate.audit;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Ownership;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads every cell's history, and checks that the two sides of each loan agree. */
final class Histories {
    /** A loan's counters as one side had logged them. */
    private record Heard(String cell, CellAccounts.LoanKey key, Event.Loan loan) {}

    private final EventSource source;
    private final Findings findings;
    private final Map<String, CellHistory> cells = new LinkedHashMap<>();
    private final Map<String, String> whyUnread = new LinkedHashMap<>();
    private final Bills bills = new Bills();
    private final @Nullable Estate latest;

    /**
     * The cells are not read at one instant, so each is read twice. What one had heard by the first round, the other
     * must have logged by the second.
     */
    Histories(EventSource source, Findings findings, Consumer<Fact> facts, boolean listUsed) throws IOException {
        this.source = source;
        this.findings = findings;
        source.cells().forEach(cell -> cells.put(cell, new CellHistory(cell, findings, facts, bills, listUsed)));
        cells.values().forEach(this::catchUp);
        List<Heard> heard = new ArrayList<>();
        cells.forEach((cell, history) ->
                history.accounts.loans().forEach((key, loan) -> heard.add(new Heard(cell, key, loan))));
        cells.values().forEach(this::catchUp);
        latest = estates().stream()
                .max(Comparator.comparingLong(estate -> estate.charter().version()))
                .orElse(null);
        heard.forEach(this::checkAgreement);
    }

    /** Null if no history could be read. */
    @Nullable
    Estate latest() {
        return latest;
    }

    long events() {
        return cells.values().stream().mapToLong(CellHistory::seq).sum();
    }

    void checkBudgets() {
        Map<String, Long> capacities = highestCapacities();
        bills.check(capacities, findings);
        CoreHourUse.check(cells.values().stream().map(cell -> cell.coreHours).toList(), capacities, findings);
    }

    boolean haveReplacements() {
        return cells.values().stream().anyMatch(CellHistory::hasReplacements);
    }

    List<String> gaps() {
        return List.copyOf(whyUnread.values());
    }

    /** Whether the history of the ID's home was read to its end. */
    boolean knowAllOf(String id) {
        return whyUnread.isEmpty() || (latest != null && !whyUnread.containsKey(CellHistory.homeOf(latest, id)));
    }

    /** Empty unless the ID's home has been restored, and so may lack its last events. */
    Optional<Ownership.Restore> restoreOfHome(String id) {
        return restoreOf(latest == null ? null : CellHistory.homeOf(latest, id));
    }

    private OptionalLong lastArchived(String cell) {
        return restoreOf(cell).stream()
                .mapToLong(restore -> restore.history().lastSeq())
                .findAny();
    }

    private Optional<Ownership.Restore> restoreOf(@Nullable String cell) {
        return Stream.ofNullable(latest)
                .flatMap(estate -> estate.restores().stream())
                .filter(restore -> restore.history().cell().equals(cell))
                .findAny();
    }

    /** The most that any version of the topology gave each resource. */
    Map<String, Long> highestCapacities() {
        Map<String, Long> highest = new HashMap<>();
        for (Estate estate : estates()) {
            for (int index = 0; index < estate.resourceCount(); index++) {
                highest.merge(
                        estate.resource(index).name(), estate.resource(index).capacity(), Math::max);
            }
        }
        return highest;
    }

    private List<Estate> estates() {
        return cells.values().stream().flatMap(cell -> cell.estates.stream()).toList();
    }

    private void catchUp(CellHistory history) {
        if (whyUnread.containsKey(history.cell)) {
            return;
        }
        try {
            long horizon = source.horizon(history.cell);
            if (history.seq() == 0 && source.skipped() > 0) {
                history.accept(source.page(history.cell, 0).get(0));
                history.skipTo(source.skipped());
            }
            for (long after = -1; after < history.seq() && history.seq() < horizon; ) {
                after = history.seq();
                source.page(history.cell, after).forEach(history::accept);
            }
        } catch (IOException fault) {
            whyUnread.put(
                    history.cell,
                    "the history of cell " + history.cell + " could not be read past event " + history.seq() + ". "
                            + fault.getMessage());
        }
    }

    private void checkAgreement(Heard heard) {
        Event.Loan loan = heard.loan();
        boolean owns = heard.cell().equals(loan.owner());
        String other = owns ? loan.borrower() : loan.owner();
        CellHistory author = cells.get(other);
        CellHistory hearer = cells.get(heard.cell());
        // An owner takes back a lapsed loan, or a fenced cell's, on its own word. The holders' records judge its
        // timing.
        if (whyUnread.containsKey(other)
                || lastArchived(other).isPresent()
                || (owns && loan.lapse() != null)
                || (author == null && source.partial())
                || (owns && hearer != null && hearer.accounts.hasFenced(other))) {
            return;
        }
        Event.Loan told = author == null ? null : author.accounts.loans().get(heard.key());
        long logged = owns ? loan.returned() : loan.lent();
        long decided = told == null ? 0 : owns ? told.returned() : told.lent();
        if (logged > decided) {
            findings.add(
                    Promise.CAPACITY,
                    "cell %s, event %d: it counts %d of %s as %s, but cell %s has logged only %d"
                            .formatted(
                                    heard.cell(),
                                    loan.seq(),
                                    logged,
                                    loan.resource(),
                                    owns ? "returned" : "lent",
                                    other,
                                    decided));
        }
    }
}
