package io.tierlog.metadata.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import io.tierlog.common.format.Feature;
import io.tierlog.common.format.RequiresFeature;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies {@link RequiresFeature} to the serializers of one feature level. */
final class FeatureFilter extends BeanSerializerModifier {
    private static final long serialVersionUID = 1;

    private final int featureLevel;

    FeatureFilter(int featureLevel) {
        this.featureLevel = featureLevel;
    }

    @Override
    public List<BeanPropertyWriter> changeProperties(
            SerializationConfig config, BeanDescription type, List<BeanPropertyWriter> properties) {
        properties.replaceAll(property -> {
            Feature feature = findDisabledFeature(property.getAnnotation(RequiresFeature.class));
            return feature == null ? property : new OmittedProperty(property, feature, featureLevel);
        });
        return properties;
    }

    @Override
    public JsonSerializer<?> modifySerializer(
            SerializationConfig config, BeanDescription type, JsonSerializer<?> serializer) {
        Feature feature = findDisabledFeature(type.getBeanClass().getAnnotation(RequiresFeature.class));
        return feature == null
                ? serializer
                : new GuardedSerializer(serializer, _ -> feature.requireEnabled(featureLevel));
    }

    @Override
    public JsonSerializer<?> modifyEnumSerializer(
            SerializationConfig config, JavaType type, BeanDescription description, JsonSerializer<?> serializer) {
        Map<String, Feature> disabledFeaturesByConstant = new HashMap<>();
        for (Field field : type.getRawClass().getFields()) {
            Feature feature = findDisabledFeature(field.getAnnotation(RequiresFeature.class));
            if (feature != null) {
                disabledFeaturesByConstant.put(field.getName(), feature);
            }
        }
        return disabledFeaturesByConstant.isEmpty()
                ? serializer
                : new GuardedSerializer(
                        serializer,
                        constant -> Optional.ofNullable(disabledFeaturesByConstant.get(((Enum<?>) constant).name()))
                                .ifPresent(feature -> feature.requireEnabled(featureLevel)));
    }

    private @Nullable Feature findDisabledFeature(@Nullable RequiresFeature requirement) {
        return requirement == null || requirement.value().isEnabled(featureLevel) ? null : requirement.value();
    }

    private static final class OmittedProperty extends BeanPropertyWriter {
        private static final long serialVersionUID = 1;

        private final Feature feature;
        private final int featureLevel;

        OmittedProperty(BeanPropertyWriter property, Feature feature, int featureLevel) {
            super(property);
            this.feature = feature;
            this.featureLevel = featureLevel;
        }

        @Override
        public void serializeAsField(Object owner, JsonGenerator generator, SerializerProvider provider)
                throws Exception {
            boolean isDefault = switch (get(owner)) {
                case null -> true;
                case Boolean flag -> !flag;
                case Number number -> number.doubleValue() == 0;
                case String text -> text.isEmpty();
                case Collection<?> elements -> elements.isEmpty();
                case Map<?, ?> entries -> entries.isEmpty();
                default -> false;
            };
            if (!isDefault) {
                feature.requireEnabled(featureLevel);
            }
        }
    }

    private static final class GuardedSerializer extends JsonSerializer<Object> {
        private final JsonSerializer<Object> delegate;
        private final Consumer<Object> guard;

        @SuppressWarnings("unchecked") // Jackson passes only values of the delegate's type.
        GuardedSerializer(JsonSerializer<?> delegate, Consumer<Object> guard) {
            this.delegate = (JsonSerializer<Object>) delegate;
            this.guard = guard;
        }

        @Override
        public void serialize(Object value, JsonGenerator generator, SerializerProvider provider) throws IOException {
            guard.accept(value);
            delegate.serialize(value, generator, provider);
        }

        @Override
        public void serializeWithType(
                Object value, JsonGenerator generator, SerializerProvider provider, TypeSerializer typeSerializer)
                throws IOException {
            guard.accept(value);
            delegate.serializeWithType(value, generator, provider, typeSerializer);
        }
    }
}
