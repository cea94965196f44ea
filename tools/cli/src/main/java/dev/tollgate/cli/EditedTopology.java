package dev.tollgate.cli;

import dev.tollgate.formats.Documents;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.SavedTopology;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A topology file that is to replace the one in force.
 *
 * @param savedAt the version that it was saved at, or null if it was written by hand
 */
record EditedTopology(
        Path file, Topology topology, @Nullable Long savedAt) {
    static EditedTopology read(Path file) throws IOException {
        byte[] contents = Files.readAllBytes(file);
        return new EditedTopology(
                file,
                Documents.read(file, contents, Topology.class),
                Documents.read(file, contents, SavedTopology.Base.class).version());
    }

    /** Refuses a file that would undo the changes made since it was saved. */
    void requireSavedAt(long inForce) {
        if (savedAt != null && savedAt != inForce) {
            throw new InvalidInputException(
                    "version",
                    "is " + savedAt + " in " + file + ", but version " + inForce + " is in force. Save that with"
                            + " 'topology show --out', and edit it. If the file has every change since, set its version to "
                            + inForce + ".");
        }
    }
}
