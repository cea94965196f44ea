package dev.tollgate.cli;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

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

    /** Far quicker than {@link #refresh}, which reads every process. It needs Linux, and can miss a child. */
    void glance() {
        Deque<ProcessHandle> unread = new ArrayDeque<>(living().toList());
        while (!unread.isEmpty()) {
            children(unread.remove()).stream().filter(members::add).forEach(unread::add);
        }
    }

    Stream<ProcessHandle> living() {
        return members.stream().filter(ProcessHandle::isAlive);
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

    private static List<ProcessHandle> children(ProcessHandle parent) {
        List<ProcessHandle> children = new ArrayList<>();
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/" + parent.pid() + "/task"))) {
            for (Path thread : threads) {
                Arrays.stream(Files.readString(thread.resolve("children")).split(" ", -1))
                        .filter(pid -> !pid.isBlank())
                        .forEach(pid -> ProcessHandle.of(Long.parseLong(pid)).ifPresent(children::add));
            }
        } catch (IOException | DirectoryIteratorException endedOrNotLinux) {
            // The next refresh finds the rest.
        }
        return children;
    }
}
