package io.tierlog.simulatedio;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. The test runs, and must fail inside {@link ExpectedFailures#assertPromise};
 * JUnit then reports it as aborted. Any other failure fails the test.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailures.class)
public @interface ExpectedFailure {
    /** Describes the bug. */
    String value();
}
