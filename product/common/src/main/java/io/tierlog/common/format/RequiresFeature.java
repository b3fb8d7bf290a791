package io.tierlog.common.format;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record, a record component or an enum constant of a Smile format that belongs to a {@link Feature}. Below the feature's
 * level, an encoder omits such a component if it has the default of an {@link AddedField}, and refuses everything else with {@link
 * Feature#requireEnabled}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT, ElementType.PARAMETER, ElementType.METHOD, ElementType.FIELD})
public @interface RequiresFeature {
    Feature value();
}
