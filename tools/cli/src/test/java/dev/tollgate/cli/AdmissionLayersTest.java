package dev.tollgate.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import dev.tollgate.admission.attempts.Attempt;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each of the leader's packages uses only those before it. */
class AdmissionLayersTest {
    private static final String ROOT = "dev.tollgate.admission";
    private static final List<String> LAYERS = List.of(
            ".status",
            "",
            ".state",
            ".loans",
            ".cells",
            ".attempts",
            ".liveness",
            ".waiting",
            ".scheduling",
            ".requests",
            ".leader");
    private static final JavaClasses ADMISSION = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages(ROOT);

    @Test
    void thePackagesImportOneWay() {
        assertThat(ADMISSION.stream().map(AdmissionLayersTest::layerOf).distinct())
                .containsExactlyInAnyOrderElementsOf(LAYERS);
        assertThat(violations(LAYERS)).isEmpty();
    }

    @Test
    void theRuleCatchesAnImportTheOtherWay() {
        List<String> swapped = new ArrayList<>(LAYERS);
        Collections.swap(swapped, LAYERS.indexOf(".loans"), LAYERS.indexOf(".cells"));
        assertThat(violations(swapped)).anyMatch(detail -> detail.contains("CellLoans"));
    }

    @Test
    void onlyThePipelineChangesAnAttemptsState() {
        ArchRule rule = noClasses()
                .that()
                .doNotHaveSimpleName("Pipeline")
                .should()
                .callMethod(Attempt.class, "moveTo", Attempt.State.class);
        rule.check(ADMISSION);
    }

    private static List<String> violations(List<String> layers) {
        return layers.stream()
                .map(layer -> noClasses()
                        .that()
                        .resideInAPackage(ROOT + layer)
                        .should()
                        .dependOnClassesThat(
                                describe("come later", used -> layers.indexOf(layerOf(used)) > layers.indexOf(layer))))
                .flatMap(rule -> rule.evaluate(ADMISSION).getFailureReport().getDetails().stream())
                .toList();
    }

    private static String layerOf(JavaClass type) {
        return type.getPackageName().startsWith(ROOT) ? type.getPackageName().substring(ROOT.length()) : "outside";
    }
}
