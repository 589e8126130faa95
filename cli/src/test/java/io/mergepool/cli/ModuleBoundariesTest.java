package io.mergepool.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModuleBoundariesTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("io/mergepool/protocol/"))
            .importPackages("io.mergepool");

    /** Roles never import each other, and the benchmark's reference copy shares no storage or merge code. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            node shard storage query sql frontend | scheduler executor blobserver merge
            scheduler             | node shard storage query sql frontend executor blobserver format merge
            executor merge        | node shard storage query sql frontend scheduler blobserver
            blobserver            | node shard storage query sql frontend scheduler executor format merge
            client cluster        | node shard storage query sql frontend scheduler executor blobserver format merge
            bench.run bench.check bench.load bench.workload | node shard storage query sql frontend executor format merge
            """)
    void importsNoForbiddenModule(String modules, String forbiddenModules) {
        noClasses()
                .that()
                .resideInAnyPackage(toPackagePatterns(modules))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(toPackagePatterns(forbiddenModules))
                .check(CLASSES);
    }

    @Test
    void hasNoCycleAmongModules() {
        slices().matching("io.mergepool.(*)..").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void reachesObjectStorageOnlyThroughStoreModule() {
        noClasses()
                .that()
                .resideOutsideOfPackages("io.mergepool.store..", "io.mergepool.blobserver..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("software.amazon.awssdk..")
                .check(CLASSES);
    }

    private static String[] toPackagePatterns(String modules) {
        return Arrays.stream(modules.split(" ", -1))
                .map(module -> "io.mergepool." + module + "..")
                .toArray(String[]::new);
    }
}
