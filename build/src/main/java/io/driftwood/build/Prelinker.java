package io.driftwood.build;

import java.io.IOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.attribute.NestMembersAttribute;
import java.lang.constant.ClassDesc;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Rewrites jars in place, so that they call plain code wherever they had an {@code invokedynamic}. */
public final class Prelinker {
    static final ClassFile FORMAT =
            ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.defaultResolver()
                    .orElse(ClassHierarchyResolver.ofResourceParsing(Prelinker.class.getClassLoader()))
                    .cached()));

    private Prelinker() {}

    /** Takes the paths of the jars. All that they use must be on the class path. */
    public static void main(String[] jars) throws IOException {
        for (String jar : jars) {
            try (FileSystem files = FileSystems.newFileSystem(Path.of(jar));
                    Stream<Path> entries = Files.walk(files.getPath("/"))) {
                List<byte[]> classes = new ArrayList<>();
                for (Path entry : entries.sorted().toList())
                    if (entry.toString().endsWith(".class")) classes.add(Files.readAllBytes(entry));
                for (var made : prelink(classes).entrySet())
                    Files.write(files.getPath(made.getKey().replace('.', '/') + ".class"), made.getValue());
            }
        }
    }

    /** Returns the classes that are new or changed, by name. It must be given every member of their nests. */
    static Map<String, byte[]> prelink(List<byte[]> classes) {
        Map<ClassDesc, ClassModel> originals = new LinkedHashMap<>();
        for (byte[] bytes : classes) {
            ClassModel model = FORMAT.parse(bytes);
            originals.put(model.thisClass().asSymbol(), model);
        }
        Map<ClassDesc, byte[]> made = new LinkedHashMap<>();
        Map<ClassDesc, List<ClassDesc>> newMembers = new LinkedHashMap<>();
        for (ClassModel model : originals.values()) {
            // A lambda's class calls private methods, which only a member of their nest may do.
            if (model.majorVersion() < ClassFile.JAVA_11_VERSION) continue;
            var sites = new CallSites(model);
            sites.rewrite().ifPresent(bytes -> made.put(model.thisClass().asSymbol(), bytes));
            sites.lambdas().forEach((name, bytes) -> {
                made.put(name, bytes);
                newMembers.computeIfAbsent(sites.nest(), _ -> new ArrayList<>()).add(name);
            });
        }
        newMembers.forEach((nest, members) -> {
            ClassModel host = made.containsKey(nest) ? FORMAT.parse(made.get(nest)) : originals.get(nest);
            made.put(nest, admit(Objects.requireNonNull(host), members));
        });
        Map<String, byte[]> byName = new LinkedHashMap<>();
        made.forEach((name, bytes) -> {
            List<VerifyError> errors = FORMAT.verify(bytes);
            if (!errors.isEmpty())
                throw new IllegalStateException("cannot prelink " + name.displayName(), errors.getFirst());
            byName.put(name.packageName() + "." + name.displayName(), bytes);
        });
        return byName;
    }

    private static byte[] admit(ClassModel nest, List<ClassDesc> newMembers) {
        List<ClassDesc> members = new ArrayList<>(newMembers);
        nest.findAttribute(Attributes.nestMembers())
                .ifPresent(old -> old.nestMembers().forEach(member -> members.add(member.asSymbol())));
        return FORMAT.transformClass(
                nest,
                ClassTransform.dropping(element -> element instanceof NestMembersAttribute)
                        .andThen(
                                ClassTransform.endHandler(type -> type.with(NestMembersAttribute.ofSymbols(members)))));
    }
}
