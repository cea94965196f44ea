package dev.tollgate.formats;

import dev.tollgate.model.ClusterConfig;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** How a {@link RecordLayout} packs a value of one type, which is not null. A stored format. */
record FieldCodec(BiConsumer<Packer, Object> writer, Function<Unpacker, Object> reader) {
    @SuppressWarnings("EnumOrdinal") // A test holds the order of the constants.
    static FieldCodec of(Type type) {
        if (type.equals(String.class)) {
            return new FieldCodec((out, value) -> out.pooledText((String) value), Unpacker::pooledText);
        } else if (type.equals(double.class) || type.equals(Double.class)) {
            return new FieldCodec((out, value) -> out.decimal((Double) value), Unpacker::decimal);
        } else if (type.equals(long.class) || type.equals(Long.class)) {
            return new FieldCodec((out, value) -> out.count((Long) value), Unpacker::count);
        } else if (type.equals(int.class) || type.equals(Integer.class)) {
            return new FieldCodec((out, value) -> out.count((Integer) value), in -> (int) in.count());
        } else if (type.equals(boolean.class)) {
            // The record's bit says it all.
            return new FieldCodec((out, value) -> {}, in -> true);
        } else if (type.equals(Boolean.class)) {
            return new FieldCodec((out, value) -> out.flag((Boolean) value), Unpacker::flag);
        } else if (ArrayCodecs.BY_TYPE.containsKey(type)) {
            return ArrayCodecs.BY_TYPE.get(type);
        } else if (type.equals(ClusterConfig.class)) {
            return smile(type); // See SealedConfig.
        } else if (type instanceof Class<?> plain && plain.isEnum()) {
            Object[] constants = plain.getEnumConstants();
            return new FieldCodec(
                    (out, value) -> out.count(((Enum<?>) value).ordinal()), in -> constants[(int) in.count()]);
        } else if (type instanceof Class<?> plain && plain.isRecord()) {
            RecordLayout<?> layout = RecordLayout.of(plain.asSubclass(Record.class));
            Object[] none = {};
            return new FieldCodec(layout::writeAny, in -> layout.read(in, none));
        }
        return type instanceof ParameterizedType generic ? ofCollection(generic) : smile(type);
    }

    @SuppressWarnings("unchecked")
    private static FieldCodec ofCollection(ParameterizedType type) {
        List<Type> arguments = List.of(type.getActualTypeArguments());
        if (type.getRawType().equals(List.class) && arguments.get(0).equals(String.class)) {
            return new FieldCodec((out, value) -> out.pooledTexts((List<String>) value), Unpacker::pooledTexts);
        } else if (type.getRawType().equals(List.class)) {
            FieldCodec each = of(arguments.get(0));
            return new FieldCodec(
                    (out, value) -> out.list((List<Object>) value, each.writer), in -> in.list(each.reader));
        } else if (type.getRawType().equals(Map.class) && arguments.get(0).equals(String.class)) {
            FieldCodec each = of(arguments.get(1));
            return new FieldCodec(
                    (out, value) -> out.map((Map<String, Object>) value, each.writer),
                    arguments.get(1).equals(Long.class) ? Unpacker::amounts : in -> in.map(each.reader));
        }
        return smile(type);
    }

    private static FieldCodec smile(Type type) {
        return new FieldCodec((out, value) -> out.blob(Binary.encode(value)), in -> Binary.decodeAs(in.blob(), type));
    }
}
