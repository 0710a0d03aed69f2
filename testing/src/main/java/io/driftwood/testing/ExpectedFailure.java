package io.driftwood.testing;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Runs a test that is marked as a {@link KnownBug}. */
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        expect(method.getExecutable().getAnnotation(KnownBug.class).value(), test);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(test, method, context);
    }

    static void expect(String bug, Invocation<?> test) throws Throwable {
        try {
            test.proceed();
        } catch (AssertionError shown) {
            System.out.println("The known bug " + bug + " still shows: " + shown.getMessage());
            return;
        }
        throw new AssertionError(bug + " no longer shows. Remove @KnownBug, and its entry in the known issues.");
    }
}
