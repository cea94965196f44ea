package dev.tollgate.formats;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Puts one type into Smile as a single run of bytes. The plain form, which older data has, is read too. */
final class Packed<T> {
    /** The first byte. A change of layout takes a new one. */
    private static final int LAYOUT = 1;

    private final Class<T> type;
    private final BiConsumer<Packer, T> pack;
    private final Function<Unpacker, T> unpack;

    Packed(Class<T> type, BiConsumer<Packer, T> pack, Function<Unpacker, T> unpack) {
        this.type = type;
        this.pack = pack;
        this.unpack = unpack;
    }

    void addTo(SimpleModule module) {
        module.addSerializer(type, new JsonSerializer<>() {
            @Override
            public void serialize(T value, JsonGenerator out, SerializerProvider provider) throws IOException {
                Packer packer = new Packer();
                packer.count(LAYOUT);
                pack.accept(packer, value);
                packer.writeTo(out);
            }
        });
        module.addDeserializer(type, new JsonDeserializer<>() {
            @Override
            public T deserialize(JsonParser in, DeserializationContext context) throws IOException {
                return !in.hasToken(JsonToken.VALUE_EMBEDDED_OBJECT)
                        ? Json.TOLERANT.readValue(in, type)
                        : read(in.getBinaryValue());
            }
        });
    }

    private T read(byte[] bytes) throws IOException {
        try {
            Unpacker unpacker = new Unpacker(bytes);
            long layout = unpacker.count();
            if (layout != LAYOUT) {
                throw new IOException(
                        "A " + type.getSimpleName() + " has the layout " + layout + ", of a later release.");
            }
            return unpack.apply(unpacker);
        } catch (RuntimeException damage) {
            // Left as it is, a value that fails its checks would pass for a client's mistake.
            throw new IOException("A packed " + type.getSimpleName() + " is damaged: " + damage, damage);
        }
    }
}
