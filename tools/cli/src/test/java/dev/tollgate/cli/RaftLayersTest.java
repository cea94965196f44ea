package dev.tollgate.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each package of the replica's Raft code uses only those before it. */
class RaftLayersTest {
    private static final String ROOT = "dev.tollgate.replica.raft";
    private static final List<String> LAYERS = List.of(
            ".peers",
            ".ratis",
            ".machine",
            ".agreement",
            ".membership",
            ".recovery",
            ".health",
            ".elections",
            ".replication",
            "");
    private static final JavaClasses RAFT = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages(ROOT);

    @Test
    void thePackagesImportOneWay() {
        assertThat(RAFT.stream().map(RaftLayersTest::layerOf).distinct()).containsExactlyInAnyOrderElementsOf(LAYERS);
        assertThat(violations(LAYERS)).isEmpty();
    }

    @Test
    void theRuleCatchesAnImportTheOtherWay() {
        List<String> swapped = new ArrayList<>(LAYERS);
        Collections.swap(swapped, LAYERS.indexOf(".health"), LAYERS.indexOf(".elections"));
        assertThat(violations(swapped)).anyMatch(detail -> detail.contains("ElectionTimer"));
    }

    private static List<String> violations(List<String> layers) {
        return layers.stream()
                .map(layer -> noClasses()
                        .that()
                        .resideInAPackage(ROOT + layer)
                        .should()
                        .dependOnClassesThat(
                                describe("come later", used -> layers.indexOf(layerOf(used)) > layers.indexOf(layer))))
                .flatMap(rule -> rule.evaluate(RAFT).getFailureReport().getDetails().stream())
                .toList();
    }

    private static String layerOf(JavaClass type) {
        return type.getPackageName().startsWith(ROOT) ? type.getPackageName().substring(ROOT.length()) : "outside";
    }
}
