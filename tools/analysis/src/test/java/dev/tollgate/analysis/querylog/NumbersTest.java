package dev.tollgate.analysis.querylog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.InvalidInputException;
import java.text.NumberFormat;
import java.util.List;
import java.util.Locale;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class NumbersTest {
    private static final List<Locale> LOCALES =
            List.of(Locale.US, Locale.GERMANY, Locale.FRANCE, Locale.forLanguageTag("de-CH"));

    @Property(seed = "1")
    void aNumberIsReadRightOrRefusedAsAmbiguous(
            @ForAll @Size(min = 1, max = 3) List<@IntRange(min = 0, max = 2_000_000_000) Integer> thousandths,
            @ForAll @IntRange(min = 0, max = 3) int locale) {
        NumberFormat format = NumberFormat.getInstance(LOCALES.get(locale));
        List<String> cells = thousandths.stream()
                .map(count -> format.format(count / 1e3).replaceAll("\\h", " "))
                .toList();
        Numbers numbers = new Numbers(null, false);
        cells.forEach(numbers::learn);
        for (int i = 0; i < cells.size(); i++) {
            try {
                assertThat(numbers.number("gb", cells.get(i))).isEqualTo(thousandths.get(i) / 1e3);
            } catch (InvalidInputException refused) {
                assertThat(cells.get(i)).matches("\\d{1,3}[.,]\\d{3}");
            }
        }
    }
}
