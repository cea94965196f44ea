package dev.tollgate.cli;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A process and its descendants. One that has been seen stays in the family when its parent dies. */
final class ProcessFamily {
    private static final long POLL_MS = 20;

    private final Set<ProcessHandle> members = new LinkedHashSet<>();

    ProcessFamily(ProcessHandle head) {
        members.add(head);
    }

    void refresh() {
        members.removeIf(member -> !member.isAlive());
        List<ProcessHandle> heads = members.stream()
                .filter(member -> member.parent().filter(members::contains).isEmpty())
                .toList();
        heads.forEach(head -> head.descendants().forEach(members::add));
    }

    /** Sends SIGTERM, and SIGKILL to whoever is left after the grace. */
    void stop(Duration grace) throws InterruptedException {
        long deadline = System.nanoTime() + grace.toNanos();
        refresh();
        members.forEach(ProcessHandle::destroy);
        while (!members.isEmpty() && System.nanoTime() - deadline < 0) {
            Thread.sleep(POLL_MS);
            refresh();
        }
        members.forEach(ProcessHandle::destroyForcibly);
    }
}
