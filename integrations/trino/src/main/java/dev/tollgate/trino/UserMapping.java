package dev.tollgate.trino;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Require;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** A rule by which Trino turns a login into a user, as its own user mapping file writes it. */
public record UserMapping(
        String pattern, String user, @JsonProperty("case") String letterCase) {
    public UserMapping {
        user = requireNonNullElse(user, "$1");
        letterCase = requireNonNullElse(letterCase, "keep").toLowerCase(Locale.ROOT);
        if (!letterCase.matches("keep|lower|upper")) {
            throw new InvalidInputException("case", "is none of keep, lower and upper. Give one of them.");
        }
        try {
            // The empty alternative lets the replacement be tried.
            var unused = Pattern.compile("|" + Pattern.compile(Require.present("pattern", pattern)))
                    .matcher("")
                    .replaceFirst(user);
        } catch (PatternSyntaxException malformed) {
            throw new InvalidInputException("pattern", "is no regular expression: " + malformed.getDescription() + ".");
        } catch (IndexOutOfBoundsException | IllegalArgumentException noSuchGroup) {
            throw new InvalidInputException("user", "names a group that the pattern lacks. Add the brackets.");
        }
    }

    /** By the first rule that matches the whole login. With none, the login is the user. */
    static String apply(List<UserMapping> rules, String login) {
        for (UserMapping rule : rules) {
            Matcher matcher = Pattern.compile(rule.pattern).matcher(login);
            if (matcher.matches()) {
                String name = matcher.replaceAll(rule.user).strip();
                return switch (rule.letterCase) {
                    case "lower" -> name.toLowerCase(Locale.ROOT);
                    case "upper" -> name.toUpperCase(Locale.ROOT);
                    default -> name;
                };
            }
        }
        return login;
    }
}
