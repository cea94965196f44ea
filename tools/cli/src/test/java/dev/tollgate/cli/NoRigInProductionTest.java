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
import org.junit.jupiter.api.Test;

/** What runs in production needs nothing from {@code testing/}. */
class NoRigInProductionTest {
    private static final DescribedPredicate<JavaClass> RIG = resideInAnyPackage(
            "dev.tollgate.testbed..", "dev.tollgate.simulation..", "dev.tollgate.ports..", "dev.tollgate.testing..");
    private static final JavaClasses ALL = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.tollgate");

    @Test
    void onlyTheCommandLineKnowsTheRig() {
        noClasses()
                .that(DescribedPredicate.not(RIG.or(resideInAnyPackage("dev.tollgate.cli.."))))
                .should()
                .dependOnClassesThat(RIG)
                .check(ALL);
    }

    @Test
    void theCommandsOfAProductionMachineNeverReachIt() {
        needsNoRig(NodeCommand.class, ReplicaCommand.class, ConfigureCommand.class, TokenCommand.class)
                .check(ALL);
    }

    @Test
    void theRuleCatchesACommandThatDoes() {
        assertThat(needsNoRig(DemoCommand.class).evaluate(ALL).hasViolation()).isTrue();
    }

    private static ArchRule needsNoRig(Class<?>... commands) {
        return noClasses().that(belongToAnyOf(commands)).should().transitivelyDependOnClassesThat(RIG);
    }
}
