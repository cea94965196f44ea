package dev.tollgate.replay;

import dev.tollgate.formats.JsonWriter;
import dev.tollgate.model.Decision;
import dev.tollgate.model.TraceLine;
import java.io.IOException;
import java.nio.file.Path;

/** Writes one decision a line. */
public final class DecisionFile extends LineFile {
    private static final byte[] ID = JsonWriter.literal("{'id':");
    private static final byte[] AT = JsonWriter.literal(",'at_s':");

    public DecisionFile(Path file) throws IOException {
        super(file);
    }

    @Override
    public void decided(TraceLine line, Decision decision, double atS) {
        add(json -> json.raw(ID)
                .text(decision.id())
                .raw(AT)
                .number(atS)
                .fieldsOf(decision)
                .raw('}'));
    }
}
