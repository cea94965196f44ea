package dev.tollgate.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.Timer;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.LoggerFactory;

/** The core takes time, messages and randomness as arguments, so the server and the simulation run the same code. */
class PureCoreTest {
    private static final String[] CORE = {
        "dev.tollgate.model..",
        "dev.tollgate.placement..",
        "dev.tollgate.pricing..",
        "dev.tollgate.ledger..",
        "dev.tollgate.spare..",
        "dev.tollgate.admission.."
    };

    private static final Pattern IMPURE_MEMBER = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(?!arraycopy).*",
            "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
            "java\\.time\\..*\\.now\\(.*",
            "java\\.util\\.(Date|Random|SplittableRandom)\\.<init>\\(\\)",
            "java\\.util\\.UUID\\.randomUUID\\(\\)",
            "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
            "java\\..*\\.parallel\\w*\\(.*"));

    private static final ArchRule PURE = noClasses()
            .should()
            .dependOnClassesThat(resideOutsideOfPackages(CORE)
                    .and(resideOutsideOfPackages("", "java..", "org.jspecify..", "com.fasterxml.jackson.annotation..")))
            .orShould()
            .dependOnClassesThat(resideInAnyPackage(
                    "java.io..",
                    "java.net..",
                    "java.nio.file..",
                    "java.nio.channels..",
                    "java.security..",
                    "java.util.logging..",
                    "java.util.concurrent",
                    "java.util.concurrent.locks"))
            .orShould()
            .dependOnClassesThat(
                    belongToAnyOf(Thread.class, Timer.class, Clock.class, Runtime.class, ProcessBuilder.class))
            .orShould()
            .accessTargetWhere(describe("it reads a clock, unseeded randomness or the system", PureCoreTest::impure));

    @Test
    void theCoreHasNoInputOutputClocksOrThreads() {
        JavaClasses core = new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages(
                        "dev.tollgate.model",
                        "dev.tollgate.placement",
                        "dev.tollgate.pricing",
                        "dev.tollgate.ledger",
                        "dev.tollgate.spare",
                        "dev.tollgate.admission");
        PURE.check(core);
    }

    /** Java lets the last digit of these vary with the machine, and one digit of a price soon changes a decision. */
    @Test
    void replaysUseStrictMathWhereMathMayVary() {
        String varying = "java\\.lang\\.Math\\.(exp|expm1|log|log10|log1p|pow|cbrt|hypot|a?(sin|cos|tan)[h2]?)\\(.*";
        noClasses()
                .that(resideInAnyPackage(CORE)
                        .or(resideInAnyPackage("dev.tollgate.replay..", "dev.tollgate.analysis..")))
                .should()
                .accessTargetWhere(describe(
                        "it may vary",
                        access -> access.getTarget().getFullName().matches(varying)))
                .check(new ClassFileImporter()
                        .withImportOption(new ImportOption.DoNotIncludeTests())
                        .importPackages("dev.tollgate"));
    }

    @ParameterizedTest
    @MethodSource("plantedFaults")
    void theRuleCatches(Class<?> planted) {
        assertThat(PURE.evaluate(new ClassFileImporter().importClasses(planted))
                        .getFailureReport()
                        .getDetails())
                .anyMatch(detail -> detail.contains(".fault("));
    }

    static Class<?>[] plantedFaults() {
        return Planted.class.getDeclaredClasses();
    }

    private static boolean impure(JavaAccess<?> access) {
        return IMPURE_MEMBER.matcher(access.getTarget().getFullName()).matches();
    }

    interface Planted {
        interface ReadsAFile {
            static String fault() throws IOException {
                return Files.readString(Path.of("prices"));
            }
        }

        interface ReadsTheDate {
            static Instant fault() {
                return Instant.now();
            }
        }

        interface RefersToAClock {
            static LongSupplier fault() {
                return System::nanoTime;
            }
        }

        interface HasNoSeed {
            static Random fault() {
                return new Random();
            }
        }

        interface Logs {
            static void fault() {
                LoggerFactory.getLogger("core").info("planned");
            }
        }

        interface UsesAPool {
            static CompletableFuture<Object> fault() {
                return CompletableFuture.supplyAsync(List::of);
            }
        }

        interface RunsInParallel {
            static long fault(List<String> sites) {
                return sites.parallelStream().count();
            }
        }
    }
}
