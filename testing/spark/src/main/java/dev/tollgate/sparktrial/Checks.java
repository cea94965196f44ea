package dev.tollgate.sparktrial;

import java.util.ArrayList;
import java.util.List;

/** Collects what went wrong, so that one run shows it all. */
final class Checks {
    private final List<String> failures = new ArrayList<>();

    synchronized void that(boolean holds, String otherwise) {
        if (!holds) {
            failures.add(otherwise);
            System.out.println("   FAILED: " + otherwise);
        }
    }

    synchronized boolean passed() {
        return failures.isEmpty();
    }
}
