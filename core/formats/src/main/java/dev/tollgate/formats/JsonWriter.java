package dev.tollgate.formats;

import com.fasterxml.jackson.core.io.NumberOutput;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Event;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Speed;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives the same bytes as {@link Json#bytes}, for answers that are written many thousand times a second. The caller
 * supplies the punctuation. Whatever is not plain, such as a text that needs escaping, is left to Jackson.
 */
public final class JsonWriter {
    private static final int LONGEST_WHOLE_NUMBER = 20;

    /** From here on a double is written with an exponent. */
    private static final long PLAIN_BELOW = 10_000_000;

    private static final byte[] TRUE = literal("true");
    private static final byte[] FALSE = literal("false");

    private byte[] bytes = new byte[1024];
    private int size;
    private @Nullable Instant lastTime;
    private byte[] lastTimeJson = {};

    /** For {@link #raw(byte[])}. Its single quotes stand for double ones. */
    public static byte[] literal(String json) {
        return json.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    }

    public JsonWriter value(Object value) {
        if (value instanceof QueryRecord record) {
            RecordJson.write(this, record);
        } else if (value instanceof Event event) {
            EventJson.write(this, event);
        } else if (value instanceof Query query) {
            QueryJson.write(this, query);
        } else if (value instanceof Speed speed) {
            HolderJson.write(this, speed);
        } else if (value instanceof Actual actual) {
            HolderJson.write(this, actual);
        } else {
            raw(Json.bytes(value));
        }
        return this;
    }

    public JsonWriter raw(byte[] json) {
        room(json.length);
        System.arraycopy(json, 0, bytes, size, json.length);
        size += json.length;
        return this;
    }

    public JsonWriter raw(char ascii) {
        room(1);
        bytes[size++] = (byte) ascii;
        return this;
    }

    public JsonWriter whole(long value) {
        room(LONGEST_WHOLE_NUMBER);
        size = NumberOutput.outputLong(value, bytes, size);
        return this;
    }

    public JsonWriter number(double value) {
        long whole = (long) value;
        if (whole >= 0 && whole < PLAIN_BELOW && Double.compare((double) whole, value) == 0) {
            return whole(whole).raw('.').raw('0');
        }
        if (!Double.isFinite(value)) {
            return raw(Json.bytes(value));
        }
        String digits = NumberOutput.toString(value, true);
        room(digits.length());
        for (int index = 0; index < digits.length(); index++) {
            bytes[size++] = (byte) digits.charAt(index);
        }
        return this;
    }

    public JsonWriter text(String value) {
        int length = value.length();
        room(length + 2);
        byte[] to = bytes;
        int start = size + 1;
        for (int index = 0; index < length; index++) {
            char next = value.charAt(index);
            if (next < ' ' || next > '~' || next == '"' || next == '\\') {
                return raw(Json.bytes(value));
            }
            to[start + index] = (byte) next;
        }
        to[start - 1] = '"';
        to[start + length] = '"';
        size += length + 2;
        return this;
    }

    JsonWriter texts(List<String> values) {
        raw('[');
        for (int index = 0; index < values.size(); index++) {
            separate(index).text(values.get(index));
        }
        return raw(']');
    }

    JsonWriter flag(boolean value) {
        return raw(value ? TRUE : FALSE);
    }

    /** The events of one commit share theirs. */
    JsonWriter time(Instant value) {
        if (!value.equals(lastTime)) {
            lastTime = value;
            lastTimeJson = Json.bytes(value);
        }
        return raw(lastTimeJson);
    }

    <T> JsonWriter map(Map<String, T> values, BiConsumer<JsonWriter, T> each) {
        int start = raw('{').size;
        values.forEach(
                (key, value) -> each.accept(separate(size - start).text(key).raw(':'), value));
        return raw('}');
    }

    /** The field's name comes with its comma. */
    public <T> void ifSet(byte[] field, @Nullable T value, BiConsumer<JsonWriter, T> write) {
        if (value != null) {
            write.accept(raw(field), value);
        }
    }

    /** Goes before the element with that index. */
    JsonWriter separate(int index) {
        return index == 0 ? this : raw(',');
    }

    public int size() {
        return size;
    }

    /** Takes back all that was written since {@link #size} was that. */
    public JsonWriter cutTo(int earlierSize) {
        size = earlierSize;
        return this;
    }

    /** All that was written, after which it is empty again. */
    public byte[] take() {
        byte[] written = Arrays.copyOf(bytes, size);
        size = 0;
        return written;
    }

    private void room(int more) {
        if (bytes.length - size < more) {
            bytes = Arrays.copyOf(bytes, 2 * bytes.length + more);
        }
    }
}
