package dev.tollgate.testing;

import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Assumptions;

/** Other programs that a test needs. */
public final class Programs {
    private Programs() {}

    /** Without the program the test is skipped, except in CI, which installs it. */
    public static void require(boolean installed, String name) {
        Assertions.assertTrue(
                installed || System.getenv("CI") == null, name + " is not installed, and CI skips nothing");
        Assumptions.assumeTrue(installed, name + " is not installed");
    }
}
