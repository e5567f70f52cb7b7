package org.branchgraph.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The rules that keep the layers apart, and the simulation exact. */
class ArchitectureTest {
  private static final String CORE = "org.branchgraph.core..";
  private static final String[] SERVER =
      modules("core", "raft", "storage", "transport", "console", "server");
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("org.branchgraph");

  /** Core's packages, lowest first. None may use one of a later tier. */
  private static final List<List<String>> CORE_TIERS =
      List.of(
          List.of("runtime", "store", "net", "log"),
          List.of("graph", "catalog", "api", "usage"),
          List.of("shard", "view", "transaction"),
          List.of("cluster", "branch", "access"),
          List.of("compare", "commits", "merge", "sync", "collector", "image", "query"),
          List.of("node"));

  private static final Pattern READS_THE_WORLD =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|getenv)\\(.*",
              "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
              "java\\.lang\\.Math\\.random\\(\\)",
              "java\\.util\\.UUID\\.randomUUID\\(\\)",
              "java\\.util\\.(Date|Random|SplittableRandom)\\.<init>\\(\\)",
              "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
              ".*\\.(parallel|parallelStream|runAsync|supplyAsync)\\(.*"));

  @Test
  void modulesDependOneWay() {
    slices().matching("org.branchgraph.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void corePackagesDependOneWay() {
    slices().matching("org.branchgraph.core.(*)..").should().beFreeOfCycles().check(CLASSES);
    for (int tier = 1; tier < CORE_TIERS.size(); tier++) {
      noClasses()
          .that()
          .resideInAnyPackage(corePackages(CORE_TIERS.subList(0, tier)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(corePackages(CORE_TIERS.subList(tier, tier + 1)))
          .check(CLASSES);
    }
  }

  @Test
  void coreHasNoThreadsSocketsOrFiles() {
    noClasses()
        .that()
        .resideInAPackage(CORE)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.lang\\.Thread|java\\.util\\.Timer|java\\.security\\.SecureRandom"
                + "|java\\.util\\.concurrent\\.(Executors|.*Pool.*|ThreadLocalRandom|locks\\..*)"
                + "|java\\.net\\..*|java\\.nio\\.(channels|file)\\..*|java\\.io\\.File.*")
        .check(CLASSES);
  }

  @Test
  void coreReadsNoClockAndNoUnseededRandomness() {
    noClasses()
        .that()
        .resideInAPackage(CORE)
        .should()
        .accessTargetWhere(
            describe(
                "the answer differs from run to run",
                (JavaAccess<?> access) ->
                    READS_THE_WORLD.matcher(access.getTarget().getFullName()).matches()))
        .check(CLASSES);
  }

  @Test
  void theJudgeOfHistoriesUsesOnlyTheJdk() {
    noClasses()
        .that()
        .resideInAPackage("org.branchgraph.torture.check")
        .should()
        .dependOnClassesThat()
        .resideOutsideOfPackages("org.branchgraph.torture.check", "java..", "org.jspecify..")
        .check(CLASSES);
  }

  @Test
  void clientsAndCheckersKnowOnlyThePublicApi() {
    noClasses()
        .that()
        .resideInAnyPackage(
            modules("client", "pump", "backup", "files", "local", "bench", "torture"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(modules("core", "storage", "transport", "raft", "server"))
        .check(CLASSES);
  }

  @Test
  void largeLibrariesStayBehindTheirModules() {
    Map.of(
            "org.rocksdb..",
            "storage",
            "com.alipay..",
            "raft",
            "picocli..",
            "cli",
            "org.neo4j..",
            "core.query.parse",
            "org.antlr..",
            "core.query.parse")
        .forEach(
            (library, module) ->
                noClasses()
                    .that()
                    .resideOutsideOfPackages(modules(module))
                    .should()
                    .dependOnClassesThat()
                    .resideInAPackage(library)
                    .check(CLASSES));
  }

  /** So that a search, a stack trace or a log line leads to one file. */
  @Test
  void noTwoClassesOfTheServerShareAName() {
    assertThat(
            CLASSES.that(resideInAnyPackage(SERVER)).stream()
                .filter(JavaClass::isTopLevelClass)
                .map(JavaClass::getSimpleName)
                .filter(name -> !name.equals("package-info")))
        .doesNotHaveDuplicates();
  }

  /** Any other class takes the parts that it needs, so its constructor shows what it can touch. */
  @Test
  void onlyTheWiringKnowsTheWholeGateway() {
    noClasses()
        .that()
        .resideInAPackage(CORE)
        .and()
        .resideOutsideOfPackage("org.branchgraph.core.node")
        .and()
        .haveNameNotMatching(".*\\.Collector(\\$.*)?")
        .should()
        .dependOnClassesThat()
        .haveSimpleName("Gateway")
        .check(CLASSES);
  }

  /**
   * {@code ClientChange} checks revocation in the deciding step, and acts once. The exceptions
   * change the catalog directly only to keep their books, or check revocation themselves.
   */
  @Test
  void whatActsForAUserChangesTheCatalogThroughClientChange() {
    noClasses()
        .that(
            describe(
                "serve queries or know the caller",
                (JavaClass type) ->
                    type.getPackageName().startsWith("org.branchgraph.core.query")
                        || type.getDirectDependenciesFromSelf().stream()
                            .anyMatch(
                                use -> use.getTargetClass().getSimpleName().equals("Caller"))))
        .and()
        .haveNameNotMatching(
            ".*\\.(Upgrades|BulkDeletion|MergeApi|SyncJanitor|SyncSource|Restorer)")
        .should()
        .accessTargetWhere(
            describe(
                "it changes the catalog",
                (JavaAccess<?> access) ->
                    access
                        .getTarget()
                        .getFullName()
                        .matches(".*\\.Catalog\\.(update|change)\\(.*")))
        .check(CLASSES);
  }

  /** A place at such a gate is kept however long its holder waits. See docs/design/load.md. */
  @Test
  void plainGatesServeOneJobOrOnlyLocalWork() {
    noClasses()
        .that()
        .resideOutsideOfPackage("org.branchgraph.core.collector..")
        .and()
        .haveNameNotMatching(".*\\.(Gate|Lookups|QueryWorkers|IndexService|ChangeService)")
        .should()
        .dependOnClassesThat()
        .haveFullyQualifiedName("org.branchgraph.core.runtime.Gate")
        .check(CLASSES);
  }

  @Test
  void nothingDeserializesJavaObjects() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching("java\\.io\\.ObjectInputStream|com\\.caucho\\..*")
        .check(CLASSES);
  }

  private static String[] corePackages(List<List<String>> tiers) {
    return modules(
        tiers.stream().flatMap(List::stream).map(name -> "core." + name).toArray(String[]::new));
  }

  private static String[] modules(String... names) {
    return List.of(names).stream()
        .map(name -> "org.branchgraph." + name + "..")
        .toArray(String[]::new);
  }
}
