package dev.tollgate.testing;

/** Other programs that a test needs. */
public final class Programs {
    private Programs() {}

    /** Without the program the test is skipped, except in CI, which installs it. */
    public static void require(boolean installed, String name) {
        Needs.require(installed, name + " is not installed");
    }
}
