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
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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
            Map.entry("routing", ""),
            Map.entry("transport", ""),
            Map.entry("client", "routing transport"),
            Map.entry("heap", ""),
            Map.entry("storage", ""),
            Map.entry("raft", "storage"),
            Map.entry("gc", "heap"),
            Map.entry("shard", "heap gc raft"),
            Map.entry("directory", "founding gc raft routing"),
            Map.entry("founding", "directory raft storage"),
            Map.entry("backup", "directory founding gc raft shard storage"),
            Map.entry("salvage", "directory founding raft storage"),
            Map.entry("node", "backup founding gc directory raft routing salvage shard storage"),
            Map.entry("server", "backup founding directory node raft routing shard storage transport salvage"),
            Map.entry(
                    "simulator",
                    "backup client founding freight gc directory heap node raft routing shard storage salvage"),
            Map.entry("convert", "founding node raft server shard storage"),
            Map.entry("freight", "client"),
            Map.entry("torture", "client freight"),
            Map.entry("embedded", "backup client node server transport"),
            Map.entry("spring", "client embedded transport"),
            Map.entry("admin", "client server transport salvage"),
            Map.entry("gateway", "admin client"),
            Map.entry("bench", "admin client freight"),
            Map.entry(
                    "cli",
                    "admin backup bench client convert directory embedded gateway node salvage server simulator storage torture transport"),
            Map.entry("build", ""),
            Map.entry("testing", ""));

    private static final Pattern PROTOCOL = Pattern.compile(
            "io\\.driftwood\\."
                    + "(wire|platform|routing|heap|storage|raft|gc|shard|directory|founding|backup|salvage|node|client\\.internal(?!\\.threads))\\..*");

    private static final int MAX_CYCLE_CLASSES = 5;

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
    void theClientsLayersUseOnlyThoseBeforeThem() {
        List<String> layers = Stream.of(
                        "common", "routing", "rpc", "roots", "transactions", "channels", "watches", "lease", "threads")
                .map(layer -> "io.driftwood.client.internal." + layer)
                .toList();
        for (int i = 1; i < layers.size(); i++) {
            noClasses()
                    .that()
                    .resideInAnyPackage(layers.subList(0, i).toArray(String[]::new))
                    .should()
                    .dependOnClassesThat()
                    .resideInAPackage(layers.get(i))
                    .check(CLASSES);
        }
    }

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

    /** Classes that all lead to each other can be understood only together. A nested class counts as its outermost. */
    @Test
    void noCycleHasMoreThanFiveClasses() {
        Map<JavaClass, Set<JavaClass>> uses = new HashMap<>();
        for (JavaClass from : CLASSES) {
            Set<JavaClass> used = uses.computeIfAbsent(outermost(from), _ -> new HashSet<>());
            for (var dependency : from.getDirectDependenciesFromSelf())
                used.add(outermost(dependency.getTargetClass().getBaseComponentType()));
        }
        Map<JavaClass, Set<JavaClass>> reaches = new HashMap<>();
        for (JavaClass from : uses.keySet()) reaches.put(from, reachable(from, uses));
        Set<String> wrong = new TreeSet<>();
        reaches.forEach((from, reached) -> {
            List<String> cycle = reached.stream()
                    .filter(to -> reaches.getOrDefault(to, Set.of()).contains(from))
                    .map(JavaClass::getSimpleName)
                    .sorted()
                    .toList();
            if (cycle.size() > MAX_CYCLE_CLASSES) wrong.add(area(from) + cycle);
        });
        assertEquals(Set.of(), wrong);
    }

    private static JavaClass outermost(JavaClass type) {
        return type.getEnclosingClass().map(ArchitectureTest::outermost).orElse(type);
    }

    private static Set<JavaClass> reachable(JavaClass from, Map<JavaClass, Set<JavaClass>> uses) {
        Set<JavaClass> reached = new HashSet<>(Set.of(from));
        for (var next = new ArrayDeque<>(reached); !next.isEmpty(); )
            for (JavaClass to : uses.getOrDefault(next.remove(), Set.of())) if (reached.add(to)) next.add(to);
        return reached;
    }

    /** A name in a document, a stack trace or a search then means one thing. */
    @Test
    void noTwoClassesShareASimpleName() {
        Map<String, Set<String>> packagesByName = new TreeMap<>();
        for (JavaClass type : CLASSES) {
            if (!type.isTopLevelClass() || type.getSimpleName().equals("package-info")) continue;
            packagesByName
                    .computeIfAbsent(type.getSimpleName(), _ -> new TreeSet<>())
                    .add(type.getPackageName());
        }
        packagesByName.values().removeIf(packages -> packages.size() == 1);
        assertEquals(Map.of(), packagesByName);
    }

    /** The coordinator sees shards only through commands, and a shard's parts know nothing of the coordinator. */
    @Test
    void theCollectorsTwoSidesMeetOnlyInItsRootPackage() {
        String[] ofShard = {"..gc.global", "..gc.local", "..gc.shard", "io.driftwood.heap", "io.driftwood.shard"};
        noClasses()
                .that()
                .resideInAPackage("..gc.coordinator")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(ofShard)
                .check(CLASSES);
        noClasses()
                .that()
                .resideInAnyPackage(ofShard)
                .should()
                .dependOnClassesThat()
                .resideInAPackage("..gc.coordinator")
                .check(CLASSES);
    }

    /** L6. An edge that went any other way would be missed by both barriers. */
    @Test
    void onlyTheEdgeWriterCanCutAnEdge() {
        var cuts = Pattern.compile("io\\.driftwood\\.heap\\.(Heap|UndoLog)\\.(setRef|replace|free)\\(.*");
        Set<String> cutters = new TreeSet<>();
        for (JavaClass from : CLASSES) {
            for (JavaAccess<?> access : from.getAccessesFromSelf())
                if (cuts.matcher(access.getTarget().getFullName()).matches()) cutters.add(from.getSimpleName());
        }
        assertEquals(Set.of("EdgeWriter", "Heap", "UndoLog"), cutters);
    }

    @Test
    void onePackageNamesMicroRaft() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.driftwood.raft.microraft")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.microraft..")
                .check(CLASSES);
    }

    /** Of the wire it uses buffers, limits, and the two kinds of frame that it sends. */
    @Test
    void raftKnowsNothingOfShards() {
        noClasses()
                .that()
                .resideInAnyPackage("io.driftwood.raft..", "io.driftwood.storage..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching(
                        "io\\.driftwood\\.wire\\.(?!(Reader|Writer|Bytes|Coded|Codes|Invariants|MalformedException"
                                + "|Limit|LongQueue|RoundTrip|MessageType|message\\.TermCheckReplyMessage)$).*")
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

    /** S6. Each of these gives the same answer after an I/O error as for a missing file. Torture may use only the public client. */
    @Test
    void noErrorIsTakenForAMissingFile() {
        var lenient = Pattern.compile("java\\.nio\\.file\\.Files\\.(exists|notExists|is(?!SameFile|Hidden)\\w+)\\(.*"
                + "|java\\.io\\.File\\.(exists|isFile|isDirectory|can(Read|Write|Execute)|list|listFiles|length)\\(.*");
        Set<String> wrong = new TreeSet<>();
        for (JavaClass from : CLASSES) {
            if (area(from).equals("torture")) continue;
            for (JavaAccess<?> access : from.getAccessesFromSelf())
                if (lenient.matcher(access.getTarget().getFullName()).matches()) wrong.add(access.getDescription());
        }
        assertEquals(Set.of(), wrong, "use FileChecks");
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
                        "io.driftwood.bench.planning..",
                        "io.driftwood.torture..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("io\\.driftwood\\.(client\\.internal\\..*|platform\\..*|wire\\."
                        + "(?!ClusterStatus|CycleStatus|ShardStats|ProcessStats|OutageBoundary|AdminCommand).*)")
                .allowEmptyShould(true)
                .check(CLASSES);
    }
}
