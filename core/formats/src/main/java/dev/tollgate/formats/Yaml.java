package dev.tollgate.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.tollgate.model.InvalidInputException;
import java.io.ByteArrayInputStream;
import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.events.AliasEvent;
import org.yaml.snakeyaml.events.CollectionStartEvent;
import org.yaml.snakeyaml.events.Event;
import org.yaml.snakeyaml.events.NodeEvent;
import org.yaml.snakeyaml.events.ScalarEvent;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.parser.Parser;
import org.yaml.snakeyaml.parser.ParserImpl;
import org.yaml.snakeyaml.reader.ReaderException;
import org.yaml.snakeyaml.reader.StreamReader;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * Turns YAML into JSON, in time and memory that grow only with its length. A value that JSON would spell otherwise, such
 * as {@code 010} or {@code no}, becomes text, and so the field's own type decides what it means: see {@link Scalars}.
 */
final class Yaml {
    /** SnakeYAML takes quadratic time over one word. No field holds a tenth as much. */
    static final int LONGEST_WORD = 16_384;

    /** What aliases may add to a document: this many characters, and so many for each of its own bytes. */
    private static final long ALIAS_ALLOWANCE = 4 << 20;

    private static final long ALIAS_GROWTH = 4;
    private static final Pattern AS_IN_JSON = Pattern.compile("true|false|-?(0|[1-9]\\d{0,30})(\\.\\d{1,30})?");
    private static final Set<String> NULLS = Set.of("", "~", "null", "Null", "NULL");
    private static final String MERGE = "<<";

    /** A value as JSON, with the fields that it gives to a merge: null unless it is a mapping or a list of them. */
    private record Value(String json, @Nullable Map<String, String> fields) {}

    private final StreamReader text;
    private final Parser events;
    private final Map<String, Value> anchors = new HashMap<>();
    private long aliasAllowance;

    private Yaml(byte[] document) {
        LoaderOptions options = new LoaderOptions();
        options.setCodePointLimit(Integer.MAX_VALUE);
        text = new StreamReader(new ShortWords(new UnicodeReader(new ByteArrayInputStream(document))));
        events = new ParserImpl(text, options);
        aliasAllowance = ALIAS_ALLOWANCE + ALIAS_GROWTH * document.length;
    }

    /** Empty if there is no document. Throws an {@link InvalidInputException} that names the line. */
    static byte[] toJson(byte[] document) {
        Yaml yaml = new Yaml(document);
        try {
            return yaml.onlyDocument().getBytes(UTF_8);
        } catch (MarkedYAMLException fault) {
            throw fault(fault.getProblemMark(), fault.getProblem());
        } catch (ReaderException fault) {
            throw yaml.faultAhead("has the character U+%04X. Remove it.".formatted(fault.getCodePoint()));
        } catch (YAMLException | IllegalArgumentException fault) {
            throw fault.getCause() instanceof CharacterCodingException
                    ? new InvalidInputException("", "is not Unicode text. Save it as UTF-8.")
                    : yaml.faultAhead("is not YAML.");
        }
    }

    private String onlyDocument() {
        String json = "";
        for (Event event = events.getEvent(); !event.is(Event.ID.StreamEnd); event = events.getEvent()) {
            if (event instanceof NodeEvent node) {
                String next = value(node, 0, false).json();
                if (!next.equals("null") && !json.isEmpty()) {
                    throw fault(event.getStartMark(), "a second document starts here. Give only one.");
                }
                json = next.equals("null") ? json : next;
            }
        }
        return json;
    }

    private Value value(NodeEvent start, int depth, boolean merged) {
        if (start instanceof AliasEvent alias) {
            return aliased(alias);
        }
        if (depth > Mappers.MAX_NESTING) {
            throw fault(start.getStartMark(), "is nested more than " + Mappers.MAX_NESTING + " deep.");
        }
        boolean keepFields = merged || start.getAnchor() != null;
        String tag = start instanceof ScalarEvent scalar ? scalar.getTag() : ((CollectionStartEvent) start).getTag();
        if (tag != null && !tag.equals("!") && !tag.startsWith(Tag.PREFIX)) {
            throw fault(start.getStartMark(), "has the tag " + tag + ", which means nothing here. Give the value.");
        }
        Value value = start instanceof ScalarEvent scalar
                ? new Value(scalar(scalar), null)
                : start.is(Event.ID.MappingStart) ? mapping(depth) : sequence(depth, keepFields);
        if (start.getAnchor() != null) {
            anchors.put(start.getAnchor(), value);
        }
        return value;
    }

    private Value aliased(AliasEvent alias) {
        Value value = anchors.get(alias.getAnchor());
        if (value == null) {
            throw fault(alias.getStartMark(), "no earlier value has the anchor &" + alias.getAnchor() + ".");
        }
        aliasAllowance -= value.json().length();
        if (aliasAllowance < 0) {
            throw fault(alias.getStartMark(), "its aliases repeat too much. Use fewer, or shorter ones.");
        }
        return value;
    }

    private String scalar(ScalarEvent scalar) {
        String value = scalar.getValue();
        if (value.length() > LONGEST_WORD) {
            throw fault(scalar.getStartMark(), tooLong());
        }
        boolean plain = scalar.isPlain() && !Tag.STR.getValue().equals(scalar.getTag());
        if (plain && NULLS.contains(value)) {
            return "null";
        }
        return plain && AS_IN_JSON.matcher(value).matches() ? value : quoted(value);
    }

    /** Of the mappings in a merged list, the first with a field gives it. */
    private Value sequence(int depth, boolean keepFields) {
        StringBuilder json = new StringBuilder("[");
        Map<String, String> fields = keepFields ? new LinkedHashMap<>() : null;
        while (events.getEvent() instanceof NodeEvent node) {
            Value entry = value(node, depth + 1, false);
            json.append(json.length() > 1 ? "," : "").append(entry.json());
            if (fields == null || entry.fields() == null) {
                fields = null;
            } else {
                entry.fields().forEach(fields::putIfAbsent);
            }
        }
        return new Value(json.append(']').toString(), fields);
    }

    /** Its own fields override the merged ones, wherever they stand. */
    private Value mapping(int depth) {
        Map<String, String> fields = new LinkedHashMap<>();
        List<Map<String, String>> merges = new ArrayList<>();
        while (events.getEvent() instanceof NodeEvent key) {
            String name = key(key, depth);
            boolean merge = key instanceof ScalarEvent scalar
                    && scalar.isPlain()
                    && scalar.getValue().equals(MERGE);
            Value value = value((NodeEvent) events.getEvent(), depth + 1, merge);
            if (merge && value.fields() != null) {
                merges.add(value.fields());
            } else if (merge) {
                throw fault(key.getStartMark(), "<< takes a mapping, or a list of them.");
            } else if (fields.put(name, value.json()) != null) {
                throw fault(key.getStartMark(), "the field " + name + " is given twice. Remove one.");
            }
        }
        merges.forEach(merged -> merged.forEach(fields::putIfAbsent));
        StringJoiner json = new StringJoiner(",", "{", "}");
        fields.forEach((name, value) -> json.add(name + ":" + value));
        return new Value(json.toString(), fields);
    }

    /** As JSON text. */
    private String key(NodeEvent key, int depth) {
        String json = value(key, depth + 1, false).json();
        if (json.startsWith("{") || json.startsWith("[")) {
            throw fault(key.getStartMark(), "a field's name must be text. Look for a stray bracket or brace.");
        }
        return key instanceof ScalarEvent scalar
                ? quoted(scalar.getValue())
                : json.startsWith("\"") ? json : quoted(json);
    }

    /** Halves of surrogate pairs are escaped, so that they reach the checks of the model as they are. */
    private static String quoted(String value) {
        StringBuilder json = new StringBuilder("\"");
        for (char next : JsonStringEncoder.getInstance().quoteAsString(value)) {
            if (Character.isSurrogate(next)) {
                json.append("\\u").append(Integer.toHexString(next));
            } else {
                json.append(next);
            }
        }
        return json.append('"').toString();
    }

    private static String tooLong() {
        return "has a value, word or comment of over " + LONGEST_WORD + " characters. Shorten it.";
    }

    private InvalidInputException faultAhead(String problem) {
        return new InvalidInputException(
                "", "cannot be read at or after line " + (text.getLine() + 1) + ": " + problem);
    }

    private static InvalidInputException fault(Mark at, String problem) {
        return new InvalidInputException(
                "",
                "cannot be read at line " + (at.getLine() + 1) + ", column " + (at.getColumn() + 1) + ": " + problem);
    }

    /** Stops the scanner when it has looked too far ahead of what it has taken. */
    private final class ShortWords extends FilterReader {
        private long given;

        ShortWords(Reader in) {
            super(in);
        }

        /** Leaves room for the second half of a surrogate pair, which the scanner reads past its buffer's end. */
        @Override
        public int read(char[] buffer, int offset, int length) throws IOException {
            if (given - text.getIndex() > LONGEST_WORD) {
                throw faultAhead(tooLong());
            }
            int count = super.read(buffer, offset, Math.max(1, length - 1));
            for (int index = offset; index < offset + count; index++) {
                given += Character.isLowSurrogate(buffer[index]) ? 0 : 1;
            }
            return count;
        }
    }
}
