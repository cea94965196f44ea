package dev.tollgate.formats;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns a parser's complaint into one that names the field and the cure. */
final class Faults {
    /** What the parser adds for programmers, about its own settings. */
    private static final Pattern LIBRARY_ADVICE = Pattern.compile(
            "Source: REDACTED \\(.*?\\); |, from `.*?`|: enable `.*?` to allow| \\(not recognized as one since.*?\\)");

    private Faults() {}

    static InvalidInputException of(JsonProcessingException fault) {
        if (!(fault instanceof JsonMappingException mapping)) {
            return new InvalidInputException("", syntax(fault));
        }
        String path = path(mapping);
        if (fault.getCause() instanceof InvalidInputException invalid) {
            return invalid.within(path);
        }
        if (fault instanceof UnrecognizedPropertyException unknown) {
            return unknownField(path, unknown.getKnownPropertyIds());
        }
        if (fault instanceof MismatchedInputException mismatch && mismatch.getTargetType() != null) {
            return new InvalidInputException(path, wrongForm(path, mismatch));
        }
        return new InvalidInputException(path, syntax(fault));
    }

    /** A value is built before its unknown fields are reported, so a misspelt field would pass for a missing one. */
    static InvalidInputException of(ValueInstantiationException fault, ObjectReader reader, byte[] document) {
        BeanDescription type = reader.getConfig().introspect(fault.getType());
        List<String> known = type.findProperties().stream()
                .filter(BeanPropertyDefinition::couldDeserialize)
                .map(BeanPropertyDefinition::getName)
                .toList();
        Set<String> ignored = reader.getConfig()
                .getDefaultPropertyIgnorals(type.getBeanClass(), type.getClassInfo())
                .getIgnored();
        return fieldsAt(fault, reader, document)
                .filter(name -> !known.contains(name) && !ignored.contains(name))
                .findFirst()
                .map(name -> unknownField(name, known).within(path(fault)))
                .orElseGet(() -> of(fault));
    }

    private static Stream<String> fieldsAt(JsonMappingException fault, ObjectReader reader, byte[] document) {
        try {
            JsonNode node = reader.readTree(document);
            for (JsonMappingException.Reference step : fault.getPath()) {
                node = step.getFieldName() == null ? node.path(step.getIndex()) : node.path(step.getFieldName());
            }
            return node.propertyStream().map(Map.Entry::getKey);
        } catch (IOException brokenFurtherOn) {
            return Stream.empty();
        }
    }

    private static InvalidInputException unknownField(String field, Collection<?> known) {
        String names = known.stream().map(Object::toString).sorted().collect(Collectors.joining(", "));
        return new InvalidInputException(field, "is not a known field. Check its spelling against: " + names + ".");
    }

    private static String wrongForm(String path, MismatchedInputException fault) {
        String wanted = describe(fault.getTargetType());
        return path.isEmpty()
                ? "The document is empty, has the wrong form or goes on after its end. Give " + wanted + ", once."
                : "has the wrong form. Give " + wanted + ".";
    }

    private static String syntax(JsonProcessingException fault) {
        JsonLocation at = fault.getLocation();
        String where =
                at == null || at.getLineNr() < 1 ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr();
        return "cannot be read" + where + ": "
                + LIBRARY_ADVICE
                        .matcher(fault.getOriginalMessage())
                        .replaceAll("")
                        .strip();
    }

    private static String path(JsonMappingException fault) {
        StringBuilder path = new StringBuilder();
        for (JsonMappingException.Reference step : fault.getPath()) {
            if (step.getFieldName() == null) {
                path.append('[').append(step.getIndex()).append(']');
            } else {
                path.append(path.isEmpty() ? "" : ".").append(step.getFieldName());
            }
        }
        return path.toString();
    }

    private static String describe(Class<?> type) {
        if (type == Double.class || type == double.class) {
            return "a number";
        }
        if (type == Boolean.class || type == boolean.class) {
            return "true or false";
        }
        if (Number.class.isAssignableFrom(type) || type.isPrimitive()) {
            return "a whole number";
        }
        if (type.isEnum()) {
            return "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
        }
        return type == String.class ? "text" : Collection.class.isAssignableFrom(type) ? "a list" : "an object";
    }
}
