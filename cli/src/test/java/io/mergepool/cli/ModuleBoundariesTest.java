package io.mergepool.cli;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.targetOwner;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noFields;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.mergepool.common.SafetyRule;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModuleBoundariesTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("io/mergepool/protocol/"))
            .importPackages("io.mergepool");

    /** Roles never import each other, the planner executes nothing, and the benchmark's reference copy shares no storage or merge code. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            node shard storage query sql frontend postgres | scheduler executor blobserver merge
            scheduler             | node shard storage query sql frontend postgres executor blobserver format merge
            executor merge        | node shard storage query sql frontend postgres scheduler blobserver
            blobserver            | node shard storage query sql frontend postgres scheduler executor format merge
            client cluster        | node shard storage query sql frontend postgres scheduler executor blobserver format merge
            memory format store   | storage shard query sql frontend postgres node merge
            storage               | shard query sql frontend postgres node
            shard                 | query sql frontend postgres node
            query                 | shard sql frontend postgres node store
            sql                   | storage shard frontend node store memory query.execution query.pipeline query.task query.scan query.evaluator
            frontend postgres     | shard node
            node scheduler executor blobserver | bench cluster client jdbc simulation
            bench.run bench.check bench.load bench.workload | node shard storage query sql frontend postgres executor format merge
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

    /** {@code layers} starts with the lowest. Packages joined by "+" form one layer and may import each other. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            format     | encoding vector key+batch index parquet
            storage    | cache column+file+index+memtable+scan+visibility
            query      | value expression plan vector task evaluator pipeline exchange scan join aggregation sort window execution
            sql        | parse plan relation optimize bind
            frontend   | statement arrow flight
            shard      | ledger wal+ownership+write+compaction+gc
            node       | catalog+membership+routing+rpc query admin
            scheduler  | share+session+autoscale relay dashboard
            blobserver | disk+network+raft replica s3
            """)
    void importsNoHigherLayer(String module, String layers) {
        List<String> packagesByLayer = Arrays.stream(layers.split(" ", -1))
                .map(layer -> module + "." + layer.replace("+", " " + module + "."))
                .toList();
        for (int index = 1; index < packagesByLayer.size(); index++) {
            importsNoForbiddenModule(
                    packagesByLayer.get(index - 1),
                    String.join(" ", packagesByLayer.subList(index, packagesByLayer.size())));
        }
    }

    @Test
    void keepsNoMemoryPoolOrCacheInStaticField() {
        noFields()
                .that()
                .areStatic()
                .should()
                .haveRawType(nameMatching(".*\\.(MemoryManager|MemoryReservation|\\w*Cache)"))
                .check(CLASSES);
    }

    @Test
    void removesNoSafetyRuleInProduct() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.mergepool.testsupport")
                .should()
                .accessTargetWhere(targetOwner(type(SafetyRule.class)).and(target(nameMatching("set.*"))))
                .check(CLASSES);
    }

    @Test
    void usesCatalogReplicaOnlyThroughRequestCatalog() {
        noClasses()
                .that()
                .doNotHaveSimpleName("RequestCatalog")
                .should()
                .accessTargetWhere(target(nameMatching("getUnconfirmedCatalog")))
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
