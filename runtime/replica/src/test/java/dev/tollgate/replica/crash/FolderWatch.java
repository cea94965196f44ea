package dev.tollgate.replica.crash;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.SealGraft;
import dev.tollgate.replica.store.Starts;
import dev.tollgate.replica.store.Starts.Start;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks that no crash costs a folder its seal or its roster. A cell goes on with one folder that has lost either, so its
 * answers would not show that.
 */
final class FolderWatch {
    private final Set<Path> sealed = new HashSet<>();
    /** A restored folder's seal holds only once the mark of its backup is durably gone. */
    private final Set<Path> awaitingMark = new HashSet<>();

    private final Set<Path> seenUnsealed = new HashSet<>();
    private final Set<Path> excused = new HashSet<>();
    private final Map<Path, Map<String, Start>> joined = new HashMap<>();
    private final Set<String> faults = new TreeSet<>();

    /** All that is there now counts as synced. */
    synchronized void look(Path folder) throws IOException {
        lookAtSeal(folder);
        lookAtRoster(folder);
    }

    /** It is an old folder, which should lose its seal. */
    synchronized void excuse(Path folder) {
        excused.add(folder);
        seenUnsealed.remove(folder);
    }

    synchronized void take(Step step) throws IOException {
        if (step.isSync() && step.path().endsWith("seal")) {
            lookAtSeal(step.path().getParent());
        } else if (step.isSync()) {
            lookAtMark(step.path());
            lookAtRoster(step.path());
        }
    }

    private void lookAtSeal(Path folder) throws IOException {
        if (SealGraft.saysSealed(folder)) {
            (awaitingMark.contains(folder) || (isMarked(folder) && !sealed.contains(folder)) ? awaitingMark : sealed)
                    .add(folder);
            return;
        }
        awaitingMark.remove(folder);
        seenUnsealed.add(folder);
        if (sealed.contains(folder) && !excused.contains(folder)) {
            faults.add(folder.getFileName() + " lost its seal");
        }
    }

    /** The folder is being synced, so a mark that is gone stays gone. */
    private void lookAtMark(Path folder) {
        if (awaitingMark.contains(folder) && !isMarked(folder)) {
            awaitingMark.remove(folder);
            sealed.add(folder);
        }
    }

    private static boolean isMarked(Path folder) {
        return Files.exists(folder.resolve("backup"));
    }

    private void lookAtRoster(Path folder) throws IOException {
        if (!Files.exists(folder.resolve("identity.json")) || excused.contains(folder)) {
            return;
        }
        Starts now = Starts.read(DataFolder.existing(folder));
        if (now.outdated()) {
            faults.add(folder.getFileName() + " took a crash for a downgrade");
        }
        joined.getOrDefault(folder, Map.of()).forEach((replica, before) -> {
            if (!now.joined().containsKey(replica) || now.joined().get(replica).compareTo(before) < 0) {
                faults.add(folder.getFileName() + " forgot that " + replica + " had joined");
            }
        });
        joined.put(folder, now.joined());
    }

    synchronized void assertNoneFailed() {
        assertThat(faults).isEmpty();
    }

    /** A restored folder is excused only until its mark is gone, which a sync must then make durable. */
    synchronized void assertNoneAwaitsASync() {
        assertThat(awaitingMark).as("folders whose marks are not durably gone").isEmpty();
    }

    synchronized void assertWasUnsealed(Path folder) {
        assertThat(seenUnsealed)
                .withFailMessage("%s kept its seal, though its replica has stored records elsewhere", folder)
                .contains(folder);
    }
}
