package dev.tollgate.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Takes out what a web page or a chat adds to a document that is copied from it. Line numbers stay as they are. */
final class Pasted {
    private static final Pattern ODD_SPACE = Pattern.compile("[\\p{Zs}&&[^ ]]");
    private static final Pattern CODE_FENCE = Pattern.compile("(?m)^\\uFEFF?```\\w* *$");

    private Pasted() {}

    /** Null if there is nothing to take out, or if the document is not UTF-8 and would be damaged. */
    static byte @Nullable [] cleaned(byte[] document) {
        String text = new String(document, UTF_8);
        String cleaned =
                CODE_FENCE.matcher(ODD_SPACE.matcher(text).replaceAll(" ")).replaceAll("");
        return cleaned.equals(text) || !Arrays.equals(text.getBytes(UTF_8), document) ? null : cleaned.getBytes(UTF_8);
    }
}
