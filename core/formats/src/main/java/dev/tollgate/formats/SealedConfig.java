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
import java.util.List;
import java.util.function.Predicate;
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

    /** A smaller one is written or read in about a millisecond. */
    private static final int LEAST_KEPT_BYTES = 64 << 10;

    private record Kept(ClusterConfig config, byte[] sealed) {}

    /**
     * Each sync of a node carries the configuration, and one with thousands of tenants would hold up its event loop every
     * time. Two are kept, since both are sent during an edit, unless they are {@link Outsized}.
     */
    private static final class Recent {
        private volatile List<Kept> kept = List.of();

        @Nullable
        Kept find(Predicate<Kept> wanted) {
            return kept.stream().filter(wanted).findFirst().orElse(null);
        }

        synchronized void keep(Kept latest) {
            if (latest.sealed.length >= LEAST_KEPT_BYTES || Outsized.isPacked(latest.sealed)) {
                Kept other =
                        find(one -> one.config.version() != latest.config.version() && !Outsized.isPacked(one.sealed));
                kept = other == null ? List.of(latest) : List.of(latest, other);
            }
        }
    }

    private static final Recent SEALED = new Recent();

    /** Apart from those, so that whoever reads gets only what the bytes hold. */
    private static final Recent OPENED = new Recent();

    private SealedConfig() {}

    private static byte[] seal(ClusterConfig config) throws IOException {
        Kept kept = SEALED.find(one -> one.config.version() == config.version() && one.config.equals(config));
        byte[] sealed = kept != null ? kept.sealed : Outsized.pack(PLAIN.writeValueAsBytes(config));
        // Also after a hit, since the next comparison is free if it is with the very same object.
        SEALED.keep(new Kept(config, sealed));
        return sealed;
    }

    private static ClusterConfig open(byte[] sealed) throws IOException {
        Kept kept = OPENED.find(one -> Arrays.equals(one.sealed, sealed));
        if (kept != null) {
            return kept.config;
        }
        ClusterConfig read = PLAIN.readValue(Outsized.unpack(sealed, Long.MAX_VALUE), ClusterConfig.class);
        Kept last = sealed.length < LEAST_KEPT_BYTES ? null : OPENED.find(any -> true);
        ClusterConfig config = last == null ? read : read.sharingWith(last.config);
        OPENED.keep(new Kept(config, sealed));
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
