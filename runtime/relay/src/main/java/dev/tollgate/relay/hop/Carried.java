package dev.tollgate.relay.hop;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * One sender's answer to a {@linkplain ReadRoute.Paid#question question}. It travels in the header of an {@link Unsent}, which
 * relays of 0.6.0 pass on.
 *
 * @param bytes what its link has carried on the route, with all that open reads have yet to send
 * @param firstRead the lowest number that it remembers
 */
public record Carried(long bytes, long firstRead) {
    /** For a relay of 0.5.0, which keeps no such count, and one of 0.6.0 that can no longer open the file. */
    private static final Carried UNKNOWN = new Carried(0, Long.MAX_VALUE);

    /** From the first stop on. Throws if it is worth asking again. */
    static List<Carried> in(Content answer) {
        String[] words = answer.headers().getOrDefault(Unsent.HEADER, "").split(" ", -1);
        if (answer.status() >= 500 || answer.status() == 429) {
            throw new ReadRefusal(502, "A sender does not say what it has carried.");
        }
        List<Carried> senders = new ArrayList<>();
        for (int word = 2; word < words.length; word += 2) {
            senders.add(new Carried(
                    Long.parseLong(words[word]), word + 1 < words.length ? Long.parseLong(words[word + 1]) : 0));
        }
        return senders.isEmpty() ? List.of(UNKNOWN) : senders;
    }

    static Content answer(List<Carried> senders) {
        String header = senders.stream()
                .map(sender -> " " + sender.bytes + " " + sender.firstRead)
                .collect(Collectors.joining("", Unsent.NOTHING.header(), ""));
        return new Content(
                ReadRefusal.BEYOND_ALLOWANCE, Map.of(Unsent.HEADER, header, "Content-Length", "0"), Body.EMPTY);
    }
}
