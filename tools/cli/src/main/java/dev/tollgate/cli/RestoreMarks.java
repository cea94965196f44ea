package dev.tollgate.cli;

import dev.tollgate.objects.ObjectStore;
import dev.tollgate.replica.archive.RestoreNotes;
import dev.tollgate.replica.store.CellArchive;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A cell stops if a restore that was given up leaves its grace withheld. These are the marks that one run must then lift. */
final class RestoreMarks {
    interface Wait {
        void run() throws IOException, InterruptedException;
    }

    private final ObjectStore store;
    private final Consumer<String> warning;
    private final Map<String, CellArchive> byPrefix = new LinkedHashMap<>();

    RestoreMarks(ObjectStore store, Consumer<String> warning) {
        this.store = store;
        this.warning = warning;
    }

    synchronized void answerFor(List<CellArchive> generations) {
        generations.forEach(generation -> byPrefix.put(generation.prefix(), generation));
    }

    /** From the fence on, the restore can only be finished. */
    synchronized void keep() {
        byPrefix.clear();
    }

    synchronized void lift() {
        byPrefix.values().removeIf(generation -> {
            try {
                new RestoreNotes(store).reopen(generation);
                return true;
            } catch (IOException fault) {
                warning.accept("The archive cannot be used: " + fault.getMessage());
                return false;
            }
        });
        tellThatTheyStay();
    }

    synchronized void tellThatTheyStay() {
        if (!byPrefix.isEmpty()) {
            List<String> cells = byPrefix.values().stream()
                    .map(one -> one.owner().cell())
                    .distinct()
                    .toList();
            warning.accept("The grace of " + String.join(", ", cells)
                    + " may still be withheld. Run this again, which finishes the restore or calls it off.");
        }
    }

    /** As by Ctrl-C. An unfinished wait counts for nothing, so no time is lost. */
    void liftIfEndedDuring(Wait wait) throws IOException, InterruptedException {
        Thread hook = new Thread(this::lift, "lift-marks");
        Runtime.getRuntime().addShutdownHook(hook);
        try {
            wait.run();
        } finally {
            // It throws once the hook runs, so no fence follows a mark that is being lifted.
            Runtime.getRuntime().removeShutdownHook(hook);
        }
    }
}
