package dev.tollgate.cli;

import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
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

    /** With no locale, as under cron, a name that is not ASCII would match nothing. So what the locale could not decode is read as UTF-8. */
    static String[] decoded(String[] args) throws IOException {
        return Arrays.stream(args).noneMatch(RawArguments::isGarbled) ? args : decoded(args, of(List.of(args)));
    }

    static String[] decoded(String[] args, List<byte[]> bytes) {
        // The command of `run` is handed on as bytes, so it need not be text.
        int own = args[0].equals("run") ? List.of(args).indexOf("--") : args.length;
        String[] decoded = args.clone();
        for (int index = 0; index < args.length; index++) {
            if (isGarbled(args[index])) {
                try {
                    decoded[index] = StandardCharsets.UTF_8
                            .newDecoder()
                            .decode(ByteBuffer.wrap(bytes.get(index)))
                            .toString();
                } catch (CharacterCodingException notText) {
                    if (index < own) {
                        throw new InvalidInputException(
                                "",
                                "Argument " + (index + 1)
                                        + " is not UTF-8, nor text of this locale. Set LC_ALL to its encoding.");
                    }
                }
            }
        }
        return decoded;
    }

    private static boolean isGarbled(String word) {
        return word.indexOf('\uFFFD') >= 0;
    }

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
