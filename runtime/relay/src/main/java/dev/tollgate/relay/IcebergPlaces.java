package dev.tollgate.relay;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.tollgate.formats.Json;
import dev.tollgate.relay.hop.ReadRefusal;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * Where an Iceberg table keeps its data, which need not be beside its manifests. Each {@code metadata.json} in the manifests' folder
 * says so, and the older ones count too, since a table keeps its files when the setting changes. Any thread may use it.
 */
final class IcebergPlaces {
    private static final Pattern METADATA = Pattern.compile("(?s)[^/]*\\.metadata\\.json(\\.gz)?");
    private static final Pattern URL = Pattern.compile("(?s)(\\p{Alpha}[\\p{Alnum}+.-]*):(.*)");
    private static final List<String> DATA_PATHS =
            List.of("write.data.path", "write.folder-storage.path", "write.object-storage.path");

    /** Each takes about 500 bytes. */
    private static final int MOST_REMEMBERED = 16_384;

    /** @param path on a disk an absolute one, and else the bucket's name and the prefix. It ends in a slash. */
    record Place(boolean inBucket, String path) {
        static Place of(String location) {
            Matcher url = URL.matcher(location);
            boolean inBucket = url.matches() && !url.group(1).equalsIgnoreCase("file");
            String path = ("/" + (url.matches() ? url.group(2) : location) + "/").replaceAll("/+", "/");
            return new Place(inBucket, inBucket ? path.substring(1) : path);
        }
    }

    /** What one {@code metadata.json} says. The data includes the table's own folder. */
    record Table(Place location, List<Place> data) {
        /**
         * A relay may see the files under other paths than their writer did, as in a container or a copy. So each place also counts
         * as it lies from the folder in which the relay found the metadata.
         */
        Stream<Place> dataSeenFrom(Place metadata) {
            return metadata.path.endsWith("/metadata/")
                    ? data.stream().flatMap(place -> Stream.concat(Stream.of(place), moved(place, metadata)))
                    : data.stream();
        }

        private Stream<Place> moved(Place place, Place metadata) {
            String written = location.path;
            String seen = parentOf(metadata.path);
            while (!place.path.startsWith(written)) {
                written = parentOf(written);
                seen = parentOf(seen);
            }
            return place.inBucket != location.inBucket || written.length() < 2 || seen.isEmpty()
                    ? Stream.empty()
                    : Stream.of(new Place(metadata.inBucket, seen + place.path.substring(written.length())));
        }

        /** Above the top is the empty path. */
        private static String parentOf(String path) {
            return path.substring(0, path.lastIndexOf('/', path.length() - 2) + 1);
        }
    }

    /** One {@code metadata.json}. */
    interface Source {
        InputStream open() throws IOException;
    }

    /** By what tells a file's versions apart. */
    private final Map<Object, List<Table>> read = Collections.synchronizedMap(new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Object, List<Table>> eldest) {
            return size() > MOST_REMEMBERED;
        }
    });

    static boolean isMetadata(String name) {
        return METADATA.matcher(name).matches();
    }

    /** It blocks. A file that a failed commit has left unfinished describes no table. */
    Set<Table> in(Map<?, Source> filesByVersion) {
        Set<Table> tables = new HashSet<>();
        filesByVersion.forEach((version, source) -> {
            List<Table> known = read.get(version);
            if (known == null) {
                known = Stream.ofNullable(parse(source)).toList();
                read.put(version, known);
            }
            tables.addAll(known);
        });
        return tables;
    }

    static ReadRefusal unreadable() {
        return new ReadRefusal(
                503, "The relay cannot read the metadata.json beside this file, which says whose values it holds.");
    }

    /** Snapshots can make the file very large, so they are skipped. */
    private static @Nullable Table parse(Source source) {
        String location = null;
        List<Place> data = new ArrayList<>();
        try (InputStream bytes = source.open();
                JsonParser json = Json.TOLERANT.createParser(unpacked(bytes))) {
            json.nextToken();
            while (json.nextToken() == JsonToken.FIELD_NAME) {
                String field = json.currentName();
                json.nextToken();
                if (field.equals("location")) {
                    location = json.getValueAsString();
                } else if (field.equals("properties") && json.isExpectedStartObjectToken()) {
                    while (json.nextToken() == JsonToken.FIELD_NAME) {
                        boolean namesData = DATA_PATHS.contains(json.currentName());
                        if (json.nextToken() == JsonToken.VALUE_STRING && namesData) {
                            data.add(Place.of(json.getText()));
                        }
                        json.skipChildren();
                    }
                }
                json.skipChildren();
            }
        } catch (JsonProcessingException | EOFException | ZipException unfinished) {
            // What it has said so far still counts.
        } catch (IOException fault) {
            throw unreadable();
        }
        if (location == null) {
            return null;
        }
        data.add(Place.of(location));
        return new Table(Place.of(location), List.copyOf(data));
    }

    private static InputStream unpacked(InputStream bytes) throws IOException {
        InputStream buffered = new BufferedInputStream(bytes);
        buffered.mark(1);
        int first = buffered.read();
        buffered.reset();
        return first == 0x1f ? new GZIPInputStream(buffered) : buffered;
    }
}
