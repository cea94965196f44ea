package dev.tollgate.replica.store;

import dev.tollgate.formats.Packer;
import dev.tollgate.formats.RecordLayout;
import dev.tollgate.formats.TextPool;
import dev.tollgate.formats.Unpacker;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Query;
import org.jspecify.annotations.Nullable;

/** A query and its decision, in the bytes that the log and the history share. A stored format. */
record PackedDecision(Query query, Decision decision) {
    private static final RecordLayout<Query> QUERY = RecordLayout.of(Query.class);
    private static final RecordLayout<Decision.Admission> ADMISSION = RecordLayout.of(Decision.Admission.class);
    private static final RecordLayout<Decision.Rejection> REJECTION = RecordLayout.of(Decision.Rejection.class);

    void write(Packer out, TextPool.@Nullable Builder pool) {
        out.usePool(pool);
        QUERY.write(out, query);
        if (decision instanceof Decision.Admission admission) {
            ADMISSION.write(out, admission);
        } else {
            REJECTION.write(out, (Decision.Rejection) decision);
        }
        out.usePool(null);
    }

    static PackedDecision read(Unpacker in, @Nullable TextPool pool, boolean admitted) {
        in.usePool(pool);
        PackedDecision read = new PackedDecision(QUERY.read(in), admitted ? ADMISSION.read(in) : REJECTION.read(in));
        in.usePool(null);
        return read;
    }
}
