package dev.tollgate.formats;

import java.util.Arrays;
import java.util.HashMap;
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
    private final Unpacker.@Nullable Name[] names;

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
        names = new Unpacker.Name[count];
    }

    Unpacker.Name get(long number) {
        int index = (int) Objects.checkIndex(number, names.length);
        Unpacker.Name name = names[index];
        if (name == null) {
            name = new Unpacker(bytes, starts[index]).shared();
            names[index] = name;
        }
        return name;
    }

    /** Numbers texts in the order in which they first come. */
    public static final class Builder {
        static final int NOT_POOLED = -1;

        private final Map<String, Integer> numbers = new HashMap<>();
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
