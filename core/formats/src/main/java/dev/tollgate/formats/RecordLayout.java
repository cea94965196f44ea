package dev.tollgate.formats;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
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
    private final int skipped;
    private final MethodHandle constructor;
    private final MethodHandle[] accessors;
    private final FieldCodec[] codecs;
    private final @Nullable Object[] zeros;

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
        this.skipped = skipped;
        RecordComponent[] components = type.getRecordComponents();
        Class<?>[] types = new Class<?>[components.length];
        accessors = new MethodHandle[components.length];
        codecs = new FieldCodec[components.length];
        zeros = new Object[components.length];
        MethodHandles.Lookup lookup = MethodHandles.publicLookup();
        for (int at = 0; at < components.length; at++) {
            types[at] = components[at].getType();
            if (at >= skipped) {
                accessors[at] = lookup.unreflect(components[at].getAccessor()).asType(MethodType.genericMethodType(1));
                codecs[at] = FieldCodec.of(components[at].getGenericType());
                zeros[at] = isLeftOutIfEmpty(components[at]) ? Map.of() : ZEROS.get(types[at]);
            }
        }
        constructor = lookup.findConstructor(type, MethodType.methodType(void.class, types))
                .asType(MethodType.genericMethodType(types.length))
                .asSpreader(Object[].class, types.length);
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
        @Nullable Object[] fields = new Object[accessors.length];
        long present = 0;
        for (int at = skipped; at < fields.length; at++) {
            Object field = get(at, value);
            if (field != null && (zeros[at] == null || !field.equals(zeros[at]))) {
                fields[at] = field;
                present |= 1L << (at - skipped);
            }
        }
        out.count(present);
        for (int at = skipped; at < fields.length; at++) {
            Object field = fields[at];
            if (field != null) {
                codecs[at].writer().accept(out, field);
            }
        }
    }

    /** Takes the values of the components that were left out. */
    public T read(Unpacker in, @Nullable Object... first) {
        @Nullable Object[] fields = zeros.clone();
        System.arraycopy(first, 0, fields, 0, skipped);
        long present = in.count();
        if (present >>> (fields.length - skipped) != 0) {
            throw new IllegalArgumentException("A " + type.getSimpleName() + " has a field of a later release.");
        }
        for (; present != 0; present &= present - 1) {
            int at = skipped + Long.numberOfTrailingZeros(present);
            fields[at] = codecs[at].reader().apply(in);
        }
        try {
            return type.cast((Object) constructor.invokeExact(fields));
        } catch (Throwable fault) {
            throw unchecked(fault);
        }
    }

    private @Nullable Object get(int component, Object value) {
        try {
            return (Object) accessors[component].invokeExact(value);
        } catch (Throwable fault) {
            throw unchecked(fault);
        }
    }

    /** Left as it is, a stored value that fails its checks would pass for a client's mistake. */
    private RuntimeException unchecked(Throwable fault) {
        if (fault instanceof Error error) {
            throw error;
        }
        return new IllegalStateException("A packed " + type.getSimpleName() + " is not valid: " + fault, fault);
    }
}
