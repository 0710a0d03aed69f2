package io.driftwood.client.collections;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Tells whether a record's accessor gives just what is stored. Only then do programs with different versions of the record agree on an
 * {@link Index}'s keys without being told its function. A constructor may put in a default or change a string's case, and reflection does
 * not show that, so this reads the class file. In any doubt the answer is no.
 */
final class StoredComponents {
    private StoredComponents() {}

    static boolean isGivenAsStored(RecordComponent component) {
        Class<?> record = component.getDeclaringRecord();
        ClassNode compiled = read(record);
        if (compiled == null) return false;
        RecordComponent[] all = record.getRecordComponents();
        Type[] parameters =
                Arrays.stream(all).map(each -> Type.getType(each.getType())).toArray(Type[]::new);
        String name = component.getName();
        int variable = 1;
        for (int i = 0; !all[i].getName().equals(name); i++) variable += parameters[i].getSize();
        Class<?> type = component.getType();
        return onlyReturns(codeOf(compiled, name, Type.getMethodDescriptor(component.getAccessor())), name)
                && storesUnchanged(
                        codeOf(compiled, "<init>", Type.getMethodDescriptor(Type.VOID_TYPE, parameters)),
                        variable,
                        name)
                && (!type.isRecord()
                        || Arrays.stream(type.getRecordComponents()).allMatch(StoredComponents::isGivenAsStored));
    }

    private static @Nullable ClassNode read(Class<?> record) {
        try (InputStream file = record.getResourceAsStream("/" + Type.getInternalName(record) + ".class")) {
            if (file == null) return null;
            ClassNode compiled = new ClassNode();
            // Without line numbers, a label is a place that other code can lead to.
            new ClassReader(file).accept(compiled, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
            return compiled;
        } catch (IOException | IllegalArgumentException unreadableOrOfALaterJava) {
            return null;
        }
    }

    private static InsnList codeOf(ClassNode compiled, String name, String descriptor) {
        return compiled.methods.stream()
                .filter(method -> method.name.equals(name) && method.desc.equals(descriptor))
                .findFirst()
                .map(method -> method.instructions)
                .orElseGet(InsnList::new);
    }

    private static boolean onlyReturns(InsnList accessor, String name) {
        return accessor.size() == 3 && accessor.get(1) instanceof FieldInsnNode field && field.name.equals(name);
    }

    private static boolean storesUnchanged(InsnList constructor, int variable, String name) {
        boolean isStored = false;
        for (AbstractInsnNode step : constructor) {
            if (step instanceof IincInsnNode increment && increment.var == variable) return false;
            if (step instanceof VarInsnNode use && use.var == variable && use.getOpcode() >= Opcodes.ISTORE)
                return false;
            if (step instanceof FieldInsnNode field
                    && field.getOpcode() == Opcodes.PUTFIELD
                    && field.name.equals(name)) {
                isStored = step.getPrevious() instanceof VarInsnNode load && load.var == variable;
                if (!isStored) return false;
            }
        }
        return isStored;
    }
}
