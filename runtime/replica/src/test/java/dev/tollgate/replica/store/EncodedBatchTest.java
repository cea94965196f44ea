package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.formats.Json;
import dev.tollgate.formats.Packer;
import dev.tollgate.formats.RecordLayout;
import dev.tollgate.formats.Unpacker;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Event;
import dev.tollgate.replica.Samples;
import dev.tollgate.testing.RandomRecords;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

public class EncodedBatchTest {
    private static final List<Class<? extends Entry>> PACKED = List.of(
            Entry.Admit.class,
            Entry.Reject.class,
            Entry.Complete.class,
            Entry.Renew.class,
            Entry.Read.class,
            Entry.Cancel.class,
            Entry.Pin.class,
            Entry.Tick.class,
            Entry.Lent.class,
            Entry.Returned.class,
            Entry.RenewGroup.class);

    public record Before(String name) {}

    public record After(String name, double added) {}

    @Property(tries = 40, seed = "1")
    void everyFieldOfEveryPackedEntryComesBack(@ForAll long seed) {
        Random random = new Random(seed);
        RandomRecords records = new RandomRecords(seed);
        List<Entry> entries = new ArrayList<>(List.of(new Entry.Barrier(), new Entry.Amend(Samples.charter(3))));
        for (int left = random.nextInt(400); left > 0; left--) {
            entries.add(records.next(PACKED.get(random.nextInt(PACKED.size()))));
        }
        Batch batch = new Batch(random.nextLong(), random.nextLong(), random.nextLong(), entries);

        EncodedBatch written = EncodedBatch.packed(batch);
        EncodedBatch read = EncodedBatch.read(written.bytes());

        assertThat(fields(read.batch())).isEqualTo(fields(batch));
        assertThat(Json.text(read.batch())).as("with its arrays").isEqualTo(Json.text(batch));
        assertThat(read.slices()).isEqualTo(written.slices());
    }

    /** Records that hold arrays are never equal. */
    private static String fields(Batch batch) {
        return batch.toString().replaceAll("\\[[IJ]@\\w+", "array");
    }

    @Example
    void aBatchInSmileIsRead() {
        assertThat(EncodedBatch.read(EncodedBatch.smile(sample()).bytes()).batch())
                .isEqualTo(sample());
    }

    @Example
    void storedBytesKeepTheirMeaning() {
        byte[] stored = HexFormat.of()
                .parseHex("040701e8071f01710764656661756c74027330066f726465727302733107637573746f6d730801bf1201e00308"
                        + "020003c025023f04020305c0022c292f060103402c0b010b021e0803010301031f010803010301030301030100"
                        + "08080003030171037907555555555555d53f040101610501016206010163070301640908010500133a290a05fa"
                        + "83747970654662617272696572fb");

        assertThat(EncodedBatch.read(stored).batch()).isEqualTo(sample());
    }

    @Example
    void aFieldThatIsAddedLaterIsZeroInOldDataAndRefusedByOldCode() {
        Packer old = new Packer();
        RecordLayout.of(Before.class).write(old, new Before("a"));
        Packer later = new Packer();
        RecordLayout.of(After.class).write(later, new After("a", 1));

        assertThat(RecordLayout.of(After.class).read(new Unpacker(old.toBytes(), 0)))
                .isEqualTo(new After("a", 0));
        assertThatThrownBy(() -> RecordLayout.of(Before.class).read(new Unpacker(later.toBytes(), 0)))
                .hasMessageContaining("of a later release");
    }

    /** Fields and constants are stored by their places. Add a new one to the file once a release has stored it. */
    @Example
    void packedRecordsGainFieldsOnlyAtTheirEnds() throws IOException {
        Map<String, String> shapes = new TreeMap<>();
        PACKED.forEach(type -> describe(type, shapes));
        List.of(Event.Admit.class, Event.Reject.class, Event.Release.class, Event.Loan.class)
                .forEach(type -> describe(type, shapes));

        List<String> stored = Files.readAllLines(Path.of("src/test/resources/packed-records.txt"));
        assertThat(stored)
                .isNotEmpty()
                .allSatisfy(line ->
                        assertThat(shapes.get(line.split(" ", 2)[0]) + " ").startsWith(line + " "));
    }

    private static void describe(Type type, Map<String, String> shapes) {
        StringBuilder shape = new StringBuilder(name(type));
        if (type instanceof ParameterizedType generic) {
            Arrays.stream(generic.getActualTypeArguments()).forEach(argument -> describe(argument, shapes));
        } else if (type instanceof Class<?> plain && plain.isEnum()) {
            Arrays.stream(plain.getEnumConstants())
                    .forEach(one -> shape.append(' ').append(((Enum<?>) one).name()));
            shapes.put(name(type), shape.toString());
        } else if (type instanceof Class<?> plain && plain.isRecord()) {
            for (RecordComponent component : plain.getRecordComponents()) {
                shape.append(' ').append(component.getName()).append(':').append(name(component.getGenericType()));
                describe(component.getGenericType(), shapes);
            }
            shapes.put(name(type), shape.toString());
        }
    }

    private static String name(Type type) {
        return type.getTypeName().replaceAll("[a-z]+\\.| ", "");
    }

    private static Batch sample() {
        return new Batch(
                7,
                1,
                1000,
                List.of(
                        new Entry.Admit(Samples.query("q"), Samples.admission("q")),
                        new Entry.Complete("q", new Actual(1.5, 1 / 3.0)),
                        new Entry.Renew("a"),
                        new Entry.Read("b"),
                        new Entry.Cancel("c"),
                        new Entry.Pin("d", 9),
                        new Entry.Tick(5),
                        new Entry.Barrier()));
    }
}
