package dev.tollgate.formats;

import static dev.tollgate.formats.JsonWriter.literal;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;

/** Writes a query. As with {@link RecordJson}, the model defines the form, and {@code JsonWriterTest} holds this to it. */
final class QueryJson {
    private static final byte[] ID = literal("{'id':");
    private static final byte[] DURATION = literal(",'duration_s':");
    private static final byte[] VALUE = literal(",'value':");
    private static final byte[] TENANT = literal(",'tenant':");
    private static final byte[] LABELS = literal(",'labels':");
    private static final byte[] RESULT_SITE = literal(",'result_site':");
    private static final byte[] MAX_WAIT = literal(",'max_wait_s':");
    private static final byte[] MAX_USD = literal(",'max_usd':");
    private static final byte[] LEASE = literal(",'lease_s':");
    private static final byte[] COMPUTE_SITES = literal(",'compute_sites':");
    private static final byte[] SINGLE_SITE = literal(",'single_site':");
    private static final byte[] INPUTS = literal(",'inputs':[");
    private static final byte[] REPLACES = literal(",'replaces':");
    private static final byte[] FINISH_WITHIN = literal(",'finish_within_s':");
    private static final byte[] CAN_SLOW = literal(",'can_slow':");
    private static final byte[] PREEMPTIBLE = literal(",'preemptible':true");
    private static final byte[] NAME = literal("{'name':");
    private static final byte[] SITES = literal(",'sites':");
    private static final byte[] GB = literal(",'gb':");
    private static final byte[] CORES = literal(",'cores':");
    private static final byte[] OUTPUT_GB = literal(",'output_gb':");
    private static final byte[] SPLITTABLE = literal(",'splittable':");
    private static final byte[] GROUP = literal(",'group':");
    private static final byte[] ALLOWED_SITES = literal(",'allowed_sites':");
    private static final byte[] DAYS = literal(",'days':");
    private static final byte[] RESOURCES = literal(",'resources':");

    private QueryJson() {}

    static void write(JsonWriter out, Query query) {
        out.raw(ID).text(query.id()).raw(DURATION).number(query.durationS());
        out.raw(VALUE).number(query.value()).raw(TENANT).text(query.tenant());
        if (!query.labels().isEmpty()) {
            out.raw(LABELS).map(query.labels(), JsonWriter::text);
        }
        out.ifSet(RESULT_SITE, query.resultSite(), JsonWriter::text);
        out.raw(MAX_WAIT).number(query.maxWaitS());
        out.ifSet(MAX_USD, query.maxUsd(), JsonWriter::number);
        out.raw(LEASE).number(query.leaseS());
        out.ifSet(COMPUTE_SITES, query.computeSites(), JsonWriter::texts);
        out.raw(SINGLE_SITE).flag(query.singleSite()).raw(INPUTS);
        for (int index = 0; index < query.inputs().size(); index++) {
            write(out.separate(index), query.inputs().get(index));
        }
        out.raw(']');
        out.ifSet(REPLACES, query.replaces(), JsonWriter::text);
        out.ifSet(FINISH_WITHIN, query.finishWithinS(), JsonWriter::number);
        out.ifSet(CAN_SLOW, query.canSlow(), JsonWriter::flag);
        if (query.preemptible()) {
            out.raw(PREEMPTIBLE);
        }
        out.raw('}');
    }

    private static void write(JsonWriter out, Input input) {
        out.raw(NAME).text(input.name()).raw(SITES).texts(input.sites());
        out.raw(GB).number(input.gb()).raw(CORES).number(input.cores());
        out.raw(OUTPUT_GB).number(input.outputGb()).raw(SPLITTABLE).flag(input.splittable());
        out.ifSet(GROUP, input.group(), JsonWriter::text);
        out.ifSet(ALLOWED_SITES, input.allowedSites(), JsonWriter::texts);
        out.ifSet(DAYS, input.days(), (each, days) -> each.whole(days));
        if (!input.resources().isEmpty()) {
            out.raw(RESOURCES).map(input.resources(), JsonWriter::number);
        }
        out.raw('}');
    }
}
