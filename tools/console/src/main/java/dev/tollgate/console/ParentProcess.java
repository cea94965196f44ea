package dev.tollgate.console;

import java.io.IOException;
import java.io.OutputStream;

/** Ends a process with the one that started it, if that one asked for it. */
public final class ParentProcess {
    public static final String ATTACHED_PROPERTY = "tollgate.attached";

    private ParentProcess() {}

    /** Called as a process starts. An attached one's input is a pipe from its parent, which closes when that ends. */
    public static void follow() {
        if (Boolean.getBoolean(ATTACHED_PROPERTY)) {
            Thread watcher = new Thread(ParentProcess::haltAtEndOfInput, "parent-watcher");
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
