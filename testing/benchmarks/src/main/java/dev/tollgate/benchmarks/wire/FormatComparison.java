package dev.tollgate.benchmarks.wire;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import dev.tollgate.formats.Binary;
import dev.tollgate.formats.Json;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.util.ArrayList;
import java.util.List;

/**
 * The packed format against two tagged ones: Smile with field names, and Protocol Buffers. The history stores values
 * one by one, and the log and the mesh in runs. Times are the thread's own CPU time, the best of several rounds.
 */
public final class FormatComparison {
    private static final int ROUNDS = 25;

    public record Run(List<Admitted> values) {}

    private interface Encoder {
        byte[] encode(List<Admitted> values) throws IOException;
    }

    private interface Decoder {
        List<Admitted> decode(byte[] bytes) throws IOException;
    }

    private record Format(String name, Encoder encoder, Decoder decoder) {}

    private FormatComparison() {}

    /** Takes the name of a workload. */
    public static void main(String[] args) throws IOException {
        List<Admitted> values = Admitted.of(args.length > 0 ? args[0] : "day");
        ObjectMapper smile = new SmileMapper()
                .setConfig(Json.TOLERANT.getSerializationConfig())
                .setConfig(Json.TOLERANT.getDeserializationConfig());
        ProtobufCodec protobuf = new ProtobufCodec();
        List<Format> formats = List.of(
                new Format(
                        "packed",
                        run -> Binary.encode(new Run(run)),
                        bytes -> Binary.decode(bytes, Run.class).values()),
                new Format(
                        "Smile",
                        run -> smile.writeValueAsBytes(new Run(run)),
                        bytes -> smile.readValue(bytes, Run.class).values()),
                new Format("protobuf", protobuf::encode, protobuf::decode));
        System.out.printf(
                "%,d admissions%n%-9s %4s %6s %10s %10s %11s%n",
                values.size(), "format", "run", "bytes", "encode us", "decode us", "heap bytes");
        for (int length : List.of(1, 100)) {
            List<List<Admitted>> runs = new ArrayList<>();
            for (int from = 0; from < values.size(); from += length) {
                runs.add(values.subList(from, Math.min(values.size(), from + length)));
            }
            for (Format format : formats) {
                measure(format, runs, values);
            }
        }
    }

    private static void measure(Format format, List<List<Admitted>> runs, List<Admitted> values) throws IOException {
        long encodeNanos = Long.MAX_VALUE;
        long decodeNanos = Long.MAX_VALUE;
        List<byte[]> encoded = new ArrayList<>();
        List<Admitted> decoded = new ArrayList<>();
        for (int round = 0; round < ROUNDS; round++) {
            encoded.clear();
            decoded.clear();
            long start = cpuNanos();
            for (List<Admitted> run : runs) {
                encoded.add(format.encoder.encode(run));
            }
            long middle = cpuNanos();
            for (byte[] bytes : encoded) {
                decoded.addAll(format.decoder.decode(bytes));
            }
            decodeNanos = Math.min(decodeNanos, cpuNanos() - middle);
            encodeNanos = Math.min(encodeNanos, middle - start);
        }
        if (!decoded.equals(values)) {
            throw new IllegalStateException(format.name + " changed a value.");
        }
        long heapBytes = liveHeap();
        decoded.clear();
        heapBytes -= liveHeap();
        double count = values.size();
        System.out.printf(
                "%-9s %4d %6.0f %10.2f %10.2f %11.0f%n",
                format.name,
                runs.get(0).size(),
                encoded.stream().mapToLong(bytes -> bytes.length).sum() / count,
                encodeNanos / count / 1000,
                decodeNanos / count / 1000,
                heapBytes / count);
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static long liveHeap() {
        MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
        memory.gc();
        return memory.getHeapMemoryUsage().getUsed();
    }
}
