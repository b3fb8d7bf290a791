package io.tierlog.metadata.wire;

import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the nulls that the decoder lets into a message although its records do not allow them. */
public final class NullComponents {
    private static final ClassValue<RecordComponent[]> COMPONENTS = new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> type) {
            return type.getRecordComponents();
        }
    };

    private NullComponents() {}

    /** Returns the path of the first null element or null component without {@link Nullable}, such as {@code .a.b}. */
    public static Optional<String> findNullPath(@Nullable Object value) {
        return switch (value) {
            case null -> Optional.of("");
            case Record record -> findInRecord(record);
            case Collection<?> elements -> findInElements(elements);
            case Map<?, ?> map -> findInElements(map.values());
            default -> Optional.empty();
        };
    }

    private static Optional<String> findInElements(Collection<?> elements) {
        return elements.stream()
                .flatMap(element -> findNullPath(element).stream())
                .findFirst()
                .map(path -> "[]" + path);
    }

    private static Optional<String> findInRecord(Record record) {
        for (RecordComponent component : COMPONENTS.get(record.getClass())) {
            Object value;
            try {
                value = component.getAccessor().invoke(record);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("Cannot read " + component, e);
            }
            if (value != null || !component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
                Optional<String> path = findNullPath(value);
                if (path.isPresent()) {
                    return Optional.of("." + component.getName() + path.get());
                }
            }
        }
        return Optional.empty();
    }
}
