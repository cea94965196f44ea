package dev.tollgate.objects;

import java.util.regex.Pattern;

/** Stores and proxies may resolve {@code ..} and doubled slashes, which would lead a key out of its prefix. */
public final class Keys {
    public static final String RULE = "may have no empty, . or .. part, backslash or control character";

    private static final Pattern BAD_PART = Pattern.compile("(^|/)\\.{0,2}(/|\\z)|[\\p{Cntrl}\\\\]");

    private Keys() {}

    public static boolean isValid(String key) {
        return !BAD_PART.matcher(key).find();
    }

    static String checked(String key) {
        if (!isValid(key)) {
            throw new IllegalArgumentException("a key " + RULE + ": " + key);
        }
        return key;
    }

    /** A prefix is right if a key can begin with it. */
    static String checkedPrefix(String prefix) {
        checked(prefix + "*");
        return prefix;
    }
}
