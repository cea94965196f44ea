package dev.tollgate.spark.plan;

import dev.tollgate.spark.PlacementException;
import java.io.IOException;
import java.net.UnknownHostException;
import java.util.Optional;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.function.FailableSupplier;

/**
 * A test that this process cannot read or write what it must not, at one path.
 *
 * @param question what is unknown if the file system fails, such as "read /lake/wards/"
 * @param expected whether the path's host must exist here
 * @param breach gives the refusal if the process can, and throws if it cannot tell
 */
public record PathCheck(
        String path, String question, boolean expected, FailableSupplier<Optional<String>, IOException> breach) {
    /** At a process's start, when a file system that fails is refused too. */
    public void require() {
        try {
            breach.get().ifPresent(refusal -> {
                throw new PlacementException(refusal);
            });
        } catch (IOException | IllegalArgumentException fault) {
            if (expected || ExceptionUtils.indexOfType(fault, UnknownHostException.class) < 0) {
                throw new PlacementException(
                        "Tollgate cannot tell whether this process could " + question + ". Mend this, and start again: "
                                + fault,
                        fault);
            }
        }
    }

    boolean isLocal() {
        return path.startsWith("file:");
    }
}
