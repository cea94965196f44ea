package dev.tollgate.formats;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.smile.SmileGenerator;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Type;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The form in which nodes store values and send them to each other: Smile, with queries and placements packed. */
public final class Binary {
    private static final ObjectMapper MAPPER = Mappers.common(SmileMapper.builder())
            .enable(SmileGenerator.Feature.LENIENT_UTF_ENCODING) // An error may quote any text at all.
            .disable(SmileGenerator.Feature.ENCODE_BINARY_AS_7BIT)
            .addModule(packed())
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private static final ObjectWriter RUN_WRITER =
            MAPPER.writer().without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

    /** A small frame must not be able to fill the heap. */
    private static final long MAX_UNPACKED_RUN_BYTES = Runtime.getRuntime().maxMemory() / 8;

    private Binary() {}

    private static SimpleModule packed() {
        SimpleModule module = new SimpleModule("packed");
        new Packed<>(Query.class, Packings::pack, Packings::query).addTo(module);
        new Packed<>(Placement.class, Packings::pack, Packings::placement).addTo(module);
        new Packed<>(Instant.class, Packings::pack, Packings::instant).addTo(module);
        SealedConfig.addTo(module);
        return module;
    }

    public static byte[] encode(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    public static <T> T decode(byte[] bytes, Class<T> type) {
        try {
            return MAPPER.readValue(bytes, type);
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    static Object decodeAs(byte[] bytes, Type type) {
        try {
            return MAPPER.readValue(bytes, MAPPER.constructType(type));
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    /** For a value that may be too large to hold a second time, or in one array. It closes the stream. */
    public static void write(OutputStream out, Object value) throws IOException {
        MAPPER.writeValue(out, value);
    }

    /** Likewise. */
    public static <T> T read(InputStream in, Class<T> type) throws IOException {
        return MAPPER.readValue(in, type);
    }

    /** Takes values until there are no more, or they fill about {@code enoughBytes}. They share their field names. */
    public static <T> byte[] encodeRun(Supplier<@Nullable T> values, int enoughBytes) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream(512);
        try (SequenceWriter run = RUN_WRITER.writeValues(bytes)) {
            for (T value = values.get(); value != null; value = bytes.size() < enoughBytes ? values.get() : null) {
                run.write(value);
            }
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
        return Outsized.pack(bytes.toByteArray());
    }

    public static <T> List<T> decodeRun(byte[] bytes, Class<T> type) {
        byte[] plain = Outsized.unpack(bytes, MAX_UNPACKED_RUN_BYTES);
        try (MappingIterator<T> run = MAPPER.readerFor(type).readValues(plain)) {
            return run.readAll();
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }
}
