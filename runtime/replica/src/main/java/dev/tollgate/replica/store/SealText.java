package dev.tollgate.replica.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.StringJoiner;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Seal}'s file holds. It is written in place: one line of a fixed length, well within a disk's sector.
 *
 * @param pin which of the two pins it rests on
 * @param pinned a digest of that pin's inode and change time, and of the seal's own inode
 * @param folders a digest of the inodes of the log's folders
 * @param boot a digest of the ID that the machine drew when it last started
 */
record SealText(State state, int pin, long pinned, long folders, long boot, long syncedIndex) {
    static final SealText NONE = new SealText(State.NONE, 0, 0, 0, 0, Position.NONE.index());
    static final int BYTES = NONE.bytes().length;

    /** Their places are a stored format. */
    enum State {
        NONE,
        WHOLE,
        TORN
    }

    SealText in(State other) {
        return new SealText(other, pin, pinned, folders, boot, syncedIndex);
    }

    SealText reaching(long index) {
        return new SealText(state, pin, pinned, folders, boot, index);
    }

    @SuppressWarnings("EnumOrdinal")
    byte[] bytes() {
        StringJoiner line = new StringJoiner(" ");
        for (long field : new long[] {state.ordinal(), pin, pinned, folders, boot, syncedIndex}) {
            line.add(HexFormat.of().toHexDigits(field));
        }
        CRC32C checksum = new CRC32C();
        checksum.update(line.toString().getBytes(US_ASCII));
        return (line.add(HexFormat.of().toHexDigits(checksum.getValue())) + "\n").getBytes(US_ASCII);
    }

    /** Null if it is damaged. */
    static @Nullable SealText parse(byte[] bytes) {
        try {
            long[] fields = Arrays.stream(new String(bytes, US_ASCII).strip().split(" "))
                    .mapToLong(HexFormat::fromHexDigitsToLong)
                    .toArray();
            SealText text = new SealText(
                    State.values()[(int) fields[0]], (int) fields[1], fields[2], fields[3], fields[4], fields[5]);
            return Arrays.equals(text.bytes(), bytes) ? text : null;
        } catch (IllegalArgumentException | IndexOutOfBoundsException malformed) {
            return null;
        }
    }
}
