package io.tierlog.simulatedio;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;

import java.io.IOException;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.testkit.engine.EngineTestKit;

class ExpectedFailuresTest {
    private static final String SAMPLES_PARAMETER = "tierlog.samples.enabled";

    @ParameterizedTest
    @CsvSource({
        "breaksThePromise, ABORTED, Expected failure: bug: lost record",
        "breaksThePromiseInATemplate, ABORTED, Expected failure: bug: lost record",
        "matchesThePattern, ABORTED, lost record",
        "missesThePattern, FAILED, other check",
        "failsInTheSetUp, FAILED, no leader",
        "throwsInsideThePromise, FAILED, connection refused",
        "failsToCloseAResource, FAILED, lost record",
        "keepsThePromise, FAILED, The test passed",
        "breaksThePromiseWithoutTheAnnotation, FAILED, lost record"
    })
    void reportsTheOutcome(String methodName, TestExecutionResult.Status expectedStatus, String expectedMessage) {
        TestExecutionResult result = EngineTestKit.engine("junit-jupiter")
                .configurationParameter(SAMPLES_PARAMETER, "true")
                .selectors(selectMethod(Samples.class, methodName))
                .execute()
                .testEvents()
                .finished()
                .list()
                .getFirst()
                .getRequiredPayload(TestExecutionResult.class);

        assertThat(result.getStatus()).isEqualTo(expectedStatus);
        assertThat(result.getThrowable().map(Throwable::getMessage).orElse("")).contains(expectedMessage);
    }

    @EnabledIf("isRunByTheTestKit")
    static class Samples {
        static boolean isRunByTheTestKit(ExtensionContext context) {
            return context.getConfigurationParameter(SAMPLES_PARAMETER).isPresent();
        }

        @Test
        @ExpectedFailure("bug")
        void breaksThePromise() {
            assertPromise(() -> fail("lost record"));
        }

        @RepeatedTest(1)
        @ExpectedFailure("bug")
        void breaksThePromiseInATemplate() {
            assertPromise(() -> fail("lost record"));
        }

        @Test
        @ExpectedFailure("bug")
        void matchesThePattern() {
            assertPromise("lost rec.rd", () -> fail("1 lost record"));
        }

        @Test
        @ExpectedFailure("bug")
        void missesThePattern() {
            assertPromise("lost record", () -> fail("other check"));
        }

        @Test
        @ExpectedFailure("bug")
        void failsInTheSetUp() {
            fail("no leader");
        }

        @Test
        @ExpectedFailure("bug")
        void throwsInsideThePromise() throws IOException {
            assertPromise(() -> {
                throw new IOException("connection refused");
            });
        }

        @Test
        @ExpectedFailure("bug")
        void failsToCloseAResource() throws Exception {
            try (AutoCloseable _ = () -> fail("not closed")) {
                assertPromise(() -> fail("lost record"));
            }
        }

        @Test
        @ExpectedFailure("bug")
        void keepsThePromise() {
            assertPromise(() -> {});
        }

        @Test
        void breaksThePromiseWithoutTheAnnotation() {
            assertPromise(() -> fail("lost record"));
        }
    }
}
