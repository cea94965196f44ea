package dev.tollgate.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A process and its descendants. One that has been seen stays in the family when its parent dies. On Linux, so does one
 * that was never seen, such as a daemon, in two ways. It becomes a child of {@code run}, as {@link Orphans} arranges. And
 * in case {@code run} is killed, it inherits the family's mark as its limit on file locks, which the kernel does not
 * enforce, and which neither a new session nor a cleared environment changes. A {@code run} within the
 * family gives its command another mark, which the family takes on from that one's watchdog.
 */
final class ProcessFamily {
    private static final long POLL_MS = 20;

    /** Another user's process cannot be killed, and one that waits for a disk is slow to die. */
    private static final Duration LONGEST_DYING = Duration.ofSeconds(5);

    /** The real and the saved one. */
    private static final Pattern USER_IDS = Pattern.compile("\nUid:\t(\\d+)\t\\d+\t(\\d+)");

    private final Set<ProcessHandle> members = new LinkedHashSet<>();
    private final Set<Long> marks = new HashSet<>();
    private Supplier<Stream<ProcessHandle>> orphans = Stream::empty;

    ProcessFamily(long mark) {
        marks.add(mark);
    }

    static long newMark() {
        return new SecureRandom().nextLong(1L << 40, 1L << 59);
    }

    void add(ProcessHandle head) {
        members.add(head);
    }

    /** Call it before the command starts. What is under {@code run} by then is its caller's, such as a pipe's reader. */
    void includeOrphansOf(ProcessHandle run) {
        Set<ProcessHandle> earlier = run.descendants().collect(Collectors.toSet());
        orphans = () -> run.children().filter(child -> !earlier.contains(child) && run.isAlive());
    }

    /** A finite hard limit is too low for a mark. */
    static boolean canBeMarked() {
        return read(ProcessHandle.current(), "limits")
                .lines()
                .anyMatch(line -> line.matches("Max file locks +\\S+ +unlimited .*"));
    }

    void refresh() {
        orphans.get().forEach(members::add);
        members.removeIf(ProcessFamily::hasEnded);
        List<ProcessHandle> heads = members.stream()
                .filter(member -> member.parent().filter(members::contains).isEmpty())
                .toList();
        heads.forEach(head -> head.descendants().filter(one -> !hasEnded(one)).forEach(members::add));
        members.forEach(member -> Watchdog.markIn(read(member, "cmdline")).ifPresent(marks::add));
    }

    List<Long> pids() {
        return members.stream().map(ProcessHandle::pid).toList();
    }

    Stream<ProcessHandle> members() {
        return members.stream();
    }

    boolean anyLives() {
        search();
        return !members.isEmpty();
    }

    /** Whether a member is another user's, as after {@code sudo}, so that this process may not signal it. */
    boolean anyIsOutOfReach() {
        Matcher own = USER_IDS.matcher(read(ProcessHandle.current(), "status"));
        if (!own.find() || own.group(1).equals("0")) {
            return false;
        }
        return members()
                .map(member -> USER_IDS.matcher(read(member, "status")))
                .anyMatch(ids ->
                        ids.find() && !List.of(ids.group(1), ids.group(2)).contains(own.group(1)));
    }

    /** Looks at every process of the machine. */
    void search() {
        for (int known = 0; known < marks.size(); ) {
            known = marks.size();
            ProcessHandle.allProcesses().filter(this::isMarked).forEach(members::add);
            refresh();
        }
    }

    /** Sends SIGTERM, and SIGKILL to whoever is left after the grace. Returns whether all are gone. */
    boolean stop(Duration grace) throws InterruptedException {
        long killAt = System.nanoTime() + grace.toNanos();
        if (anyLives()) {
            members.forEach(ProcessHandle::destroy);
        }
        while (!members.isEmpty() && System.nanoTime() - killAt < 0) {
            Thread.sleep(POLL_MS);
            refresh();
        }
        // A process can fork and end between a listing and the look at it, so one empty listing proves nothing.
        for (int empty = 0; empty < 2; empty = anyLives() ? 0 : empty + 1) {
            members.forEach(ProcessHandle::destroyForcibly);
            if (!members.isEmpty()) {
                if (System.nanoTime() - killAt > LONGEST_DYING.toNanos()) {
                    return false;
                }
                Thread.sleep(POLL_MS);
            }
        }
        return true;
    }

    private boolean isMarked(ProcessHandle process) {
        String limits = read(process, "limits");
        return marks.stream().anyMatch(mark -> limits.contains(" " + mark + " "));
    }

    /** Java takes a zombie for alive, and where nothing reaps orphans it stays one. */
    static boolean hasEnded(ProcessHandle process) {
        String status = read(process, "status");
        return !process.isAlive() || (status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n"));
    }

    static String read(ProcessHandle process, String file) {
        try {
            return Files.readString(Path.of("/proc", Long.toString(process.pid()), file), StandardCharsets.ISO_8859_1);
        } catch (IOException goneOrNotLinux) {
            return "";
        }
    }
}
