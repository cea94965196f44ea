package dev.tollgate.server.routing;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.fasterxml.jackson.databind.DatabindContext;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.deser.ResolvableDeserializer;
import dev.tollgate.formats.Packer;
import dev.tollgate.model.Recipient;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An envelope with its address: all that replicas and agents send over the mesh. Release 0.3.0 reads bare envelopes and
 * skips fields that it does not know, so on the wire the address is one more field of the envelope, the first.
 *
 * @param header null from release 0.3.0
 * @param packed whether it may go in the form of {@link PackedPackets}
 */
@JsonSerialize(using = Packet.Writer.class)
@JsonDeserialize(using = Packet.Reader.class)
public record Packet(@Nullable Header header, Envelope envelope, boolean packed) {
    private static final String HEADER = "header";

    /**
     * Any answer is addressed to the node named {@code from}.
     *
     * @param log with gossip, an entry of the sender's log. Release 0.4.0 sends none, and skips it.
     */
    public record Header(Recipient to, String from, Envelope.@Nullable Commit log) {}

    public Packet(@Nullable Header header, Envelope envelope) {
        this(header, envelope, false);
    }

    public Packet(Recipient to, String from, Envelope envelope) {
        this(new Header(to, from, null), envelope);
    }

    /** Jackson has one context for all the values of a run. */
    private static PackedPackets frameOf(DatabindContext context) {
        PackedPackets frame = (PackedPackets) context.getAttribute(PackedPackets.class);
        if (frame == null) {
            frame = new PackedPackets();
            context.setAttribute(PackedPackets.class, frame);
        }
        return frame;
    }

    static final class Writer extends JsonSerializer<Packet> {
        @Override
        public void serialize(Packet packet, JsonGenerator out, SerializerProvider provider) throws IOException {
            Header header = packet.header;
            Packer bytes = packet.packed && header != null ? frameOf(provider).pack(header, packet.envelope) : null;
            if (bytes != null) {
                bytes.writeTo(out);
                return;
            }
            provider.defaultSerializeValue(
                    packet.envelope, header == null ? out : new HeaderFirst(out, header, provider));
        }
    }

    /** Puts the header at the start of the first object that is written through it. */
    private static final class HeaderFirst extends JsonGeneratorDelegate {
        private final Header header;
        private final SerializerProvider provider;
        private boolean written;

        HeaderFirst(JsonGenerator out, Header header, SerializerProvider provider) {
            super(out, false);
            this.header = header;
            this.provider = provider;
        }

        @Override
        public void writeStartObject(Object value) throws IOException {
            delegate.writeStartObject(value);
            if (!written) {
                written = true;
                provider.defaultSerializeField(HEADER, header, delegate);
            }
        }
    }

    static final class Reader extends JsonDeserializer<Packet> implements ResolvableDeserializer {
        /** Looked up once, since Jackson finds all of an envelope's subtypes by reflection at each look-up. */
        private @Nullable JsonDeserializer<Object> envelopes;

        @Override
        public void resolve(DeserializationContext context) throws JsonMappingException {
            envelopes = context.findRootValueDeserializer(context.constructType(Envelope.class));
        }

        @Override
        public boolean isCachable() {
            return true;
        }

        @Override
        public Packet deserialize(JsonParser in, DeserializationContext context) throws IOException {
            if (in.hasToken(JsonToken.VALUE_EMBEDDED_OBJECT)) {
                return frameOf(context).unpack(in.getBinaryValue());
            }
            Header header = null;
            if (HEADER.equals(in.nextFieldName())) {
                in.nextToken();
                header = context.readValue(in, Header.class);
                in.nextToken();
            }
            return new Packet(
                    header, (Envelope) Objects.requireNonNull(envelopes).deserialize(in, context));
        }
    }
}
