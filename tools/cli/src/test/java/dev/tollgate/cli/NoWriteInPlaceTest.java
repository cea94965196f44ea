package dev.tollgate.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.tollgate.console.Testbed;
import dev.tollgate.formats.Documents;
import dev.tollgate.testbed.commands.TestbedService;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** {@link FailedWritesIT} shows the harm, but only for the commands that need no cluster. */
class NoWriteInPlaceTest {
    @Test
    void noCommandWritesADocumentOverTheEarlierOne() {
        noClasses()
                .should()
                .callMethod(Documents.class, "write", Path.class, Object.class)
                .because("a full disk would truncate the file. Use Documents.replace")
                .check(new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .importPackagesOf(Tollgate.class, Testbed.class, TestbedService.class));
    }
}
