package dev.tollgate.testbed.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The words in which queries were refused or stopped, a few for each reason. Its size is bounded. */
final class MessageSample {
    static final int MOST_FOR_A_REASON = 12;
    static final String OTHERS = "(others)";

    /** Messages of one kind differ in their names and figures, which mostly have digits. */
    private static final class Kind {
        final int wordsHash;
        final String first;
        final long firstSecond;
        long lastSecond;
        long count;

        Kind(int wordsHash, String first, long second) {
            this.wordsHash = wordsHash;
            this.first = first;
            firstSecond = second;
        }
    }

    private final Map<String, List<Kind>> byReason = new TreeMap<>();

    void add(String reason, long sinceStartUs, String message) {
        long second = sinceStartUs / 1_000_000;
        Kind kind = kindOf(byReason.computeIfAbsent(reason, any -> new ArrayList<>()), message, second);
        kind.count++;
        kind.lastSecond = second;
    }

    Map<String, List<LoadReport.Message>> entries() {
        Map<String, List<LoadReport.Message>> entries = new TreeMap<>();
        byReason.forEach((reason, kinds) -> entries.put(
                reason,
                kinds.stream()
                        .map(kind -> new LoadReport.Message(kind.count, kind.firstSecond, kind.lastSecond, kind.first))
                        .toList()));
        return entries;
    }

    private static Kind kindOf(List<Kind> kinds, String message, long second) {
        int wordsHash = hashOfPlainWords(message);
        for (Kind kind : kinds) {
            if (kind.wordsHash == wordsHash) {
                return kind;
            }
        }
        if (kinds.size() <= MOST_FOR_A_REASON) {
            kinds.add(new Kind(wordsHash, kinds.size() < MOST_FOR_A_REASON ? message : OTHERS, second));
        }
        return kinds.get(kinds.size() - 1);
    }

    /** It leaves out each word with a digit or a colon, such as an ID, a figure or a resource. */
    private static int hashOfPlainWords(String message) {
        int hash = 0;
        int word = 0;
        boolean plain = true;
        for (int at = 0; at <= message.length(); at++) {
            char next = at < message.length() ? message.charAt(at) : ' ';
            if (next == ' ') {
                hash = plain ? 31 * hash + word : hash;
                word = 0;
                plain = true;
            } else {
                word = 31 * word + next;
                plain &= next != ':' && !Character.isDigit(next);
            }
        }
        return hash;
    }
}
