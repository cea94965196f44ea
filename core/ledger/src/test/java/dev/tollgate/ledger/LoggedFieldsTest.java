package dev.tollgate.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class LoggedFieldsTest {
    private final Set<String> records = new TreeSet<>();

    @Test
    void noRecordGainsAFieldUnnoticed() {
        collect(Entry.class);
        assertThat(records)
                .as(
                        "An older replica skips a new field, and so parts from the others. Log it only under a Capability, and then list it")
                .containsExactlyElementsOf(linesOf(getClass().getResource("/logged-fields.txt")));
    }

    private void collect(Type type) {
        if (type instanceof ParameterizedType generic) {
            Arrays.stream(generic.getActualTypeArguments()).forEach(this::collect);
        } else if (type instanceof Class<?> plain && plain.isSealed()) {
            Arrays.stream(plain.getPermittedSubclasses()).forEach(this::collect);
        } else if (type instanceof Class<?> plain && plain.isRecord() && records.add(describe(plain))) {
            Arrays.stream(plain.getRecordComponents()).forEach(field -> collect(field.getGenericType()));
        }
    }

    private static String describe(Class<?> record) {
        return record.getName().substring(record.getPackageName().length() + 1)
                + Arrays.stream(record.getRecordComponents())
                        .map(RecordComponent::getName)
                        .collect(Collectors.joining(", ", "(", ")"));
    }
}
