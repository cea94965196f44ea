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
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Wraps a configuration in a run of bytes. The first release, whose plain form is still read, skips fields that it does
 * not know, so it would go on with a log or a checkpoint that it half understands. This form stops it.
 */
final class SealedConfig {
    private static final ObjectMapper PLAIN = Mappers.common(SmileMapper.builder())
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .build();

    private record Kept(ClusterConfig config, byte[] sealed) {}

    /** Each sync of a node carries the configuration, and an {@link Outsized} one takes about a second either way. */
    private static volatile @Nullable Kept lastSealed;

    private static volatile @Nullable Kept lastOpened;

    private SealedConfig() {}

    private static byte[] seal(ClusterConfig config) throws IOException {
        Kept kept = lastSealed;
        if (kept != null && kept.config.equals(config)) {
            return kept.sealed;
        }
        byte[] sealed = Outsized.pack(PLAIN.writeValueAsBytes(config));
        if (Outsized.isPacked(sealed)) {
            lastSealed = new Kept(config, sealed);
        }
        return sealed;
    }

    private static ClusterConfig open(byte[] sealed) throws IOException {
        Kept kept = lastOpened;
        if (kept != null && Arrays.equals(kept.sealed, sealed)) {
            return kept.config;
        }
        ClusterConfig config = PLAIN.readValue(Outsized.unpack(sealed, Long.MAX_VALUE), ClusterConfig.class);
        if (Outsized.isPacked(sealed)) {
            lastOpened = new Kept(config, sealed);
        }
        return config;
    }

    static void addTo(SimpleModule module) {
        module.addSerializer(ClusterConfig.class, new JsonSerializer<>() {
            @Override
            public void serialize(ClusterConfig config, JsonGenerator out, SerializerProvider provider)
                    throws IOException {
                out.writeBinary(seal(config));
            }
        });
        module.addDeserializer(ClusterConfig.class, new JsonDeserializer<>() {
            @Override
            public ClusterConfig deserialize(JsonParser in, DeserializationContext context) throws IOException {
                return in.hasToken(JsonToken.VALUE_EMBEDDED_OBJECT)
                        ? open(in.getBinaryValue())
                        : PLAIN.readValue(in, ClusterConfig.class);
            }
        });
    }
}
