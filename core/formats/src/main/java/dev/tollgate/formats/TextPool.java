package dev.tollgate.formats;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The texts that a page of packed records shares. Names of sites, links and tenants make up much of a decision, so each is
 * stored once, and the records hold its number. A text is decoded when it is first asked for. One thread uses a pool.
 */
public final class TextPool {
    private static final int LONGEST_TEXT = 255;

    private final byte[] bytes;
    private final int[] starts;
    private final @Nullable String[] texts;
    private final @Nullable List<?>[] alone;

    /** Reads what {@link Builder#toBytes} gave. */
    public TextPool(byte[] bytes) {
        this.bytes = bytes;
        int[] found = new int[16 + bytes.length / 8];
        int count = 0;
        for (Unpacker in = new Unpacker(bytes); in.hasMore(); in.skipBlob()) {
            if (count == found.length) {
                found = Arrays.copyOf(found, 2 * count);
            }
            found[count++] = in.position();
        }
        starts = found;
        texts = new String[count];
        alone = new List<?>[count];
    }

    /** Pages share no texts: finding a shared one misses the processor's cache, which takes longer than making another. */
    String text(long number) {
        int index = (int) Objects.checkIndex(number, texts.length);
        String text = texts[index];
        if (text == null) {
            text = new Unpacker(bytes, starts[index]).text();
            texts[index] = text;
        }
        return text;
    }

    /** The list of just that text. */
    @SuppressWarnings("unchecked")
    List<String> alone(long number) {
        String text = text(number);
        List<?> list = alone[(int) number];
        if (list == null) {
            list = List.of(text);
            alone[(int) number] = list;
        }
        return (List<String>) list;
    }

    /** Numbers texts in the order in which they first come. */
    public static final class Builder {
        static final int NOT_POOLED = -1;

        private final Map<String, Integer> numbers = new HashMap<>(256);
        private final Packer texts = new Packer();

        int numberOf(String text) {
            if (text.length() > LONGEST_TEXT) {
                return NOT_POOLED;
            }
            Integer number = numbers.get(text);
            if (number == null) {
                number = numbers.size();
                numbers.put(text, number);
                texts.text(text);
            }
            return number;
        }

        public int sizeBytes() {
            return texts.size();
        }

        public byte[] toBytes() {
            return texts.toBytes();
        }
    }
}
