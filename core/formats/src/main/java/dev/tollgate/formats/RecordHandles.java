package dev.tollgate.formats;

import static java.lang.invoke.MethodHandles.dropArguments;
import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.foldArguments;
import static java.lang.invoke.MethodHandles.guardWithTest;
import static java.lang.invoke.MethodHandles.insertArguments;
import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Joins the reading or the writing of all of a record's components into one method handle. The compiler makes one straight
 * method of that, where a loop would box each number and make three calls that it cannot see through for each component.
 */
final class RecordHandles {
    /** One record that is being read. */
    @SuppressWarnings("ArrayRecordComponent")
    record Reading(Unpacker in, long present, @Nullable Object[] first) {}

    /**
     * A component that is stored.
     *
     * @param zero the value besides null that takes no bytes, and that an absent component has
     */
    record Field(
            MethodHandle accessor,
            FieldCodec codec,
            @Nullable Object zero,
            long bit) {
        Class<?> type() {
            return accessor.type().returnType();
        }
    }

    private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

    private RecordHandles() {}

    /** Takes a {@link Reading}, and gives the record. */
    static MethodHandle reader(Class<?> type, Field[] fields) throws ReflectiveOperationException {
        Class<?>[] types = Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
        int skipped = types.length - fields.length;
        MethodHandle[] each = new MethodHandle[types.length];
        for (int at = 0; at < types.length; at++) {
            each[at] = at < skipped
                    ? insertArguments(own("given", Object.class, int.class, Reading.class), 0, at)
                            .asType(methodType(types[at], Reading.class))
                    : reader(fields[at - skipped]);
        }
        MethodHandle constructor = MethodHandles.publicLookup().findConstructor(type, methodType(void.class, types));
        // Filters are called from the left, and so in the order of the bytes.
        return MethodHandles.permuteArguments(
                        filterArguments(constructor, 0, each), methodType(type, Reading.class), new int[types.length])
                .asType(methodType(Object.class, Reading.class));
    }

    private static MethodHandle reader(Field field) throws ReflectiveOperationException {
        MethodHandle value = field.type() == double.class
                ? LOOKUP.findVirtual(Unpacker.class, "decimal", methodType(double.class))
                : LOOKUP.findVirtual(Function.class, "apply", methodType(Object.class, Object.class))
                        .bindTo(field.codec.reader())
                        .asType(methodType(field.type(), Unpacker.class));
        return guardWithTest(
                insertArguments(own("has", boolean.class, long.class, Reading.class), 0, field.bit),
                filterArguments(value, 0, LOOKUP.findVirtual(Reading.class, "in", methodType(Unpacker.class))),
                dropArguments(MethodHandles.constant(field.type(), field.zero), 0, Reading.class));
    }

    /** Takes a {@link Packer} and the record. */
    static MethodHandle writer(Field[] fields) throws ReflectiveOperationException {
        MethodHandle first = dropArguments(own("writePresence", void.class, long.class, Packer.class), 2, Object.class);
        if (fields.length == 0) {
            return insertArguments(first, 0, 0L);
        }
        MethodHandle writing = foldArguments(writer(fields, 0, fields.length), first);
        return foldArguments(writing, dropArguments(presence(fields, 0, fields.length), 0, Packer.class));
    }

    /** By halves, here and below, since the quick compiler does not follow a long chain of handles. */
    private static MethodHandle writer(Field[] fields, int from, int to) throws ReflectiveOperationException {
        int middle = (from + to) / 2;
        return to - from == 1
                ? writer(fields[from])
                : foldArguments(writer(fields, middle, to), writer(fields, from, middle));
    }

    /** Takes the record, and gives the bits of those components that are present. */
    private static MethodHandle presence(Field[] fields, int from, int to) throws ReflectiveOperationException {
        if (to - from == 1) {
            return presence(fields[from]);
        }
        int middle = (from + to) / 2;
        MethodHandle sum = LOOKUP.findStatic(Long.class, "sum", methodType(long.class, long.class, long.class));
        return foldArguments(filterArguments(sum, 1, presence(fields, middle, to)), presence(fields, from, middle));
    }

    private static MethodHandle presence(Field field) throws ReflectiveOperationException {
        MethodHandle bitIf = field.type() == double.class
                ? own("bitOfDecimal", long.class, long.class, double.class)
                : field.zero instanceof Map
                        ? own("bitOfMap", long.class, long.class, Map.class)
                        : own("bitOf", long.class, Object.class, long.class, Object.class)
                                .bindTo(field.zero);
        return insertArguments(withComponent(bitIf, field), 0, field.bit);
    }

    /** Takes all the bits, the packer and the record. */
    private static MethodHandle writer(Field field) throws ReflectiveOperationException {
        MethodHandle value = field.type() == double.class
                ? LOOKUP.findVirtual(Packer.class, "decimal", methodType(void.class, double.class))
                : LOOKUP.findVirtual(BiConsumer.class, "accept", methodType(void.class, Object.class, Object.class))
                        .bindTo(field.codec.writer())
                        .asType(methodType(void.class, Packer.class, Object.class));
        MethodHandle write = dropArguments(withComponent(value, field), 0, long.class);
        return guardWithTest(
                insertArguments(own("has", boolean.class, long.class, long.class), 0, field.bit),
                write,
                MethodHandles.empty(write.type()));
    }

    /** It takes the record in the place of its second argument, which is the component. */
    private static MethodHandle withComponent(MethodHandle target, Field field) {
        return filterArguments(
                target, 1, field.accessor.asType(methodType(target.type().parameterType(1), Object.class)));
    }

    private static MethodHandle own(String name, Class<?> result, Class<?>... arguments)
            throws ReflectiveOperationException {
        return LOOKUP.findStatic(RecordHandles.class, name, methodType(result, arguments));
    }

    static @Nullable Object given(int place, Reading reading) {
        return reading.first[place];
    }

    static boolean has(long bit, Reading reading) {
        return has(bit, reading.present);
    }

    static boolean has(long bit, long present) {
        return (present & bit) != 0;
    }

    static long bitOf(@Nullable Object zero, long bit, @Nullable Object value) {
        return value == null || (zero != null && zero.equals(value)) ? 0 : bit;
    }

    static long bitOfMap(long bit, @Nullable Map<?, ?> value) {
        return value == null || value.isEmpty() ? 0 : bit;
    }

    static long bitOfDecimal(long bit, double value) {
        return Double.doubleToRawLongBits(value) == 0 ? 0 : bit;
    }

    static void writePresence(long present, Packer out) {
        out.count(present);
    }
}
