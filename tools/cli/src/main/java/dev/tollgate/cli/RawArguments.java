package dev.tollgate.cli;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The bytes of this process's arguments. The JVM decodes them by the locale, and loses those that do not fit it. */
final class RawArguments {
    private static final Path COMMAND_LINE = Path.of("/proc/self/cmdline");

    private RawArguments() {}

    /** The bytes of some arguments, which are in their order. Other systems than Linux give the JVM UTF-8. */
    static List<byte[]> of(List<String> wanted) throws IOException {
        List<byte[]> all = Files.isReadable(COMMAND_LINE) ? split(Files.readAllBytes(COMMAND_LINE)) : List.of();
        Charset locale = Charset.forName(System.getProperty("sun.jnu.encoding", "UTF-8"));
        byte[][] found = new byte[wanted.size()][];
        int last = wanted.size() - 1;
        for (int index = all.size() - 1; index >= 0 && last >= 0; index--) {
            if (asciiOf(new String(all.get(index), locale)).equals(asciiOf(wanted.get(last)))) {
                found[last--] = all.get(index);
            }
        }
        return last < 0
                ? List.of(found)
                : wanted.stream()
                        .map(word -> word.getBytes(StandardCharsets.UTF_8))
                        .toList();
    }

    /** The launcher and the class library may differ in what they make of the other bytes. */
    private static String asciiOf(String word) {
        return word.replaceAll("[^\\x01-\\x7f]+", "\0");
    }

    private static List<byte[]> split(byte[] terminated) {
        List<byte[]> words = new ArrayList<>();
        for (int start = 0, end = 0; end < terminated.length; end++) {
            if (terminated[end] == 0) {
                words.add(Arrays.copyOfRange(terminated, start, end));
                start = end + 1;
            }
        }
        return words;
    }
}
