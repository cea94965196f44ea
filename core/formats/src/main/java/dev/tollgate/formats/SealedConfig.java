package dev.tollgate.formats;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import dev.tollgate.model.ClusterConfig;
import java.io.IOException;

/**
 * Wraps a configuration in a run of bytes. The first release, whose plain form is still read, skips fields that it does
 * not know, so it would go on with a log or a checkpoint that it half understands. This form stops it.
 */
final class SealedConfig {
    private static final ObjectMapper PLAIN = Mappers.common(SmileMapper.builder())
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .build();

    private SealedConfig() {}

    static void addTo(SimpleModule module) {
        module.addSerializer(ClusterConfig.class, new JsonSerializer<>() {
            @Override
            public void serialize(ClusterConfig config, JsonGenerator out, SerializerProvider provider)
                    throws IOException {
                out.writeBinary(PLAIN.writeValueAsBytes(config));
            }
        });
        module.addDeserializer(ClusterConfig.class, new JsonDeserializer<>() {
            @Override
            public ClusterConfig deserialize(JsonParser in, DeserializationContext context) throws IOException {
                return in.hasToken(JsonToken.VALUE_EMBEDDED_OBJECT)
                        ? PLAIN.readValue(in.getBinaryValue(), ClusterConfig.class)
                        : PLAIN.readValue(in, ClusterConfig.class);
            }
        });
    }
}
