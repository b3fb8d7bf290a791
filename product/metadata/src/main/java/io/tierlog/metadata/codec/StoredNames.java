package io.tierlog.metadata.codec;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import io.tierlog.common.format.AddedField;
import io.tierlog.common.format.RequiresFeature;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Maps records to their stored form. Only components are stored, and each is required unless it is an {@link AddedField}
 * or has {@link RequiresFeature}.
 * A stored name is that of {@code @JsonTypeName} or {@code @JsonProperty}, and otherwise the Java name. {@code
 * StoredNamesTest} has the list of the released names, and fails if a change would make one unreadable.
 */
public final class StoredNames extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    public static String getTypeName(Class<?> type) {
        JsonTypeName name = type.getAnnotation(JsonTypeName.class);
        return name == null ? type.getSimpleName() : name.value();
    }

    @Override
    public boolean hasIgnoreMarker(AnnotatedMember member) {
        Class<?> type = member.getDeclaringClass();
        return member instanceof AnnotatedMethod
                && (type.isInterface()
                        || (type.isRecord()
                                && Arrays.stream(type.getRecordComponents())
                                        .noneMatch(
                                                component -> component.getName().equals(member.getName()))));
    }

    @Override
    public Boolean hasRequiredMarker(AnnotatedMember member) {
        return !isOptional(member);
    }

    @Override
    public JsonSetter.Value findSetterInfo(Annotated annotated) {
        return annotated instanceof AnnotatedParameter parameter
                        && isOptional(parameter)
                        && !parameter
                                .getDeclaringClass()
                                .getRecordComponents()[parameter.getIndex()]
                                .getAnnotatedType()
                                .isAnnotationPresent(Nullable.class)
                ? JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY)
                : JsonSetter.Value.empty();
    }

    private static boolean isOptional(Annotated member) {
        return member.hasAnnotation(AddedField.class) || member.hasAnnotation(RequiresFeature.class);
    }
}
