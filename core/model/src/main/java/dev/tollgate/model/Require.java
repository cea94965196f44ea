package dev.tollgate.model;

import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The checks that constructors of what users write share. */
public final class Require {
    private Require() {}

    public static <T> T present(String field, @Nullable T value) {
        if (value == null) {
            throw new InvalidInputException(field, "is required. Add it.");
        }
        return value;
    }

    public static double between(String field, double value, double least, double most) {
        if (!(value >= least && value <= most)) {
            throw new InvalidInputException(
                    field, "is " + value + ". Give a number from " + plain(least) + " to " + plain(most) + ".");
        }
        return value + 0.0; // Turns -0.0 into 0.0, so that equal amounts compare equal.
    }

    public static String name(String field, @Nullable String value) {
        String name = text(field, present(field, value), 63);
        if (!isName(name)) {
            throw new InvalidInputException(
                    field, "is '" + name + "'. Start with a letter or digit, and use only A-Z a-z 0-9 . _ -");
        }
        return name;
    }

    public static String text(String field, String value, int longest) {
        if (value.length() > longest) {
            throw new InvalidInputException(
                    field, "has " + value.length() + " characters. Use at most " + longest + ".");
        }
        if (!isText(value, longest)) {
            throw new InvalidInputException(field, "holds half of a surrogate pair. Send whole characters.");
        }
        return value;
    }

    /** Whether {@link #text} takes it, for a caller whose field's name is dear to make. */
    static boolean isText(String value, int longest) {
        for (int i = 0; i < value.length(); i++) {
            // It has no UTF-8 form, so what is stored would differ from what was asked.
            if (Character.isSurrogate(value.charAt(i)) && !Character.isSupplementaryCodePoint(value.codePointAt(i++))) {
                return false;
            }
        }
        return value.length() <= longest;
    }

    public static <T> List<T> entries(String field, @Nullable List<T> values, int least, int most) {
        List<T> list = present(field, values);
        if (list.size() < least || list.size() > most) {
            throw new InvalidInputException(
                    field, "has " + list.size() + " entries. Give from " + least + " to " + most + ".");
        }
        for (int i = 0; i < list.size(); i++) {
            if (list.get(i) == null) {
                throw new InvalidInputException(field + "[" + i + "]", "is null. Fill it in or remove it.");
            }
        }
        return List.copyOf(list);
    }

    /** Sorted and without repeats, since neither changes what a set of sites means. */
    static List<String> siteSet(String field, @Nullable List<String> sites) {
        List<String> list = entries(field, sites, 1, Topology.MAX_SITES);
        for (int i = 1; i < list.size(); i++) {
            if (list.get(i - 1).compareTo(list.get(i)) >= 0) {
                return List.copyOf(new TreeSet<>(list));
            }
        }
        return list;
    }

    static <T> void distinctNames(String field, List<T> values, Function<T, String> nameOf) {
        Set<String> seen = new HashSet<>();
        for (int i = 0; i < values.size(); i++) {
            String name = nameOf.apply(values.get(i));
            if (!name.isEmpty() && !seen.add(name)) {
                throw new InvalidInputException(
                        field + "[" + i + "].name", "repeats '" + name + "'. Give each entry a name of its own.");
            }
        }
    }

    public static InvalidInputException unknownSite(String field, String name, List<Site> sites) {
        String known = sites.stream().limit(20).map(Site::name).collect(Collectors.joining(", "));
        return new InvalidInputException(
                field,
                "names the unknown site '" + name + "'. Use one of: " + known + (sites.size() > 20 ? ", ..." : "."));
    }

    private static boolean isName(String text) {
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            boolean letterOrDigit = next < 128 && Character.isLetterOrDigit(next);
            if (!letterOrDigit && (i == 0 || (next != '.' && next != '_' && next != '-'))) {
                return false;
            }
        }
        return !text.isEmpty();
    }

    private static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
}
