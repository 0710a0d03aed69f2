package io.driftwood.build;

import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.attribute.RuntimeVisibleTypeAnnotationsAttribute;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The dynamic call sites of one class. Each becomes a call of a static method of the same type. */
final class CallSites {
    private final ClassModel owner;
    private final Map<ClassDesc, byte[]> lambdas = new LinkedHashMap<>();
    private final List<Consumer<ClassBuilder>> methods = new ArrayList<>();

    CallSites(ClassModel owner) {
        this.owner = owner;
    }

    /** Empty if there was nothing to replace. */
    Optional<byte[]> rewrite() {
        byte[] bytes = Prelinker.FORMAT.transformClass(
                owner,
                ClassTransform.transformingMethodBodies(this::replace)
                        .andThen(ClassTransform.endHandler(type -> methods.forEach(method -> method.accept(type)))));
        return lambdas.isEmpty() && methods.isEmpty() ? Optional.empty() : Optional.of(bytes);
    }

    /** The classes that {@link #rewrite} made, which the {@link #nest} has yet to admit. */
    Map<ClassDesc, byte[]> lambdas() {
        return lambdas;
    }

    ClassDesc nest() {
        return owner.findAttribute(Attributes.nestHost())
                .map(host -> host.nestHost())
                .orElse(owner.thisClass())
                .asSymbol();
    }

    /** What it does not know is left to the JVM, which costs only time. */
    private void replace(CodeBuilder code, CodeElement element) {
        // An annotation on a local's type is copied with the offsets that it had, and a call is shorter than what it
        // replaces.
        if (element instanceof RuntimeVisibleTypeAnnotationsAttribute) return;
        if (!(element instanceof InvokeDynamicInstruction site)) {
            code.with(element);
            return;
        }
        DirectMethodHandleDesc bootstrap = site.bootstrapMethod();
        switch (bootstrap.owner().displayName() + "." + bootstrap.methodName()) {
            case "LambdaMetafactory.metafactory" -> callFactory(code, site);
            case "ObjectMethods.bootstrap" -> call(code, site, body -> Bodies.recordMethod(body, site));
            case "StringConcatFactory.makeConcatWithConstants" -> call(code, site, body -> Bodies.join(body, site));
            case String name
            when name.equals("SwitchBootstraps.typeSwitch") && Bodies.isByClassAlone(site) ->
                call(code, site, body -> Bodies.typeSwitch(body, site));
            default -> code.with(site);
        }
    }

    private void callFactory(CodeBuilder code, InvokeDynamicInstruction site) {
        ClassDesc name = ClassDesc.ofInternalName(owner.thisClass().asInternalName() + "$$Prelinked" + lambdas.size());
        lambdas.put(name, new LambdaClass(name, site).build(nest(), owner.majorVersion()));
        code.invokestatic(name, LambdaClass.FACTORY, site.typeSymbol());
    }

    private void call(CodeBuilder code, InvokeDynamicInstruction site, Consumer<CodeBuilder> body) {
        String name = "prelinked$" + methods.size();
        methods.add(
                type -> type.withMethodBody(name, site.typeSymbol(), ACC_PRIVATE | ACC_STATIC | ACC_SYNTHETIC, body));
        code.invokestatic(
                owner.thisClass().asSymbol(),
                name,
                site.typeSymbol(),
                owner.flags().has(AccessFlag.INTERFACE));
    }
}
