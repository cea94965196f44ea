package dev.tollgate.testing;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fills every component of a record, found by reflection, so that a new field is tested as soon as it is added. */
public final class RandomRecords {
    private static final int ATTEMPTS = 10_000;

    /** A refusal may name one field, though only a change of another would help. */
    private static final int ATTEMPTS_WITH_ONE_DRAW = 50;

    private static final int ALL = -1;

    private final Random random;

    public RandomRecords(long seed) {
        random = new Random(seed);
    }

    /** Draws until the record's own checks pass. The first components may be given. */
    public <T> T next(Class<T> type, @Nullable Object... first) {
        RecordComponent[] components = type.getRecordComponents();
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        Object[] fields = Arrays.copyOf(first, components.length, Object[].class);
        int blamed = ALL;
        for (int attempt = 1; ; attempt++) {
            for (int at = first.length; at < fields.length; at++) {
                if (blamed == ALL || blamed == at) {
                    boolean absent = components[at].getAnnotatedType().isAnnotationPresent(Nullable.class)
                            && random.nextBoolean();
                    fields[at] = absent ? null : value(components[at].getGenericType());
                }
            }
            try {
                return type.getConstructor(types).newInstance(fields);
            } catch (ReflectiveOperationException fault) {
                if (!(fault instanceof InvocationTargetException) || attempt == ATTEMPTS) {
                    throw new IllegalStateException("No valid " + type + " was drawn.", fault);
                }
                blamed = attempt % ATTEMPTS_WITH_ONE_DRAW == 0 ? ALL : blamedBy(fault.getCause(), components);
            }
        }
    }

    /** With each check that a record has, drawing all its fields again would take several times as long. */
    private static int blamedBy(@Nullable Throwable refusal, RecordComponent[] components) {
        String field = String.valueOf(refusal == null ? null : refusal.getMessage())
                .replaceAll("(?s)^\\W*(\\w*).*", "$1")
                .replace("_", "");
        return IntStream.range(0, components.length)
                .filter(at -> components[at].getName().equalsIgnoreCase(field))
                .findFirst()
                .orElse(ALL);
    }

    private Object value(Type type) {
        if (type instanceof ParameterizedType generic) {
            Type[] arguments = generic.getActualTypeArguments();
            List<Object> values = Stream.generate(() -> value(arguments[arguments.length - 1]))
                    .limit(random.nextInt(4))
                    .toList();
            if (generic.getRawType().equals(List.class)) {
                return values;
            }
            Map<Object, Object> map = new LinkedHashMap<>();
            values.forEach(value -> map.put(value(arguments[0]), value));
            return map;
        }
        Class<?> plain = (Class<?>) type;
        if (plain.isEnum()) {
            return plain.getEnumConstants()[random.nextInt(plain.getEnumConstants().length)];
        }
        if (plain.isSealed()) {
            return value(plain.getPermittedSubclasses()[random.nextInt(plain.getPermittedSubclasses().length)]);
        }
        return switch (plain.getSimpleName()) {
            case "String" -> text();
            case "double", "Double" -> number();
            case "long", "Long" -> random.nextLong() >> random.nextInt(Long.SIZE);
            case "int", "Integer" -> random.nextInt() >> random.nextInt(Integer.SIZE);
            case "boolean", "Boolean" -> random.nextBoolean();
            case "Instant" -> Instant.ofEpochMilli(random.nextLong() >> 20);
            case "int[]" -> new int[] {random.nextInt(99)};
            case "long[]" ->
                random.longs(random.nextInt(9))
                        .map(any -> random.nextBoolean() ? 0 : any >> random.nextInt(Long.SIZE))
                        .toArray();
            case "boolean[]" -> new boolean[] {random.nextBoolean(), random.nextBoolean(), random.nextBoolean()};
            case "double[]" -> new double[] {random.nextDouble(), -1, 0};
            default -> next(plain);
        };
    }

    private String text() {
        return switch (random.nextInt(12)) {
            case 0 -> "";
            case 1 -> "é😀" + random.nextInt(9);
            case 2 -> "x".repeat(250 + random.nextInt(10));
            case 5 -> "a \"b\" \\";
            case 3, 4 -> "a>b" + random.nextInt(9);
            default -> "s" + random.nextInt(300);
        };
    }

    private double number() {
        return switch (random.nextInt(12)) {
            case 0 -> random.nextBoolean() ? 0.0 : -0.0;
            case 1 -> Double.longBitsToDouble(random.nextLong());
            case 2 -> Math.nextUp(random.nextInt(1000) / 10.0);
            case 3 -> (random.nextLong() >>> random.nextInt(Long.SIZE)) / 1e6;
            default -> random.nextInt(100_000) / Math.pow(10, random.nextInt(8));
        };
    }
}
