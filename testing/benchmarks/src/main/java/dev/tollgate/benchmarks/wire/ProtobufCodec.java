package dev.tollgate.benchmarks.wire;

import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.WireFormat;

/**
 * The tagged alternative, at its best: Protocol Buffers written straight from the model, with no generated objects
 * between, and nested as groups, which need no sizes. It leaves out the fields that the workloads do not use.
 */
final class ProtobufCodec {
    private static final int OTHER = -1;

    private final byte[] scratch = new byte[1 << 22];

    byte[] encode(List<Admitted> values) throws IOException {
        CodedOutputStream out = CodedOutputStream.newInstance(scratch);
        for (Admitted value : values) {
            write(out, value.query());
            write(out, value.placement());
        }
        return Arrays.copyOf(scratch, out.getTotalBytesWritten());
    }

    List<Admitted> decode(byte[] bytes) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(bytes);
        List<Admitted> values = new ArrayList<>();
        while (in.readTag() != 0) {
            Query query = query(in);
            in.readTag();
            values.add(new Admitted(query, placement(in)));
        }
        return values;
    }

    private static void write(CodedOutputStream out, Query query) throws IOException {
        out.writeTag(1, WireFormat.WIRETYPE_START_GROUP);
        out.writeString(1, query.id());
        out.writeDouble(2, query.durationS());
        number(out, 3, query.value(), 1);
        out.writeString(4, query.tenant());
        texts(out, 5, query.resultSite() == null ? List.of() : List.of(query.resultSite()));
        number(out, 6, query.maxWaitS(), 0);
        number(out, 7, query.leaseS(), Query.DEFAULT_LEASE_S);
        for (Input input : query.inputs()) {
            out.writeTag(8, WireFormat.WIRETYPE_START_GROUP);
            out.writeString(1, input.name());
            texts(out, 2, input.sites());
            number(out, 3, input.gb(), 0);
            number(out, 4, input.cores(), 0);
            number(out, 5, input.outputGb(), 0);
            out.writeBool(6, input.splittable());
            texts(out, 7, input.group() == null ? List.of() : List.of(input.group()));
            texts(out, 8, input.allowedSites() == null ? List.of() : input.allowedSites());
            out.writeTag(8, WireFormat.WIRETYPE_END_GROUP);
        }
        out.writeTag(1, WireFormat.WIRETYPE_END_GROUP);
    }

    private static Query query(CodedInputStream in) throws IOException {
        String id = "";
        String tenant = "";
        String resultSite = null;
        double[] numbers = {0, 0, 0, 1, 0, 0, 0, Query.DEFAULT_LEASE_S};
        List<Input> inputs = new ArrayList<>();
        for (int field = next(in); field != OTHER; field = next(in)) {
            switch (field) {
                case 1 -> id = in.readString();
                case 4 -> tenant = in.readString();
                case 5 -> resultSite = in.readString();
                case 8 -> inputs.add(input(in));
                default -> numbers[field] = in.readDouble();
            }
        }
        return Query.builder(id, numbers[2], inputs)
                .value(numbers[3])
                .tenant(tenant)
                .resultSite(resultSite)
                .maxWaitS(numbers[6])
                .leaseS(numbers[7])
                .build();
    }

    private static Input input(CodedInputStream in) throws IOException {
        String name = "";
        String group = null;
        boolean splittable = true;
        double[] numbers = new double[6];
        List<String> sites = new ArrayList<>(2);
        List<String> allowed = new ArrayList<>(0);
        for (int field = next(in); field != OTHER; field = next(in)) {
            switch (field) {
                case 1 -> name = in.readString();
                case 2 -> sites.add(in.readString());
                case 6 -> splittable = in.readBool();
                case 7 -> group = in.readString();
                case 8 -> allowed.add(in.readString());
                default -> numbers[field] = in.readDouble();
            }
        }
        return new Input(
                name, sites, numbers[3], numbers[4], numbers[5], splittable, group, allowed.isEmpty() ? null : allowed);
    }

    private static void write(CodedOutputStream out, Placement placement) throws IOException {
        out.writeTag(2, WireFormat.WIRETYPE_START_GROUP);
        for (Placement.Part part : placement.parts()) {
            out.writeTag(1, WireFormat.WIRETYPE_START_GROUP);
            out.writeUInt32(1, part.input());
            number(out, 2, part.share(), 1);
            out.writeString(3, part.site());
            texts(out, 4, part.route());
            texts(out, 5, part.resultRoute());
            out.writeTag(1, WireFormat.WIRETYPE_END_GROUP);
        }
        amounts(out, 2, placement.reserved().millicores());
        amounts(out, 4, placement.reserved().kbps());
        number(out, 6, placement.usd(), 0);
        out.writeTag(2, WireFormat.WIRETYPE_END_GROUP);
    }

    private static Placement placement(CodedInputStream in) throws IOException {
        List<Placement.Part> parts = new ArrayList<>();
        Map<String, Long> millicores = new LinkedHashMap<>();
        Map<String, Long> kbps = new LinkedHashMap<>();
        String name = "";
        double usd = 0;
        for (int field = next(in); field != OTHER; field = next(in)) {
            switch (field) {
                case 1 -> parts.add(part(in));
                case 2, 4 -> name = in.readString();
                case 3 -> millicores.put(name, in.readUInt64());
                case 5 -> kbps.put(name, in.readUInt64());
                default -> usd = in.readDouble();
            }
        }
        return new Placement(parts, new Placement.Reserved(millicores, kbps), usd);
    }

    private static Placement.Part part(CodedInputStream in) throws IOException {
        int input = 0;
        double share = 1;
        String site = "";
        List<String> route = new ArrayList<>(2);
        List<String> resultRoute = new ArrayList<>(2);
        for (int field = next(in); field != OTHER; field = next(in)) {
            switch (field) {
                case 1 -> input = in.readUInt32();
                case 2 -> share = in.readDouble();
                case 3 -> site = in.readString();
                case 4 -> route.add(in.readString());
                default -> resultRoute.add(in.readString());
            }
        }
        return new Placement.Part(input, share, site, route, resultRoute);
    }

    private static void amounts(CodedOutputStream out, int field, Map<String, Long> amounts) throws IOException {
        for (Map.Entry<String, Long> amount : amounts.entrySet()) {
            out.writeString(field, amount.getKey());
            out.writeUInt64(field + 1, amount.getValue());
        }
    }

    private static void texts(CodedOutputStream out, int field, List<String> texts) throws IOException {
        for (String text : texts) {
            out.writeString(field, text);
        }
    }

    private static void number(CodedOutputStream out, int field, double value, double usual) throws IOException {
        if (value != usual) {
            out.writeDouble(field, value);
        }
    }

    /** The next field's number, or {@link #OTHER} at the end of the group. */
    private static int next(CodedInputStream in) throws IOException {
        int tag = in.readTag();
        return WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_END_GROUP
                ? OTHER
                : WireFormat.getTagFieldNumber(tag);
    }
}
