package io.driftwood.build;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_short;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;

/** Static methods that do what the JDK's other bootstraps would link a call site to. */
final class Bodies {
    private static final ClassDesc BUILDER = ClassDesc.of("java.lang.StringBuilder");
    private static final ClassDesc OBJECTS = ClassDesc.of("java.util.Objects");

    /** Splits a recipe around its marks: 1 for the next argument, and 2 for the next constant. */
    private static final String MARKS = "[\1\2]";

    private Bodies() {}

    /** As {@link java.lang.invoke.StringConcatFactory#makeConcatWithConstants}. */
    static void join(CodeBuilder code, InvokeDynamicInstruction site) {
        List<ConstantDesc> constants = site.bootstrapArgs();
        int argument = 0;
        int constant = 1;
        begin(code);
        for (String piece : ((String) constants.getFirst()).splitWithDelimiters(MARKS, 0)) {
            if (piece.equals("\1")) {
                ClassDesc type = site.typeSymbol().parameterType(argument);
                append(Values.parameter(code, argument++, type), type);
            } else if (!piece.isEmpty()) {
                append(
                        code.loadConstant(
                                piece.equals("\2") ? constants.get(constant++).toString() : piece),
                        CD_String);
            }
        }
        end(code);
    }

    private static void begin(CodeBuilder code) {
        code.new_(BUILDER).dup().invokespecial(BUILDER, INIT_NAME, MTD_void);
    }

    private static void append(CodeBuilder code, ClassDesc type) {
        ClassDesc taken = type.equals(CD_byte) || type.equals(CD_short) ? CD_int : type;
        code.invokevirtual(BUILDER, "append", MethodTypeDesc.of(BUILDER, type.isPrimitive() ? taken : CD_Object));
    }

    private static void end(CodeBuilder code) {
        code.invokevirtual(BUILDER, "toString", MethodTypeDesc.of(CD_String)).areturn();
    }

    /** As {@link java.lang.runtime.ObjectMethods#bootstrap}. */
    static void recordMethod(CodeBuilder code, InvokeDynamicInstruction site) {
        var record = (ClassDesc) site.bootstrapArgs().getFirst();
        List<Component> components = site.bootstrapArgs().stream()
                .skip(2)
                .map(getter -> (DirectMethodHandleDesc) getter)
                .map(getter -> new Component(
                        record, getter.methodName(), getter.invocationType().returnType()))
                .toList();
        switch (site.name().stringValue()) {
            case "equals" -> compare(code, record, components);
            case "hashCode" -> hash(code, components);
            default -> describe(code, record, components);
        }
    }

    private record Component(ClassDesc record, String name, ClassDesc type) {
        CodeBuilder load(CodeBuilder code, int slot) {
            return code.aload(slot).checkcast(record).getfield(record, name, type);
        }
    }

    private static void compare(CodeBuilder code, ClassDesc record, List<Component> components) {
        Label differs = code.newLabel();
        code.aload(1).instanceOf(record).ifeq(differs);
        for (Component component : components) {
            ClassDesc type = component.type();
            component.load(component.load(code, 0), 1);
            if (type.isPrimitive())
                code.invokestatic(Values.box(type), "compare", MethodTypeDesc.of(CD_int, type, type))
                        .ifne(differs);
            else
                code.invokestatic(OBJECTS, "equals", MethodTypeDesc.of(CD_boolean, CD_Object, CD_Object))
                        .ifeq(differs);
        }
        code.iconst_1().ireturn().labelBinding(differs).iconst_0().ireturn();
    }

    /** The very same number, so that a map's order is the same, and with it each of the simulator's runs. */
    private static void hash(CodeBuilder code, List<Component> components) {
        code.iconst_0();
        for (Component component : components) {
            ClassDesc type = component.type();
            component.load(code.loadConstant(31).imul(), 0);
            if (type.isPrimitive()) code.invokestatic(Values.box(type), "hashCode", MethodTypeDesc.of(CD_int, type));
            else code.invokestatic(OBJECTS, "hashCode", MethodTypeDesc.of(CD_int, CD_Object));
            code.iadd();
        }
        code.ireturn();
    }

    private static void describe(CodeBuilder code, ClassDesc record, List<Component> components) {
        begin(code);
        append(code.loadConstant(record.displayName().replaceFirst(".*\\$\\d*", "") + "["), CD_String);
        String separator = "";
        for (Component component : components) {
            append(code.loadConstant(separator + component.name() + "="), CD_String);
            append(component.load(code, 0), component.type());
            separator = ", ";
        }
        append(code.loadConstant("]"), CD_String);
        end(code);
    }

    static boolean isByClassAlone(InvokeDynamicInstruction typeSwitch) {
        return typeSwitch.bootstrapArgs().stream()
                .allMatch(label -> label instanceof ClassDesc type && !type.isPrimitive());
    }

    /** As {@link java.lang.runtime.SwitchBootstraps#typeSwitch}: the first case from a given one on that the value fits. */
    static void typeSwitch(CodeBuilder code, InvokeDynamicInstruction site) {
        List<ConstantDesc> cases = site.bootstrapArgs();
        Label present = code.newLabel();
        code.aload(0).ifnonnull(present).iconst_m1().ireturn().labelBinding(present);
        for (int i = 0; i < cases.size(); i++) {
            Label next = code.newLabel();
            code.iload(1).loadConstant(i).if_icmpgt(next);
            code.aload(0).instanceOf((ClassDesc) cases.get(i)).ifeq(next);
            code.loadConstant(i).ireturn().labelBinding(next);
        }
        code.loadConstant(cases.size()).ireturn();
    }
}
