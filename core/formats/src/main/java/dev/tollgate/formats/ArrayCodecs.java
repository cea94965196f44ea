package dev.tollgate.formats;

import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Map;

/** How a {@link RecordLayout} packs arrays of numbers. Those in gossip are mostly zeros, so a run of zeros is counted. */
final class ArrayCodecs {
    static final Map<Type, FieldCodec> BY_TYPE = Map.of(
            long[].class,
            new FieldCodec((out, value) -> write(out, (long[]) value), ArrayCodecs::read),
            int[].class,
            new FieldCodec(
                    (out, value) -> write(
                            out, Arrays.stream((int[]) value).asLongStream().toArray()),
                    in -> Arrays.stream(read(in)).mapToInt(Math::toIntExact).toArray()),
            boolean[].class,
            new FieldCodec((out, value) -> writeFlags(out, (boolean[]) value), ArrayCodecs::readFlags),
            double[].class,
            new FieldCodec((out, value) -> writeDoubles(out, (double[]) value), ArrayCodecs::readDoubles));

    /** Far above any estate's resources. A damaged length must not exhaust the heap. */
    private static final int MOST_ELEMENTS = 1 << 22;

    private ArrayCodecs() {}

    private static void write(Packer out, long[] values) {
        out.count(values.length);
        for (int at = 0; at < values.length; at++) {
            out.count(values[at]);
            if (values[at] == 0) {
                int first = at;
                while (at + 1 < values.length && values[at + 1] == 0) {
                    at++;
                }
                out.count(at - first);
            }
        }
    }

    private static long[] read(Unpacker in) {
        long[] values = new long[length(in)];
        for (int at = 0; at < values.length; at++) {
            values[at] = in.count();
            if (values[at] == 0) {
                at += length(in);
            }
        }
        return values;
    }

    private static void writeFlags(Packer out, boolean[] flags) {
        long[] values = new long[flags.length];
        Arrays.setAll(values, at -> flags[at] ? 1 : 0);
        write(out, values);
    }

    private static boolean[] readFlags(Unpacker in) {
        long[] values = read(in);
        boolean[] flags = new boolean[values.length];
        for (int at = 0; at < flags.length; at++) {
            flags[at] = values[at] != 0;
        }
        return flags;
    }

    private static void writeDoubles(Packer out, double[] values) {
        out.count(values.length);
        for (double value : values) {
            out.number(value);
        }
    }

    private static double[] readDoubles(Unpacker in) {
        double[] values = new double[length(in)];
        Arrays.setAll(values, at -> in.number());
        return values;
    }

    private static int length(Unpacker in) {
        long length = in.count();
        if (length < 0 || length > MOST_ELEMENTS) {
            throw new IllegalArgumentException("A packed array has " + length + " elements.");
        }
        return (int) length;
    }
}
