package dev.tollgate.formats;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** The public JSON form of the model, with fields in snake case. */
public final class Json {
    /** Refuses unknown and repeated fields. It is for what users write. */
    public static final ObjectMapper STRICT =
            Mappers.strict(JsonMapper.builder()).build();

    /** Skips unknown fields. It is for replies, to which a later release may add. */
    public static final ObjectMapper TOLERANT = Mappers.common(JsonMapper.builder())
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private static final ObjectReader STRICT_READER = STRICT.reader();
    private static final ObjectReader TOLERANT_READER = TOLERANT.reader();

    private Json() {}

    /** Reads what a user wrote, or throws an {@link InvalidInputException}. */
    public static <T> T parse(byte[] json, Class<T> type) {
        return read(STRICT_READER, json, type);
    }

    /** Reads what Tollgate wrote. */
    public static <T> T parseReply(byte[] json, Class<T> type) {
        return read(TOLERANT_READER, json, type);
    }

    public static byte[] bytes(Object value) {
        try {
            return STRICT.writeValueAsBytes(value);
        } catch (JsonProcessingException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    public static String text(Object value) {
        return new String(bytes(value), StandardCharsets.UTF_8);
    }

    static <T> T read(ObjectReader reader, byte[] bytes, Class<T> type) {
        try {
            T value = reader.readValue(bytes, type);
            if (value == null) {
                throw new InvalidInputException("", "The document is null. Give an object.");
            }
            return value;
        } catch (ValueInstantiationException fault) {
            boolean strict = reader.isEnabled(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
            throw strict ? Faults.of(fault, reader, bytes) : Faults.of(fault);
        } catch (JsonProcessingException fault) {
            throw Faults.of(fault);
        } catch (IOException fault) {
            throw new InvalidInputException("", "cannot be read: " + fault.getMessage());
        }
    }
}
