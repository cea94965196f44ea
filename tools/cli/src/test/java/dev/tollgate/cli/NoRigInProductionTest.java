package dev.tollgate.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import dev.tollgate.console.Testbed;
import dev.tollgate.testbed.cluster.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** No code outside {@code testing/} imports it, and what runs in production does not even ask for it as a service. */
class NoRigInProductionTest {
    private static final DescribedPredicate<JavaClass> RIG = resideInAnyPackage(
            "dev.tollgate.testbed..", "dev.tollgate.simulation..", "dev.tollgate.ports..", "dev.tollgate.testing..");
    private static final JavaClasses ALL = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.tollgate");

    private static final ArchRule NO_IMPORT =
            noClasses().that(DescribedPredicate.not(RIG)).should().dependOnClassesThat(RIG);

    @Test
    void nothingElseImportsTheRig() {
        NO_IMPORT.check(ALL);
    }

    @Test
    void theRuleCatchesAPlantedImport() {
        assertThat(NO_IMPORT
                        .evaluate(new ClassFileImporter().importClasses(Planted.class))
                        .getFailureReport()
                        .getDetails())
                .anyMatch(detail -> detail.contains("LocalCluster.livesIn"));
    }

    @Test
    void theCommandsOfAProductionMachineNeverAskForIt() {
        needsNoRig(NodeCommand.class, ReplicaCommand.class, ConfigureCommand.class, TokenCommand.class)
                .check(ALL);
    }

    @Test
    void theRuleCatchesACommandThatDoes() {
        assertThat(needsNoRig(CellCommand.class).evaluate(ALL).hasViolation()).isTrue();
    }

    private static ArchRule needsNoRig(Class<?>... commands) {
        return noClasses()
                .that(belongToAnyOf(commands))
                .should()
                .transitivelyDependOnClassesThat(belongToAnyOf(Testbed.class));
    }

    interface Planted {
        static boolean fault() {
            return LocalCluster.livesIn(Path.of("cluster"));
        }
    }
}
