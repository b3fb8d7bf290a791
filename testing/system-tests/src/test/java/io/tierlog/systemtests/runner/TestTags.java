package io.tierlog.systemtests.runner;

/** The JUnit tags that {@link SystemTestRunner} interprets. */
public final class TestTags {
    /** The test needs a program other than a JDK and Maven. */
    public static final String EXTERNAL = "external";

    /** The test runs a cluster under continuous load, in its own JVM, on CPUs that no other test uses. */
    public static final String EXCLUSIVE_CPUS = "exclusive-cpus";

    private TestTags() {}
}
