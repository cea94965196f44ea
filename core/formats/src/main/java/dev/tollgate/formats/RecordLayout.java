package dev.tollgate.formats;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tollgate.model.InvalidInputException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The packed form of a record, derived from its components, so that no field can be forgotten. It is a bit for each
 * component that is not null, zero or false, and then those components in their order.
 *
 * <p>It is a stored format. A record may gain components at its end, which older data reads as null, zero or false.
 */
public final class RecordLayout<T extends Record> {
    private static final Map<Class<?>, Object> ZEROS =
            Map.of(boolean.class, false, int.class, 0, long.class, 0L, double.class, 0.0);

    private final Class<T> type;
    private final RecordHandles.Field[] fields;

    // Each is made at its first use, which many processes never come to. Threads that race make equal ones.
    private @Nullable MethodHandle reader;
    private @Nullable MethodHandle writer;

    public static <T extends Record> RecordLayout<T> of(Class<T> type) {
        return without(type);
    }

    /** Leaves out the record's first components, which the caller stores in some other way. */
    public static <T extends Record> RecordLayout<T> without(Class<T> type, String... first) {
        Object[] names = Arrays.stream(type.getRecordComponents())
                .limit(first.length)
                .map(RecordComponent::getName)
                .toArray();
        if (!Arrays.equals(names, first) || type.getRecordComponents().length >= Long.SIZE) {
            throw new IllegalArgumentException(
                    type + " must begin with " + Arrays.toString(first) + ", and have under 64 components.");
        }
        try {
            return new RecordLayout<>(type, first.length);
        } catch (ReflectiveOperationException fault) {
            throw new IllegalArgumentException(type + " must be public.", fault);
        }
    }

    private RecordLayout(Class<T> type, int skipped) throws ReflectiveOperationException {
        this.type = type;
        RecordComponent[] components = type.getRecordComponents();
        fields = new RecordHandles.Field[components.length - skipped];
        for (int at = 0; at < fields.length; at++) {
            RecordComponent component = components[skipped + at];
            fields[at] = new RecordHandles.Field(
                    MethodHandles.publicLookup().unreflect(component.getAccessor()),
                    FieldCodec.of(component.getGenericType()),
                    isLeftOutIfEmpty(component) ? Map.of() : ZEROS.get(component.getType()),
                    1L << at);
        }
    }

    /** A map that JSON leaves out when it is empty takes no bytes here either. */
    private static boolean isLeftOutIfEmpty(RecordComponent component) {
        JsonInclude include = component.getAccessor().getAnnotation(JsonInclude.class);
        return component.getType() == Map.class
                && include != null
                && include.value() == JsonInclude.Include.NON_EMPTY
                && !component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    }

    public void write(Packer out, T value) {
        writeAny(out, value);
    }

    void writeAny(Packer out, Object value) {
        try {
            MethodHandle handle = writer;
            if (handle == null) {
                handle = RecordHandles.writer(fields);
                writer = handle;
            }
            handle.invokeExact(out, value);
        } catch (Throwable fault) {
            throw unchecked(fault);
        }
    }

    /** Takes the values of the components that were left out. */
    public T read(Unpacker in, @Nullable Object... first) {
        long present = in.count();
        if (present >>> fields.length != 0) {
            throw new IllegalArgumentException("A " + type.getSimpleName() + " has a field of a later release.");
        }
        try {
            MethodHandle handle = reader;
            if (handle == null) {
                handle = RecordHandles.reader(type, fields);
                reader = handle;
            }
            return type.cast((Object) handle.invokeExact(new RecordHandles.Reading(in, present, first)));
        } catch (Throwable fault) {
            throw unchecked(fault);
        }
    }

    /** Left as it is, a stored value that fails its checks would pass for a client's mistake. */
    private RuntimeException unchecked(Throwable fault) {
        if (fault instanceof Error error) {
            throw error;
        }
        if (fault instanceof RuntimeException other && !(other instanceof InvalidInputException)) {
            return other;
        }
        return new IllegalStateException("A packed " + type.getSimpleName() + " is not valid: " + fault, fault);
    }
}
