package dev.tollgate.replay;

import dev.tollgate.formats.JsonWriter;
import dev.tollgate.model.TraceLine;
import java.io.IOException;
import java.nio.file.Path;

/** Writes a line for each change in a query's speed. */
public final class SpeedFile extends LineFile {
    private static final byte[] AT = JsonWriter.literal("{'at_s':");
    private static final byte[] ID = JsonWriter.literal(",'id':");
    private static final byte[] SPEED = JsonWriter.literal(",'speed':");
    private static final byte[] STOP = JsonWriter.literal(",'stop':true}");

    public SpeedFile(Path file) throws IOException {
        super(file);
    }

    @Override
    public void speedChanged(TraceLine line, double speed, double atS) {
        add(json -> begin(json, line, atS).raw(SPEED).number(speed).raw('}'));
    }

    @Override
    public void stopped(TraceLine line, double atS) {
        add(json -> begin(json, line, atS).raw(STOP));
    }

    private static JsonWriter begin(JsonWriter json, TraceLine line, double atS) {
        return json.raw(AT).number(atS).raw(ID).text(line.query().id());
    }
}
