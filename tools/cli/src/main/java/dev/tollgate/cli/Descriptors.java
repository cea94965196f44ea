package dev.tollgate.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Hands a command the descriptors beyond the first three that this process inherited, as from {@code <(...)}. Java closes
 * them in any child, so the child opens them again through {@code /proc}. The launcher says which they are.
 */
final class Descriptors {
    private static final Pattern INFO = Pattern.compile("pos:\\s*(\\d+)\\s+flags:\\s*([0-7]+)");
    private static final int ACCESS_MODE = 3;
    private static final int READ_ONLY = 0;
    private static final int WRITE_ONLY = 1;

    private Descriptors() {}

    /** Commands for bash, each followed by {@code &&}. {@code tell} hears of those that cannot be passed on. */
    static String reopening(Consumer<String> tell) {
        StringBuilder script = new StringBuilder();
        for (String number : System.getProperty("tollgate.descriptors", "").split(",", -1)) {
            try {
                script.append(number.matches("\\d+") ? reopening(number) : "");
            } catch (IOException cannot) {
                tell.accept("Descriptor " + number
                        + " is closed in the command. Only files and pipes can be passed on, on Linux.");
            }
        }
        return script.toString();
    }

    private static String reopening(String number) throws IOException {
        Path process = Path.of("/proc", Long.toString(ProcessHandle.current().pid()));
        Path open = process.resolve("fd").resolve(number);
        String target = Files.readSymbolicLink(open).toString();
        Matcher info = INFO.matcher(Files.readString(process.resolve("fdinfo").resolve(number)));
        if (!info.lookingAt() || !(target.startsWith("/") || target.startsWith("pipe:"))) {
            throw new IOException(target);
        }
        int mode = Integer.parseInt(info.group(2), 8) & ACCESS_MODE;
        String exec = "exec " + number + (mode == READ_ONLY ? "<" : mode == WRITE_ONLY ? ">>" : "<>") + open + " && ";
        if (mode != WRITE_ONLY && Files.isRegularFile(open) && !info.group(1).equals("0")) {
            return exec + "dd bs=1 count=0 skip=" + info.group(1) + " <&" + number + " 2>/dev/null && ";
        }
        // Opening one end of a named pipe waits for the other, so both are held meanwhile.
        return target.startsWith("/")
                ? "{ [ ! -p " + open + " ] || exec 250<>" + open + "; } && " + exec + "exec 250>&- && "
                : exec;
    }
}
