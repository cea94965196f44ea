package dev.tollgate.cli;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A parent that sees its child stopped may act on that: a shell with job control goes on to its next step, and {@code runuser}
 * stops itself. So a child is stopped only once its parent has stopped, and is continued before it.
 */
final class StopOrder {
    /** A parent that has not stopped by then waits for a disk, or is another user's. */
    private static final long LONGEST_WAIT_MS = 1000;

    private static final Pattern STATE = Pattern.compile("\nState:\t(.)");
    private static final Pattern PENDING_SIGNAL = Pattern.compile("\nShdPnd:\t0*[1-9a-f]");

    /** Parents come before their children. */
    private final Set<ProcessHandle> stopped = new LinkedHashSet<>();

    private final Map<ProcessHandle, Long> signalledAtMs = new HashMap<>();

    /** The members that may be sent SIGSTOP now. Call it again only when that has been sent. */
    List<ProcessHandle> next(List<ProcessHandle> members, long nowMs) {
        Set<ProcessHandle> all = Set.copyOf(members);
        Map<ProcessHandle, Boolean> blindParents = new HashMap<>();
        List<ProcessHandle> due = members.stream()
                .filter(member -> !signalledAtMs.containsKey(member))
                .filter(member -> member.parent()
                        .filter(all::contains)
                        .map(parent -> blindParents.computeIfAbsent(parent, same -> isBlind(parent, nowMs)))
                        .orElse(true))
                .toList();
        due.forEach(member -> signalledAtMs.put(member, nowMs));
        stopped.addAll(due);
        return due;
    }

    boolean hasReached(List<ProcessHandle> members) {
        return signalledAtMs.keySet().containsAll(members);
    }

    /** Someone else may have continued a member, so a long pause goes through them again. */
    void startAgain() {
        signalledAtMs.clear();
    }

    /** Those that were stopped, in the order in which to continue them. */
    List<ProcessHandle> resume() {
        List<ProcessHandle> childrenFirst = new ArrayList<>(stopped);
        Collections.reverse(childrenFirst);
        stopped.clear();
        signalledAtMs.clear();
        return childrenFirst;
    }

    /** A parent that only waits for a core could still see its child stop, however long that takes. */
    private boolean isBlind(ProcessHandle parent, long nowMs) {
        Long sinceMs = signalledAtMs.get(parent);
        if (sinceMs == null) {
            return false;
        }
        String states = statesOf(parent);
        return states.matches("[TtZX]*")
                || (nowMs - sinceMs > LONGEST_WAIT_MS && !(states.contains("R") && hasPendingSignal(parent)));
    }

    private static boolean hasPendingSignal(ProcessHandle process) {
        return PENDING_SIGNAL.matcher(ProcessFamily.read(process, "status")).find();
    }

    /** A letter for each thread, and none if the process is gone. */
    private static String statesOf(ProcessHandle process) {
        StringBuilder states = new StringBuilder();
        try (DirectoryStream<Path> threads =
                Files.newDirectoryStream(Path.of("/proc", Long.toString(process.pid()), "task"))) {
            for (Path thread : threads) {
                Matcher state = STATE.matcher(ProcessFamily.read(process, "task/" + thread.getFileName() + "/status"));
                states.append(state.find() ? state.group(1) : "");
            }
        } catch (IOException | DirectoryIteratorException gone) {
            return "";
        }
        return states.toString();
    }
}
