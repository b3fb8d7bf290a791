package io.tierlog.objectformat;

import io.tierlog.common.format.CorruptDataException;

/** The field check that the object formats share. */
final class Fields {
    private Fields() {}

    static <T> void checkEqual(String source, String fieldName, T actual, T expected) throws CorruptDataException {
        if (!actual.equals(expected)) {
            throw new CorruptDataException(
                    "%s is damaged: %s=%s, expected %s".formatted(source, fieldName, actual, expected));
        }
    }
}
