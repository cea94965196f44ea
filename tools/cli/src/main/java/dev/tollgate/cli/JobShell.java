package dev.tollgate.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/**
 * The shell that starts the command of {@code run}, by {@code start.bash}. Java cannot give a child its arguments' bytes, a
 * limit, or any descriptor but the first three. So on Linux the launcher leaves a shell waiting, which has all that the
 * caller gave. Otherwise one is started here.
 */
final class JobShell implements AutoCloseable {
    private static final long POLL_MS = 5;
    private static final String WAITING_PID = "tollgate.shell.pid";

    /** What stays in the file if the shell is killed, as it is with the command by SIGKILL. */
    private static final String KILLED = "137 0";

    /** {@code ran} is false if the command could not start, or its end was not seen. */
    record Exit(int status, boolean ran) {}

    private final ProcessHandle process;

    /** It is written and opened beforehand, so that neither a full disk nor a cleaner of old files loses the status. */
    private final RandomAccessFile ending;

    private JobShell(ProcessHandle process, RandomAccessFile ending) {
        this.process = process;
        this.ending = ending;
    }

    /** {@code mark} is what {@link ProcessFamily} knows the shell's descendants by. */
    static JobShell start(JobFolder folder, long mark) throws IOException {
        try (InputStream script = Objects.requireNonNull(JobShell.class.getResourceAsStream("start.bash"))) {
            Files.copy(script, folder.path().resolve("start.bash"));
        }
        Path file = Files.writeString(folder.path().resolve("ending"), KILLED);
        RandomAccessFile ending = new RandomAccessFile(file.toFile(), "r");
        try {
            Long waiting = Long.getLong(WAITING_PID);
            return new JobShell(waiting == null ? spawn(folder, mark) : wake(waiting, folder, mark), ending);
        } catch (IOException cannot) {
            ending.close();
            throw cannot;
        }
    }

    /** Whether the launcher has left one. Then this is Linux, and this process runs nothing but the command. */
    static boolean isWaiting() {
        return Long.getLong(WAITING_PID) != null;
    }

    ProcessHandle process() {
        return process;
    }

    /** Returns whether it has ended. Java cannot wait for a child that it did not start. */
    boolean awaitEnd(long millis) throws InterruptedException {
        for (long waited = 0; waited < millis && !ProcessFamily.hasEnded(process); waited += POLL_MS) {
            Thread.sleep(POLL_MS);
        }
        return ProcessFamily.hasEnded(process);
    }

    Exit exit() throws IOException {
        byte[] bytes = new byte[KILLED.length()];
        ending.seek(0);
        ending.readFully(bytes);
        String text = new String(bytes, StandardCharsets.US_ASCII);
        return new Exit(Integer.parseInt(text.substring(0, 3)), text.endsWith("1"));
    }

    @Override
    public void close() throws IOException {
        ending.close();
    }

    private static ProcessHandle wake(long pid, JobFolder folder, long mark) throws IOException {
        ProcessHandle shell = ProcessHandle.of(pid)
                .filter(found -> !ProcessFamily.hasEnded(found))
                .orElseThrow(() -> new IOException("The shell that was to start the command has been killed."));
        Charset ofPaths = Charset.forName(System.getProperty("sun.jnu.encoding", "UTF-8"));
        Files.write(
                Path.of("/dev/fd", System.getProperty("tollgate.shell.pipe")),
                (mark + " " + folder.path() + "\0").getBytes(ofPaths),
                StandardOpenOption.WRITE);
        return shell;
    }

    /** With -p, the shell runs nothing that the environment names, and takes no options from it. */
    private static ProcessHandle spawn(JobFolder folder, long mark) throws IOException {
        String exported = System.getenv("SHELLOPTS");
        return new ProcessBuilder(
                        "bash",
                        "--norc",
                        "-p",
                        folder.path().resolve("start.bash").toString(),
                        folder.path().toString(),
                        Long.toString(mark),
                        exported == null ? "" : System.getProperty("tollgate.shell.options", exported))
                .inheritIO()
                .start()
                .toHandle();
    }
}
