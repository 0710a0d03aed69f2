package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.HeldLoop;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.DynamicCallSiteDesc;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A lambda that is first reached while the Java heap is full may fail to link, and the JVM never tries again. */
@WithDriftwood
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BrokenLambdaTest {
    @Test
    void theClientJoinsAgainThoughNoProgramCanEndInOrder(EmbeddedCluster cluster) throws Exception {
        var run = new BreakingLoader().loadClass(Program.class.getName()).getDeclaredMethod("run", List.class);
        run.setAccessible(true);
        run.invoke(null, cluster.seeds());
    }

    static final class Program {
        static void run(List<String> seeds) throws InterruptedException {
            try (Driftwood heap = Driftwood.connect(seeds.toArray(String[]::new))) {
                var rejoins = new Semaphore(0);
                heap.afterEachRejoin(rejoins::release);
                for (int failures = 0; failures < 2; failures++) {
                    HeldLoop.fail(heap, 0);
                    assertTrue(rejoins.tryAcquire(20, TimeUnit.SECONDS));
                    assertNull(heap.automatic().getRoot("none"));
                }
            }
        }
    }

    /** Loads a client of its own, in which no lambda of {@code ProgramProtocol.end} links. */
    private static final class BreakingLoader extends ClassLoader {
        private static final CodeTransform BREAK = (code, element) -> {
            if (element instanceof InvokeDynamicInstruction site)
                code.invokedynamic(DynamicCallSiteDesc.of(site.bootstrapMethod(), site.typeSymbol()));
            else code.with(element);
        };

        BreakingLoader() {
            super(BrokenLambdaTest.class.getClassLoader());
        }

        @Override
        protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (!name.startsWith("io.driftwood.client.") && !name.equals(Program.class.getName()))
                return super.loadClass(name, resolve);
            Class<?> loaded = findLoadedClass(name);
            if (loaded != null) return loaded;
            try (var in = requireNonNull(getResourceAsStream(name.replace('.', '/') + ".class"))) {
                byte[] bytes = in.readAllBytes();
                if (name.endsWith(".ProgramProtocol")) bytes = broken(bytes);
                return defineClass(name, bytes, 0, bytes.length);
            } catch (IOException e) {
                throw new ClassNotFoundException(name, e);
            }
        }

        private static byte[] broken(byte[] bytes) {
            var inEnd = ClassTransform.transformingMethodBodies(
                    method -> method.methodName().equalsString("end"), BREAK);
            return ClassFile.of().transformClass(ClassFile.of().parse(bytes), inEnd);
        }
    }
}
