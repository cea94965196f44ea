package dev.tollgate.formats;

import com.fasterxml.jackson.core.io.NumberInput;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.SmallMap;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the JSON that programs write, for requests that come many thousand times a second. It judges nothing: at anything
 * wrong or unusual, such as a null, a sign or a number in quotes, it gives up, and {@link Json#parse} decides and explains.
 * {@code PlainJsonTest} holds that the two never disagree.
 */
public final class PlainJson {
    private static final class NotPlain extends RuntimeException {
        private static final long serialVersionUID = 1;

        NotPlain() {
            super(null, null, false, false);
        }
    }

    /** So many digits and their power of ten are exact as doubles, and so their quotient is rounded correctly. */
    private static final int MOST_EXACT_DIGITS = 15;

    private static final int LONGEST_NUMBER = 40;
    private static final int MOST_INT_DIGITS = 9;
    private static final byte[] TRUE = JsonWriter.literal("true");
    private static final byte[] FALSE = JsonWriter.literal("false");

    private final byte[] json;
    private int at;
    private int end;
    /** The digits that {@link #digits} has read, as one number. */
    private long mantissa;

    /** The hashes of the fields that each open object has had. */
    private int[] fields = new int[32];

    private int fieldCount;

    private PlainJson(byte[] json) {
        this.json = json;
        end = json.length;
    }

    /** Null if the document is not plain, or anything in it is wrong. */
    public static <T> @Nullable T read(byte[] json, Function<PlainJson, T> reader) {
        PlainJson in = new PlainJson(json);
        try {
            T value = reader.apply(in);
            in.skipSpace();
            return in.at == json.length ? value : null;
        } catch (NotPlain | InvalidInputException unusual) {
            return null;
        }
    }

    public static RuntimeException notPlain() {
        return new NotPlain();
    }

    /** Enters an object, and returns the mark for {@link #field}. */
    public int object() {
        expect('{');
        return fieldCount;
    }

    /** The name of the object's next field, or null at its end. Give up at a name that you do not know. */
    public @Nullable String field(int object) {
        if (!hasNext('}', fieldCount == object)) {
            fieldCount = object;
            return null;
        }
        String name = key();
        for (int earlier = object; earlier < fieldCount; earlier++) {
            require(fields[earlier] != name.hashCode());
        }
        if (fieldCount == fields.length) {
            fields = Arrays.copyOf(fields, 2 * fieldCount);
        }
        fields[fieldCount++] = name.hashCode();
        return name;
    }

    public <T> List<T> list(Function<PlainJson, T> each) {
        return list(Integer.MAX_VALUE, each);
    }

    public <T> List<T> list(int most, Function<PlainJson, T> each) {
        expect('[');
        List<T> values = new ArrayList<>(4);
        while (hasNext(']', values.isEmpty())) {
            require(values.size() < most);
            values.add(each.apply(this));
        }
        return values;
    }

    <T> Map<String, T> map(Function<PlainJson, T> each) {
        expect('{');
        Map<String, T> values = new LinkedHashMap<>();
        while (hasNext('}', values.isEmpty())) {
            require(values.put(key(), each.apply(this)) == null);
        }
        return SmallMap.of(values.keySet(), values.values());
    }

    /** An object of at most so many bytes. If it alone is not plain, the rest of the document can still be. */
    public <T> T entry(int mostBytes, Class<T> type, Function<PlainJson, T> reader) {
        skipSpace();
        int start = at;
        int fieldsBefore = fieldCount;
        int endBefore = end;
        end = (int) Math.min(end, (long) start + mostBytes);
        try {
            return reader.apply(this);
        } catch (NotPlain unusual) {
            at = start;
            fieldCount = fieldsBefore;
            return byJackson(type);
        } finally {
            end = endBefore;
        }
    }

    /** For an object that is rare, or a text with escapes. */
    public <T> T byJackson(Class<T> type) {
        int first = peek();
        require(first == '{' || first == '"');
        int start = at;
        int depth = 0;
        boolean inText = false;
        do {
            require(at < end && json[at] != 0); // Jackson takes a zero for a sign of UTF-16.
            byte next = json[at++];
            if (inText) {
                at += next == '\\' ? 1 : 0;
                inText = next != '"';
            } else {
                inText = next == '"';
                depth += next == '{' ? 1 : next == '}' ? -1 : 0;
            }
        } while (inText || depth > 0);
        return Json.parse(Arrays.copyOfRange(json, start, at), type);
    }

    public String text() {
        String plain = plainText();
        return plain != null ? plain : byJackson(String.class);
    }

    public double number() {
        skipSpace();
        int start = at;
        int whole = wholeDigits();
        int places = takes('.') ? digits() : 0;
        boolean hasExponent = takes('e') || takes('E');
        if (!hasExponent && whole + places <= MOST_EXACT_DIGITS) {
            long power = 1;
            for (int place = 0; place < places; place++) {
                power *= 10;
            }
            return mantissa / (double) power;
        }
        if (hasExponent) {
            var unused = takes('-') || takes('+');
            digits();
        }
        require(at - start <= LONGEST_NUMBER);
        return NumberInput.parseDouble(new String(json, start, at - start, StandardCharsets.ISO_8859_1), true);
    }

    int whole() {
        skipSpace();
        require(wholeDigits() <= MOST_INT_DIGITS);
        return (int) mantissa;
    }

    boolean flag() {
        boolean value = peek() == 't';
        for (byte letter : value ? TRUE : FALSE) {
            require(takes((char) letter));
        }
        return value;
    }

    private String key() {
        String key = plainText();
        if (key == null) {
            throw notPlain();
        }
        expect(':');
        return key;
    }

    /** Null, with nothing taken, unless it is ASCII without escapes. */
    private @Nullable String plainText() {
        require(peek() == '"');
        int start = at + 1;
        for (int index = start; index < end && json[index] >= ' ' && json[index] != '\\'; index++) {
            if (json[index] == '"') {
                at = index + 1;
                return new String(json, start, index - start, StandardCharsets.ISO_8859_1);
            }
        }
        return null;
    }

    private int wholeDigits() {
        mantissa = 0;
        int count = digits();
        require(count == 1 || json[at - count] != '0');
        return count;
    }

    private int digits() {
        int start = at;
        for (; at < end && json[at] >= '0' && json[at] <= '9'; at++) {
            mantissa = 10 * mantissa + json[at] - '0';
        }
        require(at > start);
        return at - start;
    }

    private boolean hasNext(char closing, boolean isFirst) {
        if (peek() == closing) {
            at++;
            return false;
        }
        require(isFirst || takes(','));
        return true;
    }

    private void expect(char wanted) {
        require(peek() == wanted);
        at++;
    }

    private boolean takes(char wanted) {
        boolean isNext = at < end && json[at] == wanted;
        at += isNext ? 1 : 0;
        return isNext;
    }

    private int peek() {
        skipSpace();
        require(at < end);
        return json[at];
    }

    private void skipSpace() {
        while (at < end && (json[at] == ' ' || json[at] == '\n' || json[at] == '\r' || json[at] == '\t')) {
            at++;
        }
    }

    private static void require(boolean plain) {
        if (!plain) {
            throw notPlain();
        }
    }
}
