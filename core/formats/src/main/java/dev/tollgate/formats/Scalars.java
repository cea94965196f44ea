package dev.tollgate.formats;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.deser.std.NumberDeserializers;
import com.fasterxml.jackson.databind.deser.std.StdScalarDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a number or a flag that is not in JSON's own form. Numbers are decimal, so 010 is ten, and a whole one may be
 * 300.0, as data frames write it. Jackson would take 300.5 for that too, and 1d for one second. An empty text is an
 * error, since a template's missing variable would otherwise lift a limit.
 */
final class Scalars<T> extends StdScalarDeserializer<T> {
    private static final long serialVersionUID = 1;
    private static final int LONGEST = 100;
    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d+(_\\d+)*(\\.\\d*)?|\\.\\d+)([eE][+-]?\\d{1,3})?");

    private final transient JsonDeserializer<?> usual;
    private final transient Function<String, @Nullable T> fromText;

    private Scalars(Class<T> type, Function<String, @Nullable T> fromText) {
        super(type);
        usual = NumberDeserializers.find(type, type.getName());
        this.fromText = fromText;
    }

    static Module module() {
        SimpleModule module = new SimpleModule("scalars");
        add(module, List.of(Double.class, double.class), text -> decimal(text, BigDecimal::doubleValue));
        add(module, List.of(Integer.class, int.class), text -> decimal(text, BigDecimal::intValueExact));
        add(module, List.of(Long.class, long.class), text -> decimal(text, BigDecimal::longValueExact));
        add(module, List.of(Boolean.class, boolean.class), Scalars::flag);
        return module;
    }

    @Override
    @SuppressWarnings("unchecked")
    public T getNullValue(DeserializationContext context) throws JsonMappingException {
        return (T) usual.getNullValue(context);
    }

    @Override
    @SuppressWarnings("unchecked")
    public T deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        boolean fraction = parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)
                && handledType() != Double.class
                && handledType() != double.class;
        if (!fraction && !parser.hasToken(JsonToken.VALUE_STRING)) {
            return (T) usual.deserialize(parser, context);
        }
        String text = parser.getText().strip();
        if (text.equals("null")) {
            return getNullValue(context);
        }
        T value = text.length() > LONGEST ? null : fromText.apply(text);
        return value != null ? value : context.reportInputMismatch(handledType(), "has the wrong form");
    }

    private static <T> void add(SimpleModule module, List<Class<T>> types, Function<String, @Nullable T> fromText) {
        types.forEach(type -> module.addDeserializer(type, new Scalars<>(type, fromText)));
    }

    private static <T> @Nullable T decimal(String text, Function<BigDecimal, T> convert) {
        try {
            return DECIMAL.matcher(text).matches() ? convert.apply(new BigDecimal(text.replace("_", ""))) : null;
        } catch (ArithmeticException notWhole) {
            return null;
        }
    }

    private static @Nullable Boolean flag(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "yes", "on" -> true;
            case "false", "no", "off" -> false;
            default -> null;
        };
    }
}
