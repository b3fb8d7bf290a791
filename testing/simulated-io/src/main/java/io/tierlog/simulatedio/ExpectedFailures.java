package io.tierlog.simulatedio;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** The JUnit extension of {@link ExpectedFailure}, and the marker of the assertion that is expected to fail. */
public final class ExpectedFailures implements InvocationInterceptor {
    /** Code that throws an {@link AssertionError} if a promise is broken. */
    @FunctionalInterface
    public interface PromiseAssertion<E extends Exception> {
        void checkPromise() throws E;
    }

    private static final class BrokenPromiseError extends AssertionError {
        BrokenPromiseError(AssertionError cause) {
            super(cause.getMessage(), cause);
        }
    }

    /** Runs {@code assertion}, and marks its {@link AssertionError} as the expected failure of the test. */
    public static <E extends Exception> void assertPromise(PromiseAssertion<E> assertion) throws E {
        assertPromise("", assertion);
    }

    /** Marks the error of {@code assertion} only if its message contains a match of {@code messagePattern}. */
    public static <E extends Exception> void assertPromise(String messagePattern, PromiseAssertion<E> assertion)
            throws E {
        Pattern pattern = Pattern.compile(messagePattern, Pattern.DOTALL);
        try {
            assertion.checkPromise();
        } catch (AssertionError error) {
            throw pattern.matcher(String.valueOf(error.getMessage())).find() ? new BrokenPromiseError(error) : error;
        }
    }

    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        ExpectedFailure annotation = method.getExecutable().getAnnotation(ExpectedFailure.class);
        try {
            invocation.proceed();
        } catch (BrokenPromiseError error) {
            // A suppressed exception is a second failure, of a resource that the test closed.
            if (error.getSuppressed().length > 0) {
                throw error;
            }
            throw new TestAbortedException(
                    "Expected failure: " + annotation.value() + ": " + error.getMessage(), error);
        }
        throw new AssertionError("The test passed, but has @ExpectedFailure(\"" + annotation.value()
                + "\"). If the bug is fixed, remove the annotation, assertPromise and its row in docs/known-issues.md");
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(invocation, method, context);
    }
}
