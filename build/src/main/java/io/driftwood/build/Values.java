package io.driftwood.build;

import static java.lang.constant.ConstantDescs.CD_Character;
import static java.lang.constant.ConstantDescs.CD_Number;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_char;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;

/** Instructions that load a value, or change the type of the one on top of the stack. */
final class Values {
    private Values() {}

    static CodeBuilder parameter(CodeBuilder code, int index, ClassDesc type) {
        return code.loadLocal(TypeKind.from(type), code.parameterSlot(index));
    }

    /** Casts, widens, boxes or unboxes, as Java does between a method and a reference to it. */
    static void convert(CodeBuilder code, ClassDesc from, ClassDesc to) {
        if (from.equals(to)) return;
        if (from.isPrimitive() && to.isPrimitive()) {
            code.conversion(TypeKind.from(from), TypeKind.from(to));
        } else if (from.isPrimitive()) {
            code.invokestatic(box(from), "valueOf", MethodTypeDesc.of(box(from), from));
        } else if (to.isPrimitive()) {
            unbox(code, from, to);
        } else if (!to.equals(CD_Object)) {
            code.checkcast(to);
        }
    }

    /** An erased result may be any box that widens to the type that is wanted. */
    private static void unbox(CodeBuilder code, ClassDesc from, ClassDesc to) {
        if (from.equals(CD_Character) || to.equals(CD_char)) {
            code.checkcast(CD_Character).invokevirtual(CD_Character, "charValue", MethodTypeDesc.of(CD_char));
            convert(code, CD_char, to);
            return;
        }
        ClassDesc holder = to.equals(CD_boolean) ? box(to) : CD_Number;
        code.checkcast(holder).invokevirtual(holder, to.displayName() + "Value", MethodTypeDesc.of(to));
    }

    static ClassDesc box(ClassDesc primitive) {
        Class<?> type = Class.forPrimitiveName(primitive.displayName());
        return ClassDesc.of(MethodType.methodType(type).wrap().returnType().getName());
    }
}
