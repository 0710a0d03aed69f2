package io.driftwood.system;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Dependencies point one way, and protocol code touches the world only through the platform. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("/test-classes/"))
            .importPackages("io.driftwood");

    /** What each package may use besides itself. Any may use wire and platform, unless it is an outsider. */
    private static final Map<String, String> MAY_USE = Map.ofEntries(
            Map.entry("wire", ""),
            Map.entry("platform", ""),
            Map.entry("transport", ""),
            Map.entry("client", "transport"),
            Map.entry("heap", ""),
            Map.entry("storage", ""),
            Map.entry("replication", "storage"),
            Map.entry("collector", "heap"),
            Map.entry("shard", "heap collector replication"),
            Map.entry("cycle", "collector"),
            Map.entry("directory", "collector cycle replication"),
            Map.entry("node", "collector cycle directory replication shard storage"),
            Map.entry("server", "directory node shard storage transport"),
            Map.entry("simulator", "client collector cycle directory heap node replication shard storage"),
            Map.entry("freight", "client"),
            Map.entry("torture", "client freight"),
            Map.entry("admin", "client server transport"),
            Map.entry("bench", "admin client freight"),
            Map.entry("cli", "admin bench client directory node server simulator storage torture transport"),
            Map.entry("build", ""));

    private static final Pattern PROTOCOL = Pattern.compile("io\\.driftwood\\."
            + "(wire|platform|heap|storage|replication|collector|shard|cycle|directory|node|client\\.program)\\..*");

    private static final Pattern WORLDLY_CLASS = Pattern.compile(String.join(
            "|",
            "(java\\.net|javax\\.net|java\\.nio\\.file|java\\.nio\\.channels|io\\.netty)\\..*",
            "java\\.io\\.(File.*|RandomAccessFile)",
            "java\\.lang\\.(Thread|Runtime|Process.*)",
            "java\\.lang\\.ref\\..*",
            "java\\.util\\.concurrent\\.(.*Executor(s|Service)|ForkJoin.*|ThreadLocalRandom|locks\\..*)",
            "java\\.util\\.(Timer|Date|Calendar|WeakHashMap)",
            "java\\.time\\.(Clock|InstantSource)",
            "java\\.security\\.SecureRandom"));

    private static final Pattern WORLDLY_MEMBER = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|getenv|getProperty|out|err).*",
            "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
            "java\\.time\\.Clock\\.(system|tick).*",
            "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
            "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
            "java\\.util\\.random\\.RandomGenerator\\.(of|getDefault).*",
            "java\\.util\\.UUID\\.randomUUID\\(\\)",
            "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
            ".*\\.parallel(Stream)?\\(\\)"));

    @Test
    void eachPackageUsesOnlyWhatIsBelowIt() {
        Set<String> wrong = new TreeSet<>();
        for (JavaClass from : CLASSES) {
            String allowed = area(from) + " wire platform " + MAY_USE.get(area(from));
            if (!MAY_USE.containsKey(area(from))) wrong.add(area(from) + " has no place in MAY_USE");
            for (var dependency : from.getDirectDependenciesFromSelf()) {
                JavaClass to = dependency.getTargetClass().getBaseComponentType();
                if (to.getName().startsWith("io.driftwood.")
                        && !List.of(allowed.split(" ", -1)).contains(area(to)))
                    wrong.add(from.getName() + " uses " + to.getName());
            }
        }
        assertEquals(Set.of(), wrong);
    }

    private static String area(JavaClass type) {
        return type.getName().split("\\.", -1)[2];
    }

    /** The platform's interfaces and the wire's buffers are one layer, in one module. */
    @Test
    void packagesHaveNoCycles() {
        slices().matching("io.driftwood.(**)")
                .should()
                .beFreeOfCycles()
                .ignoreDependency(resideInAPackage("io.driftwood.platform"), resideInAPackage("io.driftwood.wire"))
                .check(CLASSES);
    }

    @Test
    void protocolCodeHasNoSocketsFilesThreadsClocksOrLuckOfItsOwn() {
        Set<String> wrong = new TreeSet<>();
        for (JavaClass from : CLASSES) {
            if (!PROTOCOL.matcher(from.getName()).matches()) continue;
            for (JavaAccess<?> access : from.getAccessesFromSelf()) {
                String owner = access.getTargetOwner().getName();
                // MicroRaft takes its time from a Clock, which is ours and reads the loop.
                boolean ownClock = owner.equals("java.time.Clock") && from.isAssignableTo(owner);
                if ((WORLDLY_CLASS.matcher(owner).matches() && !ownClock)
                        || WORLDLY_MEMBER
                                .matcher(access.getTarget().getFullName())
                                .matches()) wrong.add(access.getDescription());
            }
        }
        assertEquals(Set.of(), wrong);
    }

    /** They stand for users. They may see only the parts of the wire that the client's own methods return. */
    @Test
    void theExampleAndTheLoadsUseOnlyThePublicClient() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        "io.driftwood.freight..",
                        "io.driftwood.bench.load..",
                        "io.driftwood.bench.audit..",
                        "io.driftwood.torture..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("io\\.driftwood\\.(client\\.program\\..*|platform\\..*|wire\\."
                        + "(?!ClusterStatus|CycleStatus|ShardStats|ProcessStats|Horizon|Verb).*)")
                .allowEmptyShould(true)
                .check(CLASSES);
    }
}
