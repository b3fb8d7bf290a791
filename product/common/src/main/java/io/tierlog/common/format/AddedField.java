package io.tierlog.common.format;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record component that data or messages of an earlier release lack. Where it is missing, it is decoded as null if
 * its type is {@code @Nullable}, and otherwise as 0, false, or an empty string or collection.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.PARAMETER, ElementType.RECORD_COMPONENT})
public @interface AddedField {}
