package io.driftwood.build;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.classfile.ClassFile.ACC_SUPER;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.NestHostAttribute;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;

/** The class that {@link java.lang.invoke.LambdaMetafactory#metafactory} would make for a call site. */
final class LambdaClass {
    static final String FACTORY = "make";
    private static final String ONLY = "only";

    private final ClassDesc name;
    private final InvokeDynamicInstruction site;
    private final List<ClassDesc> captured;
    private final MethodTypeDesc constructor;
    private final MethodTypeDesc erased;
    private final DirectMethodHandleDesc target;
    private final MethodTypeDesc declared;

    LambdaClass(ClassDesc name, InvokeDynamicInstruction site) {
        this.name = name;
        this.site = site;
        captured = site.typeSymbol().parameterList();
        constructor = MethodTypeDesc.of(CD_void, captured);
        erased = (MethodTypeDesc) site.bootstrapArgs().get(0);
        target = (DirectMethodHandleDesc) site.bootstrapArgs().get(1);
        declared = (MethodTypeDesc) site.bootstrapArgs().get(2);
    }

    byte[] build(ClassDesc nest, int version) {
        return Prelinker.FORMAT.build(name, type -> {
            type.withVersion(version, 0)
                    .withFlags(ACC_FINAL | ACC_SUPER | ACC_SYNTHETIC)
                    .withInterfaceSymbols(site.typeSymbol().returnType())
                    .with(NestHostAttribute.of(nest))
                    .withMethodBody(INIT_NAME, constructor, ACC_PRIVATE, this::construct)
                    .withMethodBody(FACTORY, site.typeSymbol(), ACC_STATIC, this::make)
                    .withMethodBody(site.name().stringValue(), erased, ACC_PUBLIC, this::forward);
            for (int i = 0; i < captured.size(); i++)
                type.withField(field(i), captured.get(i), ACC_PRIVATE | ACC_FINAL);
            if (captured.isEmpty())
                type.withField(ONLY, name, ACC_PRIVATE | ACC_STATIC | ACC_FINAL)
                        .withMethodBody(
                                CLASS_INIT_NAME,
                                MTD_void,
                                ACC_STATIC,
                                code -> instantiate(code)
                                        .putstatic(name, ONLY, name)
                                        .return_());
        });
    }

    private static String field(int index) {
        return "captured" + index;
    }

    private void construct(CodeBuilder code) {
        code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void);
        for (int i = 0; i < captured.size(); i++)
            Values.parameter(code.aload(0), i, captured.get(i)).putfield(name, field(i), captured.get(i));
        code.return_();
    }

    private void make(CodeBuilder code) {
        (captured.isEmpty() ? code.getstatic(name, ONLY, name) : instantiate(code)).areturn();
    }

    private CodeBuilder instantiate(CodeBuilder code) {
        code.new_(name).dup();
        for (int i = 0; i < captured.size(); i++) Values.parameter(code, i, captured.get(i));
        return code.invokespecial(name, INIT_NAME, constructor);
    }

    private void forward(CodeBuilder code) {
        MethodTypeDesc wanted = target.invocationType();
        if (target.kind() == DirectMethodHandleDesc.Kind.CONSTRUCTOR)
            code.new_(target.owner()).dup();
        for (int i = 0; i < captured.size(); i++) code.aload(0).getfield(name, field(i), captured.get(i));
        for (int i = 0; i < erased.parameterCount(); i++) {
            Values.parameter(code, i, erased.parameterType(i));
            Values.convert(code, erased.parameterType(i), declared.parameterType(i));
            Values.convert(code, declared.parameterType(i), wanted.parameterType(captured.size() + i));
        }
        invoke(code);
        if (!erased.returnType().equals(CD_void)) Values.convert(code, wanted.returnType(), erased.returnType());
        code.return_(TypeKind.from(erased.returnType()));
    }

    /** javac names only private methods as special, and a member of their nest calls those as it would any other. */
    private void invoke(CodeBuilder code) {
        var type = MethodTypeDesc.ofDescriptor(target.lookupDescriptor());
        switch (target.kind()) {
            case STATIC, INTERFACE_STATIC ->
                code.invokestatic(target.owner(), target.methodName(), type, target.isOwnerInterface());
            case VIRTUAL, SPECIAL -> code.invokevirtual(target.owner(), target.methodName(), type);
            case INTERFACE_VIRTUAL, INTERFACE_SPECIAL ->
                code.invokeinterface(target.owner(), target.methodName(), type);
            case CONSTRUCTOR -> code.invokespecial(target.owner(), INIT_NAME, type);
            default -> throw new IllegalArgumentException("a lambda cannot call " + target);
        }
    }
}
