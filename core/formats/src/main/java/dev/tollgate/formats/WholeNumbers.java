package dev.tollgate.formats;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.deser.std.NumberDeserializers;
import com.fasterxml.jackson.databind.deser.std.StdScalarDeserializer;
import java.io.IOException;

/** Takes 300.0, as data frames write it, for 300. Jackson would either refuse it or take 300.5 too. */
final class WholeNumbers extends StdScalarDeserializer<Integer> {
    private static final long serialVersionUID = 1;
    private static final NumberDeserializers.IntegerDeserializer USUAL =
            new NumberDeserializers.IntegerDeserializer(Integer.class, null);

    WholeNumbers() {
        super(Integer.class);
    }

    @Override
    public Integer deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        if (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
            double value = parser.getDoubleValue();
            if (value == (int) value) {
                return (int) value;
            }
        }
        return USUAL.deserialize(parser, context);
    }
}
