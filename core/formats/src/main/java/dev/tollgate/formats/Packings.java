package dev.tollgate.formats;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The packed layouts of queries and placements, which make up most of what is stored and sent. A stored format. */
final class Packings {
    /**
     * Fields that came after the first release follow a query's inputs, each behind its tag and only if it is set.
     * Tags go in rising order, and a reader stops at the first that it does not know.
     */
    private static final int DAYS_TAG = 1;

    private static final int REPLACES_TAG = 2;

    private Packings() {}

    static void pack(Packer out, Query query) {
        out.text(query.id());
        out.number(query.durationS());
        out.number(query.value());
        out.text(query.tenant());
        out.map(query.labels(), Packer::text);
        out.optional(query.resultSite(), Packer::text);
        out.number(query.maxWaitS());
        out.optional(query.maxUsd(), Packer::number);
        out.number(query.leaseS());
        out.optional(query.computeSites(), Packer::texts);
        out.flag(query.singleSite());
        out.list(query.inputs(), Packings::pack);
        if (query.inputs().stream().anyMatch(input -> input.days() != null)) {
            out.count(DAYS_TAG);
            query.inputs().forEach(input -> out.count(requireNonNullElse(input.days(), 0)));
        }
        if (query.replaces() != null) {
            out.count(REPLACES_TAG);
            out.text(query.replaces());
        }
    }

    static Query query(Unpacker in) {
        Query query = firstFields(in);
        if (in.takeTag(DAYS_TAG)) {
            List<Input> inputs = new ArrayList<>();
            for (Input input : query.inputs()) {
                int days = (int) in.count();
                inputs.add(days == 0 ? input : input.withDays(days));
            }
            query = query.withInputs(inputs);
        }
        return in.takeTag(REPLACES_TAG) ? query.withReplaces(in.text()) : query;
    }

    private static Query firstFields(Unpacker in) {
        return new Query(
                in.text(),
                in.number(),
                in.number(),
                in.name(),
                in.map(Unpacker::text),
                in.optional(Unpacker::name),
                in.number(),
                in.optional(Unpacker::number),
                in.number(),
                in.optional(Unpacker::names),
                in.flag(),
                in.list(Packings::input));
    }

    private static void pack(Packer out, Input input) {
        out.text(input.name());
        out.texts(input.sites());
        out.number(input.gb());
        out.number(input.cores());
        out.number(input.outputGb());
        out.flag(input.splittable());
        out.optional(input.group(), Packer::text);
        out.optional(input.allowedSites(), Packer::texts);
    }

    private static Input input(Unpacker in) {
        return new Input(
                in.name(),
                in.names(),
                in.number(),
                in.number(),
                in.number(),
                in.flag(),
                in.optional(Unpacker::name),
                in.optional(Unpacker::names));
    }

    static void pack(Packer out, Instant time) {
        out.count(time.getEpochSecond());
        out.count(time.getNano());
    }

    static Instant instant(Unpacker in) {
        return Instant.ofEpochSecond(in.count(), in.count());
    }

    static void pack(Packer out, Placement placement) {
        out.list(placement.parts(), Packings::pack);
        out.map(placement.reserved().millicores(), Packer::count);
        out.map(placement.reserved().kbps(), Packer::count);
        out.number(placement.usd());
    }

    static Placement placement(Unpacker in) {
        return new Placement(in.list(Packings::part), new Placement.Reserved(in.amounts(), in.amounts()), in.number());
    }

    private static void pack(Packer out, Placement.Part part) {
        out.count(part.input());
        out.number(part.share());
        out.text(part.site());
        out.texts(part.route());
        out.texts(part.resultRoute());
    }

    private static Placement.Part part(Unpacker in) {
        return new Placement.Part((int) in.count(), in.number(), in.name(), in.names(), in.names());
    }
}
