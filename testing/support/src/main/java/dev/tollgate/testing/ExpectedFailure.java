package dev.tollgate.testing;

import java.lang.reflect.Method;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Counts a {@link KnownBug}'s failed assertion as skipped. A pass fails, and so does a broken set-up. */
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        expect(method.getExecutable().getAnnotation(KnownBug.class).value(), test);
    }

    static void expect(String bug, Invocation<Void> test) throws Throwable {
        try {
            test.proceed();
        } catch (AssertionError shown) {
            String verdict =
                    bug + " is open: " + String.valueOf(shown.getMessage()).replaceAll("\\s+", " ");
            System.out.println(verdict);
            Assumptions.abort(verdict);
        }
        Assertions.fail(bug + " did not show. If it is fixed, remove @KnownBug.");
    }
}
