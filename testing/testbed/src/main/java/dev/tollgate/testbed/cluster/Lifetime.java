package dev.tollgate.testbed.cluster;

import java.io.IOException;
import java.io.OutputStream;

/** How long a started process lives. */
public enum Lifetime {
    /** Until it is stopped, whatever becomes of the command and the terminal that started it. */
    DETACHED,
    /** No longer than the JVM that started it, even if that one is killed. */
    ATTACHED;

    static final String ATTACHED_PROPERTY = "tollgate.attached";

    /** Called as a process starts. An attached one's input is a pipe from its parent, which closes when that ends. */
    public static void followParent() {
        if (Boolean.getBoolean(ATTACHED_PROPERTY)) {
            Thread watcher = new Thread(Lifetime::haltAtEndOfInput, "parent-watcher");
            watcher.setDaemon(true);
            watcher.start();
        }
    }

    private static void haltAtEndOfInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException broken) {
            System.err.println("lost the pipe from the parent process: " + broken);
        }
        Runtime.getRuntime().halt(1);
    }
}
