package dev.tollgate.replica.store;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Numbers of any width, packed with the lowest bit first. A stored format. */
final class Bits {
    /** The most that one read of a long gives at any offset within a byte. */
    private static final int MOST_AT_ONCE = 56;

    private Bits() {}

    private static long lowest(long value, int width) {
        return value & ((1L << width) - 1);
    }

    static final class Writer {
        private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        private final ByteBuffer word = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        private final byte[] wordBytes = new byte[Long.BYTES];
        private long pending;
        private int pendingBits;

        /** The lowest {@code width} bits, of at most 63. */
        void fixed(long value, int width) {
            long bits = lowest(value, width);
            pending |= bits << pendingBits;
            pendingBits += width;
            if (pendingBits >= Long.SIZE) {
                flush(Long.BYTES);
                pendingBits -= Long.SIZE;
                pending = bits >>> (width - pendingBits);
            }
        }

        /** Rice's code, which is the shortest for the gaps between random numbers, if they average 2^width. */
        void rice(long value, int width) {
            unary(value >>> width);
            fixed(value, width);
        }

        /** The exponential Golomb code: one more bit for a value below 2^width, and two more for each doubling. */
        void exponential(long value, int width) {
            long shifted = value + (1L << width);
            int length = Long.SIZE - 1 - Long.numberOfLeadingZeros(shifted);
            unary(length - (long) width);
            fixed(shifted, length);
        }

        private void unary(long zeros) {
            for (long left = zeros; left >= MOST_AT_ONCE; left -= MOST_AT_ONCE) {
                fixed(0, MOST_AT_ONCE);
            }
            int rest = (int) (zeros % MOST_AT_ONCE);
            fixed(1L << rest, rest + 1);
        }

        /** Returns all that was written, and begins again. */
        byte[] take() {
            flush((pendingBits + Byte.SIZE - 1) / Byte.SIZE);
            byte[] all = bytes.toByteArray();
            bytes.reset();
            pending = 0;
            pendingBits = 0;
            return all;
        }

        private void flush(int count) {
            word.putLong(0, pending).get(0, wordBytes);
            bytes.write(wordBytes, 0, count);
        }
    }

    static final class Reader {
        private final ByteBuffer bytes;
        private int position;

        /** Eight bytes of any value must follow the last bit. */
        Reader(byte[] padded) {
            bytes = ByteBuffer.wrap(padded).order(ByteOrder.LITTLE_ENDIAN);
        }

        long fixed(int width) {
            if (width > MOST_AT_ONCE) {
                return fixed(MOST_AT_ONCE) | (fixed(width - MOST_AT_ONCE) << MOST_AT_ONCE);
            }
            long value = lowest(peek(), width);
            position += width;
            return value;
        }

        long rice(int width) {
            return (unary() << width) | fixed(width);
        }

        long exponential(int width) {
            int length = width + (int) unary();
            return ((1L << length) | fixed(length)) - (1L << width);
        }

        private long unary() {
            long start = position;
            while (lowest(peek(), MOST_AT_ONCE) == 0) {
                position += MOST_AT_ONCE;
            }
            position += Long.numberOfTrailingZeros(peek()) + 1;
            return position - start - 1;
        }

        private long peek() {
            return bytes.getLong(position / Byte.SIZE) >>> (position % Byte.SIZE);
        }
    }
}
