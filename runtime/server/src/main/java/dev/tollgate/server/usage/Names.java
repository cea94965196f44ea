package dev.tollgate.server.usage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.ledger.usage.Account;
import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Grouping;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keys as bytes. Tables and reports are in the order of these <em>names</em>. Lengths come first, so that no name begins with
 * another. A page's cursor holds an account's name, and a leader of an earlier release may read the next page.
 */
final class Names {
    /** Their places are stored. */
    private static final List<Grouping> GROUPINGS = List.of(
            Grouping.TENANT,
            Grouping.SITE,
            Grouping.LINK,
            Grouping.TENANT_SITE,
            Grouping.TENANT_LINK,
            Grouping.LABEL,
            Grouping.LABEL_SITE);

    private Names() {}

    static byte[] of(Account.Key key) {
        byte[] name = join(join(of(key.by()), of(key.tenant())), of(key.place()));
        return key.by().grouping().isByLabel() ? join(name, of(key.label())) : name;
    }

    static byte[] of(Breakdown by) {
        byte[] grouping = {(byte) GROUPINGS.indexOf(by.grouping())};
        return by.grouping().isByLabel() ? join(grouping, of(by.labelKey())) : grouping;
    }

    /** That of null is the first. */
    static byte[] of(@Nullable String text) {
        byte[] bytes = requireNonNullElse(text, "").getBytes(UTF_8);
        return ByteBuffer.allocate(Short.BYTES + bytes.length)
                .putShort((short) (text == null ? 0 : bytes.length + 1))
                .put(bytes)
                .array();
    }

    static Account.Key key(byte[] name) {
        ByteBuffer bytes = ByteBuffer.wrap(name);
        Grouping grouping = GROUPINGS.get(bytes.get());
        boolean byLabel = grouping.isByLabel();
        Breakdown by = new Breakdown(grouping, byLabel ? text(bytes) : null);
        return new Account.Key(by, text(bytes), text(bytes), byLabel ? text(bytes) : null);
    }

    /** The text whose name begins there. */
    static @Nullable String text(byte[] key, int at) {
        return text(ByteBuffer.wrap(key).position(at));
    }

    private static @Nullable String text(ByteBuffer bytes) {
        int length = bytes.getShort() - 1;
        if (length < 0) {
            return null;
        }
        byte[] text = new byte[length];
        bytes.get(text);
        return new String(text, UTF_8);
    }

    /** The one whose name comes first. Here null is none. */
    static @Nullable String first(@Nullable String one, @Nullable String other) {
        if (one == null || other == null) {
            return one == null ? other : one;
        }
        return one.equals(other) || Arrays.compareUnsigned(of(one), of(other)) < 0 ? one : other;
    }

    static byte[] join(byte[] head, byte[] tail) {
        byte[] both = Arrays.copyOf(head, head.length + tail.length);
        System.arraycopy(tail, 0, both, head.length, tail.length);
        return both;
    }
}
