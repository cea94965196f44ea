package dev.tollgate.benchmarks.ledger;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Snapshot;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;

/** A cell's founding and its batches in one file. They are Smile, so that two builds can each pack the same log. */
public final class RecordedLog {
    private RecordedLog() {}

    public static void begin(Path file, Snapshot founding) {
        write(file, founding, StandardOpenOption.TRUNCATE_EXISTING);
    }

    public static void append(Path file, Batch batch) {
        write(file, batch, StandardOpenOption.APPEND);
    }

    /** Returns the founding. */
    static Snapshot read(Path file, Consumer<Batch> each) throws IOException {
        try (DataInputStream in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            Snapshot founding = Binary.decode(in.readNBytes(in.readInt()), Snapshot.class);
            while (in.available() > 0) {
                each.accept(Binary.decode(in.readNBytes(in.readInt()), Batch.class));
            }
            return founding;
        }
    }

    private static void write(Path file, Object value, StandardOpenOption how) {
        byte[] bytes = Binary.encode(value);
        ByteBuffer framed = ByteBuffer.allocate(Integer.BYTES + bytes.length);
        try {
            Files.write(file, framed.putInt(bytes.length).put(bytes).array(), StandardOpenOption.CREATE, how);
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }
}
