package dev.tollgate.testing;

import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Assumptions;

/** What a test needs of its machine. */
public final class Needs {
    private Needs() {}

    /** If the need is not met, the test is skipped, or in CI fails. */
    public static void require(boolean met, String otherwise) {
        Assertions.assertTrue(met || System.getenv("CI") == null, otherwise + ", and CI skips nothing");
        Assumptions.assumeTrue(met, otherwise);
    }
}
